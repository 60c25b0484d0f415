"""VMs as swap disks, under the tools that people use and under clients that misbehave."""

import contextlib
import errno
import filecmp
import os
import random
import select
import socket
import time
import unittest
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.nbd_client import DISCONNECT, FLUSH, PAGE, READ, TRIM, WRITE, WRITE_ZEROES, NbdClient, connect, header
from tests.harness.processes import is_running, run, wait_until

MIB = 1 << 20


def qemu_io(uri, *commands):
    run("qemu-io", "-f", "raw", "-d", "unmap", *(f"-c{command}" for command in commands), uri)


class BeyondLocalNvm(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(Cluster(host_nvm="32MiB", pool_node_nvm="256MiB"))
        self.uri = self.cluster.add_vm("big", size="128MiB")

    def fio(self, *options):
        run("fio", "--name=check", "--ioengine=nbd", f"--uri={self.uri}", "--rw=randwrite", "--size=128M",
            "--iodepth=16", "--verify=crc32c", "--verify_fatal=1", *options, cwd=self.cluster.scratch)

    def test_fio_verifies_before_and_after_every_process_is_killed(self):
        self.fio("--bsrange=4k-256k")
        self.fio("--bs=4k")  # Now most writes replace a page that is in the pool.
        self.assertGreaterEqual(self.cluster.vm("big")["pool_bytes"], 96 * MIB)
        self.cluster.kill(*self.cluster.nodes)
        self.cluster.restart(*self.cluster.nodes)
        self.cluster.wait_healthy()
        self.fio("--bs=4k", "--verify_only")
        self.assertEqual(self.cluster.served_vms()[0]["used_bytes"], 128 * MIB)

    def test_after_a_lost_disk_a_page_is_right_or_an_error(self):
        data = random.Random(1).randbytes(64 * MIB)
        with NbdClient(self.uri) as client:
            self.assertEqual(client.write(0, data), 0)
        self.cluster.kill("host/0")
        self.cluster.wipe("host/0")
        self.cluster.restart("host/0")
        self.cluster.wait_healthy()
        lost = []
        with NbdClient(self.uri) as client:
            for offset in range(0, len(data), PAGE):
                if error := client.ask(READ, offset, PAGE):
                    self.assertEqual(error, errno.EIO)
                    lost.append(offset)
                else:
                    self.assertEqual(client.receive(PAGE), data[offset:offset + PAGE])
            self.assertTrue(0 < len(lost) * PAGE <= 32 * MIB, len(lost))
            self.assertEqual(client.write(lost[0], b"part"), errno.EIO)
            self.assertEqual(client.ask(TRIM, lost[0], PAGE), 0)
            self.assertEqual(client.read(lost[0], PAGE), bytes(PAGE))

    def test_a_host_whose_disk_is_deleted_acknowledges_nothing_and_stops(self):
        with NbdClient(self.uri) as client:
            self.cluster.wipe("host/0")
            with contextlib.suppress(ConnectionError):
                self.assertNotEqual(client.write(0, b"x" * PAGE), 0)
        self.cluster.wipe("pool/0")  # An idle node stops too.
        for node in map(self.cluster.nodes.get, ("host/0", "pool/0")):
            wait_until(lambda: not is_running(node["pid"]), f"{node['name']} to stop")
            self.assertIn("has been deleted", Path(node["log"]).read_text())


class OneVm(unittest.TestCase):
    """Each test gets a new VM on the same cluster."""

    quota = None

    @classmethod
    def setUpClass(cls):
        cls.cluster = cls.enterClassContext(Cluster(etcd_nodes=1))

    def setUp(self):
        self.uri = self.cluster.add_vm("vm", size="48MiB", quota=self.quota)
        self.addCleanup(self.cluster.command, "vm", "rm", "vm")
        self.client = self.enterContext(NbdClient(self.uri))

    def used_bytes(self):
        return self.cluster.vm("vm")["used_bytes"]


class Tools(OneVm):
    def image(self):
        """Random, compressible and empty stretches, none of them aligned."""
        chance, path = random.Random(2), self.cluster.scratch / "image"
        parts = (chance.choice((chance.randbytes, bytes, b"swap".ljust))(1_000_003) for _ in range(51))
        path.write_bytes(b"".join(parts)[: 48 * MIB])
        return path

    def test_qemu_io_at_any_alignment(self):
        qemu_io(self.uri, "write -P 1 0 64k", "write -P 2 4095 2", "write -f -P 3 10000 9000", "write -z 12000 100",
                "discard 32k 8k", "flush", "read -P 1 0 4095", "read -P 2 4095 2", "read -P 1 4097 5903",
                "read -P 3 10000 2000", "read -P 0 12000 100", "read -P 3 12100 6900", "read -P 0 32k 8k")
        self.assertEqual(self.used_bytes(), 56 << 10)
        qemu_io(self.uri, "write -z -u 0 48M", "read -P 0 0 48M")
        self.assertEqual(self.used_bytes(), 0)

    def test_qemu_img_converts_and_compares(self):
        image = self.image()
        run("qemu-img", "convert", "-n", "-W", "-f", "raw", "-O", "raw", image, self.uri)
        run("qemu-img", "compare", "-f", "raw", "-F", "raw", image, self.uri)

    def test_nbdcopy_over_several_connections(self):
        image, copy = self.image(), self.cluster.scratch / "copy"
        run("nbdcopy", "--connections=4", "--threads=4", "--flush", image, self.uri)
        run("nbdcopy", "--connections=4", "--threads=4", self.uri, copy)
        self.assertTrue(filecmp.cmp(image, copy, shallow=False))

    def test_nbdinfo_lists_the_export(self):
        listing = run("nbdinfo", "--list", self.uri).stdout
        for line in ('export="vm"', "is_rotational: false", "can_trim: true", "can_multi_conn: true"):
            self.assertIn(line, listing)


class Quota(OneVm):
    quota = "1MiB"

    def test_only_new_pages_are_refused_at_the_quota(self):
        self.assertEqual(self.client.write(0, b"a" * MIB), 0)
        self.assertEqual(self.client.write(MIB, b"b" * PAGE), errno.ENOSPC)
        self.assertEqual(self.client.read(MIB, PAGE), bytes(PAGE))
        self.assertEqual(self.client.write(0, b"c" * MIB), 0)
        self.assertEqual(self.client.ask(TRIM, 0, PAGE), 0)
        self.assertEqual(self.client.write(MIB, b"b" * PAGE), 0)
        self.assertEqual(self.used_bytes(), MIB)

    def test_a_long_write_saves_whole_pages_within_the_quota(self):
        self.assertEqual(self.client.write(0, b"a" * 4 * MIB), errno.ENOSPC)
        pages = {self.client.read(offset, PAGE) for offset in range(0, 4 * MIB, PAGE)}
        self.assertEqual(pages, {b"a" * PAGE, bytes(PAGE)})
        self.assertLessEqual(self.used_bytes(), MIB)


class BadClients(OneVm):
    """None of them may cost a page, or keep a good client from its work."""

    def setUp(self):
        super().setUp()
        self.assertEqual(self.client.write(0, b"kept" * 1024), 0)

    def tearDown(self):
        with NbdClient(self.uri) as newcomer:
            for client in (self.client, newcomer):
                self.assertEqual(client.read(0, PAGE), b"kept" * 1024)
                self.assertEqual(client.write(8 * MIB, b"more"), 0)

    def host_memory(self):
        return int(Path(f"/proc/{self.cluster.nodes['host/0']['pid']}/statm").read_text().split()[1]) * PAGE

    def test_bad_requests_get_errors(self):
        end = self.client.size
        self.assertEqual(self.client.ask(READ, end - 1, 2), errno.EINVAL)
        self.assertEqual(self.client.ask(TRIM, 2**64 - PAGE, 2 * PAGE), errno.EINVAL)
        self.assertEqual(self.client.write(2**64 - PAGE, bytes(2 * PAGE)), errno.ENOSPC)
        self.assertEqual(self.client.ask(WRITE_ZEROES, 0, end + 1), errno.ENOSPC)
        self.assertEqual(self.client.ask(77, 0, PAGE), errno.EINVAL)
        self.assertEqual(self.client.ask(TRIM, 0, PAGE, flags=0x4000), errno.EINVAL)
        self.assertEqual(self.client.ask(FLUSH, 0, 0), 0)

    def test_noise_ends_the_connection(self):
        with NbdClient(self.uri) as noisy, self.assertRaises(ConnectionError):
            noisy.socket.sendall(os.urandom(1000))
            noisy.reply()

    def test_callers_that_say_nothing(self):
        for _ in range(200):
            self.enterContext(connect(self.uri))

    def test_a_write_that_stops_halfway(self):
        halting = self.enterContext(NbdClient(self.uri))
        halting.socket.sendall(header(WRITE, 0, 16 * MIB) + bytes(100))
        self.assertEqual(self.client.write(0, b"kept"), 0)

    def test_clients_that_take_no_replies(self):
        before = self.host_memory()
        for length in (PAGE, MIB, 32 * MIB):
            self.enterContext(NbdClient(self.uri)).socket.sendall(header(READ, 0, length) * 3000)
        self.assertEqual(self.client.read(0, 32 * MIB)[:4], b"kept")
        self.assertLess(self.host_memory() - before, 512 * MIB)  # They asked for 97 GiB.

    def test_a_client_that_stops_sending_still_gets_its_answers(self):
        with NbdClient(self.uri) as leaving:
            leaving.socket.sendall(header(WRITE, PAGE, 4) + b"last" + header(DISCONNECT, 0, 0))
            leaving.socket.shutdown(socket.SHUT_WR)
            self.assertEqual(leaving.reply(), 0)
        self.assertEqual(self.client.read(PAGE, 4), b"last")

    def test_abandoned_writes_never_land_on_later_ones(self):
        for attempt in range(1, 30):
            with NbdClient(self.uri) as old:
                old.socket.sendall((header(WRITE, PAGE, PAGE) + b"\xff" * PAGE) * 10 * attempt)
            for offset in (PAGE, PAGE + 1):  # The second waits for whatever came in between.
                self.assertEqual(self.client.write(offset, bytes([attempt])), 0)
            self.assertEqual(self.client.read(PAGE, 2), bytes([attempt]) * 2)


class AbandonedWrites(unittest.TestCase):
    def test_none_appears_after_a_later_read_has_shown_the_page_without_it(self):
        """It is a race, so the client hangs up at many moments of its write. Any timing must give a right result."""
        cluster = self.enterContext(Cluster(etcd_nodes=1, host_nvm="64MiB"))
        uri, size = cluster.add_vm("vm"), 16 * PAGE
        reader = self.enterContext(NbdClient(uri))
        for attempt in range(1500):
            with NbdClient(uri) as writer:
                self.assertEqual(writer.write(0, os.urandom(size)), 0)
                writer.socket.sendall(header(WRITE, 0, size) + os.urandom(size))
                until = time.perf_counter() + attempt % 60 * 1e-5
                while time.perf_counter() < until:
                    pass
            first = reader.read(0, PAGE)
            self.assertEqual(reader.write(size, b"x" * PAGE), 0)  # It passes through the shard, after the other.
            self.assertTrue(reader.read(0, PAGE) == first, f"the page changed in attempt {attempt}")


class SlowCommits(unittest.TestCase):
    def test_a_write_of_part_of_a_page_keeps_an_unanswered_write_that_was_read(self):
        cluster = self.enterContext(Cluster(etcd_nodes=1, nvm_write_us=300_000))
        uri = cluster.add_vm("vm", size="4MiB")
        new, reader = self.enterContext(NbdClient(uri)), self.enterContext(NbdClient(uri))
        for offset in range(0, 3 * PAGE, PAGE):
            self.assertEqual(new.write(offset, b"O" * PAGE), 0)
            with NbdClient(uri) as old:
                old.socket.sendall(header(WRITE, offset, PAGE) + b"W" * PAGE)
                time.sleep(0.1)  # Into its commit. Any other timing must give a right result too.
            new.socket.sendall(header(WRITE, offset, 512) + b"P" * 512)
            seen = set()
            while not select.select([new.socket], [], [], 0.01)[0]:
                seen.add(reader.read(offset, PAGE)[-1:])
            self.assertEqual(new.reply(), 0)
            rests = [b"W"] if b"W" in seen else [b"W", b"O"]
            self.assertIn(reader.read(offset, PAGE), [b"P" * 512 + rest * (PAGE - 512) for rest in rests])


if __name__ == "__main__":
    unittest.main()
