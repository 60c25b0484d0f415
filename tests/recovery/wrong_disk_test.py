"""A mistake with disks costs time, not pages: a file that is not the node's own, whole, is refused and left as it was."""

import errno
import json
import os
import re
import subprocess
import time
import unittest
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.memory_guest import MemoryGuest
from tests.harness.nbd_client import PAGE, READ, NbdClient
from tests.harness.processes import PATIENCE_S, TIERSWAP, run, wait_until

MIB = 1 << 20


class WithPages(unittest.TestCase):
    PAGES = 2048

    def setUp(self):
        self.cluster = self.enterContext(Cluster(etcd_nodes=1, host_nvm="64MiB", pool_node_nvm="32MiB"))
        self.uri = self.cluster.add_vm("vm0")
        self.contents = os.urandom(self.PAGES * PAGE)
        with NbdClient(self.uri) as disk:
            for at in range(0, len(self.contents), MIB):
                self.assertEqual(disk.write(at, self.contents[at:at + MIB]), 0)
        self.cluster.kill("host/0")
        self.file = self.file_of("host/0")
        self.whole = self.file.read_bytes()

    def file_of(self, name):
        return Path(self.cluster.nodes[name]["data"]) / "nvm0"

    def expect_refusal(self, message):
        before = self.file.read_bytes()
        done = run(*self.cluster.nodes["host/0"]["argv"], check=False, timeout=PATIENCE_S / 2)
        self.assertNotEqual(done.returncode, 0)
        self.assertRegex(done.stderr, message)
        self.assertTrue(self.file.read_bytes() == before, "the file was changed")

    def expect_every_page_back(self):
        self.file.write_bytes(self.whole)
        self.cluster.restart("host/0")
        self.cluster.wait_healthy()
        with NbdClient(self.uri) as disk:
            for at in range(0, len(self.contents), MIB):
                self.assertTrue(disk.read(at, MIB) == self.contents[at:at + MIB])

    def set_size(self, size):
        config = self.cluster.config("host/0")
        config.write_text(re.sub(r"(?m)^nvm = .*", f'nvm = "{size}"', config.read_text()))


class WrongFile(WithPages):
    def test_a_copy_that_was_cut_short_is_refused(self):
        for size in "64MiB", "96MiB":
            self.set_size(size)
            for length in 0, 100, 4 * MIB, len(self.whole) - PAGE:
                self.file.write_bytes(self.whole[:length])
                self.expect_refusal("cut short.*finish that")
        self.expect_every_page_back()

    def test_a_copy_that_is_still_being_written_is_refused(self):
        """ddrescue skips what it cannot read at once, and comes back for it when the copy has its full length."""
        with self.file.open("r+b", buffering=0) as copy:
            copy.seek(4 * MIB)
            copy.write(bytes(MIB))
            self.expect_refusal("open for writing.*let it finish")
        self.expect_every_page_back()

    def test_a_copy_that_was_abandoned_with_holes_does_not_make_the_original_old(self):
        """It has its full length, and its journal. The host runs on it, and no guest writes."""
        with self.file.open("wb") as copy:
            copy.write(self.whole[:4 * MIB])
            copy.seek(5 * MIB)
            copy.write(self.whole[5 * MIB:])
        self.cluster.restart("host/0")
        self.cluster.wait_healthy()
        self.cluster.kill("host/0")
        self.expect_every_page_back()

    def test_a_smaller_file_of_another_node_is_not_enlarged(self):
        self.cluster.kill("pool/0")
        self.file.write_bytes(self.file_of("pool/0").read_bytes())
        self.expect_refusal("belongs to .*pool/0")
        self.cluster.restart("pool/0")
        self.expect_every_page_back()

    def test_a_file_does_not_grow_beyond_the_extents_that_a_page_can_name(self):
        self.set_size("2200GiB")
        self.expect_refusal("too large.*at most 2.0 TiB")
        self.set_size("17TiB")
        self.expect_refusal("`nvm` must be at most 16TiB")
        self.set_size("64MiB")
        self.expect_every_page_back()

    def test_a_damaged_file_is_not_enlarged(self):
        self.set_size("96MiB")
        self.file.write_bytes(self.whole[:2 * PAGE] + bytes(len(self.whole) - 2 * PAGE))
        self.expect_refusal("the NVM is damaged")
        self.expect_every_page_back()


