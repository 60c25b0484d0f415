"""No VM's requests hold up another's, and reads that wait for the pool hold up nothing."""

import contextlib
import errno
import os
import random
import re
import struct
import threading
import unittest
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.nbd_client import PAGE, READ, TRIM, WRITE, NbdClient, connect, header
from tests.harness.processes import RECOVERY_S, wait_until

MIB = 1 << 20
MOST_PARKED, MOST_CONNECTIONS, BYTES_PER_VM = 65536, 32, 16 * MIB
IDLE_ETCD_CONNECTIONS = 2 * 8  # The control loop and the one shard each keep at most kMaxIdleHttpsConnections to a member.
POOLED = random.Random(1).randbytes(8 * MIB)


def next_reply(client):
    """Returns the errno and the cookie."""
    return struct.unpack(">IIQ", client.receive(16))[1:]


def descriptors(process, etcd_port):
    """Returns how many are not connections to etcd, and how many are. A host opens those at any time."""
    with contextlib.suppress(FileNotFoundError):
        targets = [os.readlink(fd) for fd in (process / "fd").iterdir()]
        rows = map(str.split, (process / "net/tcp").read_text().splitlines())
        to_etcd = {f"socket:[{row[9]}]" for row in rows if row[2].endswith(f":{etcd_port:04X}")}.intersection(targets)
        return len(targets) - len(to_etcd), len(to_etcd)
    return descriptors(process, etcd_port)  # One was closed meanwhile.


class PoolDown(unittest.TestCase):
    """The first 8 MiB of both VMs are in the pool, and the pool is down."""

    def setUp(self):
        self.cluster = self.enterContext(Cluster(pool_nodes=2, etcd_nodes=1, host_dram="1MiB", pool_node_nvm="256MiB"))
        self.a, self.b = (self.enterContext(NbdClient(self.cluster.add_vm(name), RECOVERY_S)) for name in "ab")
        for client in self.a, self.b:
            self.assertEqual(client.write(0, POOLED), 0)
        with NbdClient(self.cluster.add_vm("filler", "64MiB")) as filler:
            while any(self.cluster.vm(name)["local_bytes"] > 4 * MIB for name in "ab"):
                self.assertEqual(filler.write(0, os.urandom(64 * MIB)), 0)
            self.assertEqual(filler.ask(TRIM, 0, 64 * MIB), 0)
        self.cluster.kill("pool/0", "pool/1")

    def assert_served(self, client, unread):
        """Writes a new page and reads it back. Returns the other replies that came meanwhile."""
        page, others = os.urandom(PAGE), []
        for request in header(WRITE, 12 * MIB, PAGE, 0) + page, header(READ, 12 * MIB, PAGE, 0):
            sender = threading.Thread(target=client.socket.sendall, args=[unread + request], daemon=True)
            sender.start()
            while (reply := next_reply(client))[1] != 0:
                others.append(reply[0])
                client.receive(0 if reply[0] else reply[1])
            self.assertEqual(reply[0], 0)
            sender.join()
            unread = b""
        self.assertEqual(client.receive(PAGE), page)
        return others

    def test_writes_and_local_reads_pass_waiting_reads(self):
        """A read's cookie is its length."""
        self.assertEqual(self.assert_served(self.a, header(READ, 0, 8 * MIB, 8 * MIB) * 3), [])
        small = b"".join(header(READ, page * PAGE, PAGE, PAGE) for page in range(2048))
        answered = self.assert_served(self.b, small * 4)
        self.assertEqual(set(answered) - {0}, set())

        self.cluster.restart("pool/0", "pool/1")
        for _ in range(3):
            self.assertEqual(self.a.reply(), 0)
            self.assertTrue(self.a.receive(8 * MIB) == POOLED)
        pages = {POOLED[at:at + PAGE] for at in range(0, len(POOLED), PAGE)}
        for _ in range(4 * 2048 - len(answered)):
            self.assertEqual(self.b.reply(), 0)
            self.assertIn(self.b.receive(PAGE), pages)

    def test_past_the_bound_reads_are_refused_and_writes_still_pass(self):
        refused = self.assert_served(self.a, header(READ, 0, 8 * MIB, 8 * MIB) * (MOST_PARKED + 1000))
        self.assertEqual(set(refused), {errno.ENOMEM})
        self.assertLessEqual(len(refused), 1000)
        self.assertEqual(self.assert_served(self.b, header(READ, 0, 8 * MIB, 8 * MIB)), [])


class Floods(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(Cluster(etcd_nodes=1))

    def test_what_a_vm_can_hold_does_not_grow_with_its_connections(self):
        daemon = Path(f"/proc/{self.cluster.nodes['host/0']['pid']}")

        def peak():
            return int(re.search(r"VmHWM:\s*(\d+)", (daemon / "status").read_text())[1]) << 10

        etcd_port = int(re.search(r'(?s)\betcd = \[.*?:(\d+)', self.cluster.config("host/0").read_text())[1])

        def files():
            return descriptors(daemon, etcd_port)

        uri = self.cluster.add_vm("greedy", "64MiB")
        neighbour = self.enterContext(NbdClient(self.cluster.add_vm("neighbour", "64MiB"), RECOVERY_S))
        self.assertEqual(neighbour.write(0, b"kept"), 0)
        peak_before, files_before = peak(), files()[0]

        for length in (PAGE, MIB, 32 * MIB, 64 * MIB) * 25:
            self.enterContext(connect(uri))
            with contextlib.suppress(ConnectionError):
                self.enterContext(NbdClient(uri, RECOVERY_S)).socket.sendall(header(READ, 0, length) * 3000)
        self.assertEqual(neighbour.write(PAGE, b"more"), 0)
        self.assertEqual(neighbour.read(0, 64 * MIB)[:4], b"kept")
        wait_until(lambda: files()[0] <= files_before + MOST_CONNECTIONS, "the extra connections to be closed", RECOVERY_S)
        wait_until(lambda: 0 < files()[1] <= IDLE_ETCD_CONNECTIONS, "only idle connections to etcd", RECOVERY_S)
        if b"__asan_init" not in (daemon / "exe").read_bytes():  # That keeps freed memory.
            self.assertLess(peak() - peak_before, BYTES_PER_VM + 4 * MIB)

    def test_a_vm_whose_requests_would_not_fit_is_refused(self):
        self.cluster.kill("host/0")
        config = self.cluster.config("host/0")
        settings = re.sub(r"(?m)^request_memory = .*\n", "", config.read_text())
        config.write_text(f"request_memory = {2 * BYTES_PER_VM}\n{settings}")
        self.cluster.restart("host/0")
        self.cluster.wait_healthy()
        for name in "ab":
            self.cluster.add_vm(name)
        with self.assertRaisesRegex(AssertionError, "raise `request_memory`"):
            self.cluster.add_vm("c")


if __name__ == "__main__":
    unittest.main()
