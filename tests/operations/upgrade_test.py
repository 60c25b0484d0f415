"""Changing releases: daemons restart in turn under load, and an unknown version is refused."""

import contextlib
import ctypes
import os
import random
import re
import signal
import socket
import ssl
import struct
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.memory_guest import PAGE, MemoryGuest
from tests.harness.nbd_client import NbdClient
from tests.harness.processes import PATIENCE_S, is_running, run, wait_until

PAGES = 12288  # Incompressible, and half as much again as a host's NVM.


class WaitingDisk:
    """Repeats a request when the connection breaks, as QEMU does. An error reply is a failure."""

    def __init__(self, uri):
        self.uri, self.client = uri, NbdClient(uri)

    def close(self):
        self.client.socket.close()

    def _insist(self, request):
        while True:
            try:
                return request()
            except ConnectionError:
                self.close()
                wait_until(self._is_back, "the disk to come back")

    def _is_back(self):
        try:
            self.client = NbdClient(self.uri)
        except (ConnectionError, FileNotFoundError):
            return False
        return True

    def write(self, page, contents):
        assert self._insist(lambda: self.client.write(page * PAGE, contents)) == 0, "a write was refused"

    def read(self, page):
        return self._insist(lambda: self.client.read(page * PAGE, PAGE))


class Load:
    """Fills a guest, and then checks and rewrites random pages until told to check them all."""

    def __init__(self, guest):
        self.guest, self.steps, self.ending = guest, 0, threading.Event()

    def run(self):
        dice = random.Random(1)
        expected = [dice.randbytes(PAGE) for _ in range(PAGES)]
        for page, contents in enumerate(expected):
            self.guest.write(page, contents)
        while not self.ending.is_set():
            page = dice.randrange(PAGES)
            assert self.guest.read(page) == expected[page], f"page {page} is wrong"
            if dice.random() < 0.3:
                expected[page] = dice.randbytes(PAGE)
                self.guest.write(page, expected[page])
            self.steps += 1
        assert [self.guest.read(page) for page in range(PAGES)] == expected, "a page is wrong at the end"


