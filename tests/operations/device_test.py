"""A node takes no block device that is another's, and says truly why it refuses one."""

import contextlib
import multiprocessing
import os
import subprocess
import unittest
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from tests.harness.cluster import Cluster
from tests.harness.drive import Drive, needs_drives
from tests.harness.idle_qemu import QEMU
from tests.harness.nbd_client import PAGE
from tests.harness.processes import PATIENCE_S, is_running, run, wait_until
from tests.harness.system_calls import injection

HOST, SIZE = "host/0", 32 << 20


@contextlib.contextmanager
def guest_on(disk: object) -> Iterator[str]:
    """Runs a paused guest with that disk. Yields what QEMU says if it does not start."""
    command = [QEMU, "-S", "-nodefaults", "-display", "none", "-qmp", "stdio", "-drive", f"if=virtio,format=raw,file={disk}"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, bufsize=1) as qemu:
        assert qemu.stdin and qemu.stdout and qemu.stderr
        try:
            with contextlib.suppress(BrokenPipeError):
                os.write(qemu.stdin.fileno(), b'{"execute": "qmp_capabilities"}\n')
            yield "" if any("return" in line for line in qemu.stdout) else qemu.stderr.read()
        finally:
            qemu.kill()


class HangingDrive(Drive):
    def __init__(self, size: int) -> None:
        super().__init__(size)
        self.answers, self.is_stuck = multiprocessing.Event(), multiprocessing.Event()
        self.answers.set()

    def read(self, offset: int, length: int) -> bytes:
        if not self.answers.is_set():
            self.is_stuck.set()
            self.answers.wait()
        return super().read(offset, length)


@needs_drives
class Devices(unittest.TestCase):
    def setUp(self) -> None:
        self.drive = self.enterContext(HangingDrive(SIZE))
        self.cluster = self.enterContext(Cluster(etcd_nodes=1))
        self.host = self.cluster.node(HOST)

    def give_the_host_a_blank_device(self) -> str:
        self.cluster.kill(HOST)
        self.cluster.wipe(HOST)
        self.host.configure(nvm_device=(device := self.drive.attach()))
        return device

    def refusal(self) -> str:
        before = self.drive.contents[:]
        self.cluster.restart(HOST)
        wait_until(lambda: not is_running(self.cluster.nodes[HOST]["pid"]) or self.drive.contents[:] != before, self.cluster.logs)
        self.assertTrue(self.drive.contents[:] == before, "the host has written to the device")
        return str(self.host.log.read_text().splitlines()[-1])

    def assert_serves(self) -> None:
        self.cluster.restart(HOST)
        wait_until(lambda: not is_running(self.cluster.nodes[HOST]["pid"]) or self.cluster.status()["healthy"], self.cluster.logs)
        self.assertTrue(is_running(self.cluster.nodes[HOST]["pid"]), self.cluster.logs())

    def test_a_host_and_a_guest_never_share_one(self) -> None:
        device = self.give_the_host_a_blank_device()
        with guest_on(device):
            self.assertRegex(self.refusal(), r"is in use: process \d+ \(qemu")
        self.assert_serves()
        with guest_on(device) as complaint:
            self.assertRegex(complaint, "Failed to get .* lock")

    def test_nor_through_a_loop_device(self) -> None:
        device = self.give_the_host_a_blank_device()
        loop = run("/usr/sbin/losetup", "--find", "--show", device).stdout.strip()
        self.addCleanup(run, "/usr/sbin/losetup", "--detach", loop)
        with guest_on(loop):
            self.assertIn(f"is in use: {loop} lies on it", self.refusal())

    def test_no_refusal_advises_erasing_what_the_name_has_moved_to(self) -> None:
        self.drive.give_to(self.cluster, HOST)
        self.assert_serves()
        self.cluster.kill(HOST)
        self.drive.contents[:] = os.urandom(SIZE)
        self.assertRegex(with_note := self.refusal(), "still leads to this node's drive")
        self.cluster.wipe(HOST)
        self.assertRegex(without_note := self.refusal(), "holds something else")
        self.assertNotRegex(with_note + without_note, "erase|blkdiscard")

    def test_a_first_start_may_leave_only_its_last_superblock(self) -> None:
        self.give_the_host_a_blank_device()
        note = self.host.data / "nvm0"
        run(*injection("pwrite64", "signal=KILL"), f"--trace-path={note}", *self.host.argv, check=False)
        self.assertEqual((note.read_bytes(), self.drive.contents[-PAGE:][:8]), (b"", b"tierswap"))
        self.drive.contents[:2 * PAGE] = bytes(2 * PAGE)  # As a power cut before the first sync may.
        self.drive.contents[SIZE // 2] = 1
        self.assertIn("holds something else", self.refusal())
        self.drive.contents[SIZE // 2] = 0
        self.assert_serves()

    def test_a_read_that_hangs_is_not_taken_for_a_mount(self) -> None:
        device = self.drive.give_to(self.cluster, HOST)
        with open(os.open(device, os.O_RDONLY | os.O_EXCL), "rb", buffering=0) as holder, ThreadPoolExecutor() as threads:
            self.assertIn("mounted", self.refusal())
            self.drive.answers.clear()
            try:
                os.posix_fadvise(holder.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                threads.submit(holder.read, PAGE)
                self.assertTrue(self.drive.is_stuck.wait(PATIENCE_S))
                self.assertIn("the drive hangs", self.refusal())
            finally:
                self.drive.answers.set()
        self.assert_serves()


if __name__ == "__main__":
    unittest.main()