class WipedFile(WithPages):
    def test_a_file_is_not_taken_for_a_new_one_however_little_is_left(self):
        """A sample at each power of two would miss the first part, and one odd block may be a bad one of a new disk."""
        for start, end in (5 * MIB, 7 * MIB), (MIB, MIB + PAGE), (0, 0):
            self.file.write_bytes(bytes(start) + self.whole[start:end] + bytes(len(self.whole) - end))
            self.expect_refusal("the NVM is damaged.*empty the data folder")
        self.expect_every_page_back()


class ReturningDisk(WithPages):
    def serve_on_empty_folder(self):
        self.cluster.wipe("host/0")
        self.cluster.restart("host/0")
        self.cluster.wait_healthy()

    def test_every_page_comes_back_if_nothing_was_changed_meanwhile(self):
        for reboots in False, True:
            self.serve_on_empty_folder()
            self.cluster.kill("host/0")
            if reboots:
                self.cluster.forget_uptime("host/0")
            self.expect_every_page_back()
            self.cluster.kill("host/0")
            self.whole = self.file.read_bytes()

    def test_so_it_does_if_only_the_lock_file_knew_that_a_vm_is_memory(self):
        self.cluster.restart("host/0")
        self.cluster.wait_healthy()
        self.cluster.add_vm("memory", size="1MiB")
        socket, others = self.cluster.vm("memory")["memory_socket"], [name for name in self.cluster.nodes if name != "host/0"]
        self.cluster.kill(*others)
        before = self.file.read_bytes()
        guest = MemoryGuest(socket, 256, 256)
        self.addCleanup(guest.close)
        wait_until(lambda: guest.admitted and self.file.read_bytes() != before, "the guest to be recorded")
        guest.write(0, bytes(PAGE))
        self.cluster.kill("host/0")
        guest.close()
        own = self.file.read_bytes()
        self.cluster.restart(*others)
        self.serve_on_empty_folder()
        self.cluster.kill("host/0")
        self.file.write_bytes(own)
        self.cluster.restart("host/0")
        self.cluster.wait_healthy()
        with NbdClient(self.uri) as disk:
            self.assertEqual(disk.ask(READ, 0, PAGE), 0, "a page is an error")

    def end_a_domain_on_another_disk(self, is_empty):
        self.cluster.restart("host/0")
        self.cluster.wait_healthy()
        disk = {"driver": "nbd", "node-name": "swap", "server": {"type": "unix", "path": "/elsewhere.nbd"},
                "export": "tierswap=swap,size=1048576,quota=1048576"}
        qemu = self.enterContext(subprocess.Popen(
            [Path(TIERSWAP).with_name("tierswap-qemu"), "-name", "web", "-m", "16", "-S", "-nodefaults", "-display", "none",
             "-qmp", "stdio", "-blockdev", json.dumps(disk)], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
            env={**os.environ, "TIERSWAP_SOCKETS": str(self.cluster.dir / "run/host0")}))
        self.addCleanup(qemu.kill)
        qemu.stdin.write(b'{"execute": "qmp_capabilities"}\n')
        qemu.stdin.flush()
        self.assertIn(b"QMP", qemu.stdout.readline())
        self.assertIn(b"return", qemu.stdout.readline())
        self.cluster.kill("host/0")
        self.whole = self.file.read_bytes()
        if is_empty:
            self.cluster.wipe("host/0")
        self.cluster.restart("host/0")
        self.cluster.wait_healthy()
        # A host that has not seen the guest gives it a minute to start, so this only saves time.
        time.sleep(2)
        qemu.kill()
        wait_until(lambda: "removed VM swap@0" in self.cluster.logs(), "its VM to be removed", 60 + PATIENCE_S)
        self.cluster.kill("host/0")
        self.expect_every_page_back()

    def test_and_if_a_domain_has_ended_meanwhile(self):
        self.end_a_domain_on_another_disk(is_empty=True)

    def test_and_if_it_has_ended_on_a_copy_of_the_disk(self):
        self.end_a_domain_on_another_disk(is_empty=False)

    def test_a_page_that_was_written_meanwhile_is_an_error_and_not_stale(self):
        self.serve_on_empty_folder()
        with NbdClient(self.uri) as disk:
            self.assertEqual(disk.write(0, os.urandom(PAGE)), 0)
        self.cluster.kill("host/0")
        self.cluster.forget_uptime("host/0")
        self.file.write_bytes(self.whole)
        self.cluster.restart("host/0")
        self.cluster.wait_healthy()
        with NbdClient(self.uri) as disk, self.assertRaises(OSError) as failure:
            disk.read(0, PAGE)
        self.assertEqual(failure.exception.errno, errno.EIO)


if __name__ == "__main__":
    unittest.main()