class RollingRestart(unittest.TestCase):
    def test_guests_notice_only_a_pause(self):
        cluster = self.enterContext(Cluster(hosts=2, pool_node_nvm="256MiB"))
        disk = WaitingDisk(cluster.add_vm("disk", size=PAGES * PAGE, host=0))
        self.addCleanup(disk.close)
        cluster.add_vm("memory", size=PAGES * PAGE, host=1)
        memory = MemoryGuest(cluster.vm("memory")["memory_socket"], PAGES, PAGES // 8)
        self.addCleanup(memory.close)
        loads = [Load(disk), Load(memory)]
        threads = ThreadPoolExecutor()
        running = [threads.submit(load.run) for load in loads]
        self.addCleanup(lambda: [load.ending.set() for load in loads])

        def let_guests_work():
            for load, work in zip(loads, running):
                goal = load.steps + 200
                wait_until(lambda: work.result() if work.done() else load.steps > goal, cluster.logs, 5 * PATIENCE_S)

        let_guests_work()
        self.assertTrue(all(vm["pool_bytes"] > 0 for vm in cluster.served_vms()))
        for name, node in cluster.nodes.items():
            cluster.signal(name, signal.SIGTERM)
            wait_until(lambda: not is_running(node["pid"]), f"{name} to stop")
            if not name.startswith("host"):
                let_guests_work()
            cluster.restart(name)
            wait_until(lambda: (now := cluster.status())["healthy"] and now["pool"]["single_copy_bytes"] == 0, cluster.logs)
            let_guests_work()
        for load, work in zip(loads, running):
            load.ending.set()
            work.result(5 * PATIENCE_S)
        self.assertIsNone(memory.stopped)
        self.assertFalse({"REFUSALS", "PAGES_LOST", "CORRUPTION"} & {p["code"] for p in cluster.status()["problems"]})


class GrowingNvm(unittest.TestCase):
    def test_a_loaded_host_keeps_its_pages_and_uses_the_new_room(self):
        cluster = self.enterContext(Cluster(etcd_nodes=1))
        disk = WaitingDisk(cluster.add_vm("disk", size=PAGES * PAGE))
        self.addCleanup(disk.close)
        load = Load(disk)
        work = ThreadPoolExecutor().submit(load.run)
        self.addCleanup(load.ending.set)
        config, file = cluster.config("host/0"), Path(cluster.nodes["host/0"]["data"]) / "nvm0"

        def resize(size):
            return config.write_text(re.sub(r"(?m)^nvm = .*", f'nvm = "{size}"', config.read_text()))

        larger = "vm", "add", "larger", "--host", 0, "--size", "256MiB", "--quota", "256MiB"
        wait_until(lambda: work.result() if work.done() else load.steps, cluster.logs, 5 * PATIENCE_S)
        self.assertIn("cannot reserve", cluster.command(*larger, check=False).stderr)

        cluster.kill("host/0")
        for size, refusal in ("16MiB", "cannot shrink"), ("512MiB", "grow this far"):
            resize(size)
            self.assertIn(refusal, run(*cluster.nodes["host/0"]["argv"], check=False).stderr)
        os.truncate(file, (40 << 20) + 1)  # As a crash during the growth could leave it.
        resize("256MiB")
        cluster.restart("host/0")
        cluster.wait_healthy()

        uri = cluster.command(*larger).stdout.strip()
        (image := cluster.scratch / "image").write_bytes(random.Random(2).randbytes(48 << 20))
        run("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image, uri)
        self.assertGreater(cluster.vm("larger")["local_bytes"], 32 << 20)
        cluster.crash("host/0", cluster.forget_uptime)
        run("qemu-img", "compare", "-f", "raw", "-F", "raw", image, uri)
        load.ending.set()
        work.result(5 * PATIENCE_S)


def relabel(file, disk_format):
    """Rewrites both superblocks as another release would have. The format is their first field."""
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    xxh3.argtypes, xxh3.restype = [ctypes.c_char_p, ctypes.c_size_t], ctypes.c_uint64
    with file.open("r+b") as disk:
        for offset in 0, PAGE:
            disk.seek(offset)
            magic, length, _ = struct.unpack("<8sQQ", disk.read(24))
            body = bytes([8, disk_format]) + disk.read(length)[2:]
            disk.seek(offset)
            disk.write(struct.pack("<8sQQ", magic, length, xxh3(body, length)) + body)


class UnknownVersions(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cluster = cls.enterClassContext(Cluster(etcd_nodes=1))
        cls.cluster.add_vm("vm0")

    def test_a_disk_of_another_format_is_left_as_it_is(self):
        for name in "host/0", "pool/0":
            node = self.cluster.nodes[name]
            self.cluster.kill(name)
            file = max(Path(node["data"]).iterdir(), key=lambda file: file.stat().st_size)
            ours = file.read_bytes()
            relabel(file, 99)
            theirs = file.read_bytes()
            refused = run(*node["argv"], check=False)
            self.assertNotEqual(refused.returncode, 0)
            self.assertRegex(refused.stderr, "in format 99 .* run the version that wrote it")
            self.assertTrue(file.read_bytes() == theirs)
            file.write_bytes(ours)
            self.cluster.restart(name)
            self.cluster.wait_healthy()

    def later_release(self, side):
        """Speaks TLS with pool/2's keys, but offers only the next protocol."""
        keys = self.cluster.config("pool/2").parent
        context = ssl.SSLContext(side)
        context.check_hostname = False
        context.load_verify_locations(keys / "ca.crt")
        context.load_cert_chain(keys / "pool-node.crt", keys / "pool-node.key")
        context.set_alpn_protocols(["tierswap/99"])
        return context

    def address(self, name):
        host, port = self.cluster.nodes[name]["addresses"][0].split(":")
        return host, int(port)

    def test_a_caller_with_another_protocol_is_turned_away(self):
        for name in "host/0", "pool/0":
            with socket.create_connection(self.address(name)) as raw, self.assertRaises(ssl.SSLError):
                self.later_release(ssl.PROTOCOL_TLS_CLIENT).wrap_socket(raw)

    @contextlib.contextmanager
    def of_a_later_release(self, name):
        self.cluster.kill(name)
        context = self.later_release(ssl.PROTOCOL_TLS_SERVER)
        listener = socket.create_server(self.address(name))

        def greet_everyone():
            while listener.fileno() >= 0:
                try:
                    context.wrap_socket(listener.accept()[0], server_side=True).close()
                except OSError:
                    pass

        threading.Thread(target=greet_everyone, daemon=True).start()
        yield
        listener.shutdown(socket.SHUT_RDWR)
        listener.close()
        self.cluster.restart(name)
        self.cluster.wait_healthy()

    def test_status_says_which_node_has_another_protocol(self):
        with self.of_a_later_release("pool/2"):
            wait_until(lambda: "does not speak tierswap/" in self.cluster.command("status").stdout, "the reason")

    def test_such_a_node_is_not_taken_for_dead(self):
        for kind, number in ("host", 0), ("pool", 2):
            with self.of_a_later_release(f"{kind}/{number}"):
                refused = self.cluster.command(kind, "rm", number, "--force", check=False)
                self.assertNotEqual(refused.returncode, 0)
                self.assertIn("runs another release", refused.stderr)

    def test_a_memory_guest_with_another_hello_is_told_why(self):
        with socket.socket(socket.AF_UNIX) as link:
            link.connect(self.cluster.vm("vm0")["memory_socket"])
            link.sendall(struct.pack("8sQII", b"tswpmem9", 0, 16, 16))
            self.assertIn(b"use the same tierswap for guest and daemon", link.recv(512, socket.MSG_WAITALL))


if __name__ == "__main__":
    unittest.main()
