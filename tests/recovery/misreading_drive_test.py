"""A drive that stores every byte right, but for a while returns others. The kernel's cache and block layer are real."""

import ctypes
import fcntl
import mmap
import multiprocessing
import os
import struct
import unittest

from tests.harness.cluster import Cluster
from tests.harness.drive import CLONE_NEWNS, Drive, needs_drives
from tests.harness.nbd_client import PAGE, NbdClient
from tests.harness.processes import RECOVERY_S, is_running, run, wait_until

HOST, POOL = "host/0", "pool/0"
FIBMAP, ALL = 1, 1 << 30
INVERTED = bytes(range(255, -1, -1))


class MisreadingDrive(Drive):
    """After `right` more reads of the NVM's blocks, the next `wrong` are wrong. A file system's own blocks are spared."""

    def __init__(self, size: int) -> None:
        super().__init__(size)
        self.is_nvm = mmap.mmap(-1, size // PAGE)
        self.right, self.wrong = multiprocessing.RawValue("i"), multiprocessing.RawValue("i")

    def misread(self, count: int, after: int = 0) -> None:
        self.right.value, self.wrong.value = after, count

    def read(self, offset: int, length: int) -> bytes:
        data = super().read(offset, length)
        if not self.wrong.value or not self.is_nvm[offset // PAGE]:
            return data
        if self.right.value:
            self.right.value -= 1
            return data
        self.wrong.value = max(self.wrong.value - 1, 0)
        return data.translate(INVERTED)


@needs_drives
class BufferedFile(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(etcd_nodes=1, pool_nodes=2, host_dram=0, host_nvm="8MiB", pool_node_nvm="32MiB"))
        self.uri = self.cluster.add_vm("vm", "12MiB")
        self.contents: dict[int, bytes] = {}

    def move(self, name: str, drive: MisreadingDrive) -> None:
        """Leaves the node stopped."""
        self.assertEqual(ctypes.CDLL(None).unshare(CLONE_NEWNS), 0)
        run("mount", "--make-rprivate", "/")
        device, data = drive.attach(), self.cluster.node(name).data
        run("mkfs.ext4", "-q", "-b", PAGE, "-E", "nodiscard", device)
        self.cluster.kill(name)
        former = data.rename(self.cluster.scratch / "former")
        run("mount", "--mkdir", device, data)
        self.addCleanup(run, "umount", "--lazy", data)
        run("cp", "-aT", "--sparse=never", former, data)
        self.evict_cache(name)
        with (data / "nvm0").open("rb") as file:
            for block in range(os.fstat(file.fileno()).st_size // PAGE):
                drive.is_nvm[struct.unpack("i", fcntl.ioctl(file, FIBMAP, struct.pack("i", block)))[0]] = True

    def give_drive(self, name: str) -> MisreadingDrive:
        drive = MisreadingDrive(64 << 20)
        self.enterContext(drive)
        self.move(name, drive)
        self.addCleanup(self.cluster.stop)
        self.assertTrue(self.starts(name), self.cluster.logs())
        return drive

    def evict_cache(self, name: str) -> None:
        with (self.cluster.node(name).data / "nvm0").open("rb") as file:
            os.fdatasync(file)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def starts(self, name: str) -> bool:
        self.cluster.restart(name)
        daemon = self.cluster.nodes[name]["pid"]
        wait_until(lambda: not is_running(daemon) or all(problem["node"] != name for problem in self.cluster.status()["problems"]),
                   self.cluster.logs, RECOVERY_S)
        return bool(is_running(daemon))

    def write(self, pages: range, random_bytes: int = 256) -> None:
        """By default a dozen records share a block."""
        with NbdClient(self.uri, RECOVERY_S) as disk:
            for first in pages:
                run_of_pages = {page: os.urandom(random_bytes).ljust(PAGE) for page in range(first, first + pages.step)}
                self.assertEqual(disk.write(first * PAGE, b"".join(run_of_pages.values())), 0)
                self.contents |= run_of_pages

    def expect_every_page(self) -> None:
        with NbdClient(self.uri, RECOVERY_S) as disk:
            self.assertEqual([page for page, contents in self.contents.items() if disk.read(page * PAGE, PAGE) != contents], [])

    def expect_a_whole_drive(self, name: str) -> None:
        self.cluster.kill(name)
        self.evict_cache(name)
        self.assertTrue(self.starts(name), self.cluster.logs())
        self.expect_every_page()

    def write_during_misreads(self, name: str) -> None:
        drive = self.give_drive(name)
        self.write(range(5))
        drive.misread(ALL)
        for page in range(5, 25):
            self.evict_cache(name)
            self.write(range(page, page + 1))
            if page % 5 == 0:
                self.cluster.add_vm(f"vm{page}", "64KiB")  # A pool node commits that to its journal.
        drive.misread(0)
        self.expect_a_whole_drive(name)

    def test_a_host_writes_no_misread_back(self) -> None:
        self.write_during_misreads(HOST)

    def test_nor_does_a_pool_node(self) -> None:
        self.write_during_misreads(POOL)

    def test_misreads_cost_at_most_the_start_that_meets_them(self) -> None:
        drive = self.give_drive(HOST)
        for right in range(9):
            self.write(range(3 * right, 3 * right + 3))
            self.cluster.kill(HOST)
            self.evict_cache(HOST)
            drive.misread(ALL, after=right)
            if self.starts(HOST):
                self.cluster.kill(HOST)
            drive.misread(0)
            self.assertTrue(self.starts(HOST), f"after {right} right reads:{self.cluster.logs()}")
        self.expect_a_whole_drive(HOST)

    def test_a_swap_in_asks_the_drive_until_it_is_right(self) -> None:
        drive = self.give_drive(HOST)
        self.write(range(20))
        self.evict_cache(HOST)
        drive.misread(12)
        self.expect_every_page()
        self.assertEqual(drive.wrong.value, 0)

    def test_also_the_drive_of_the_only_pool_node_that_is_up(self) -> None:
        drive = self.give_drive(POOL)
        self.write(range(0, 3072, 64), random_bytes=PAGE)
        self.cluster.kill("pool/1")
        self.evict_cache(POOL)
        drive.misread(12)
        self.expect_every_page()
        self.assertEqual(drive.wrong.value, 0)


class SmallSectors(BufferedFile):
    SECTOR = 512

    def move(self, name: str, drive: MisreadingDrive) -> None:
        drive.give_to(self.cluster, name, self.SECTOR)
        drive.is_nvm[:] = b"\1" * len(drive.is_nvm)


class LargeSectors(SmallSectors):
    SECTOR = PAGE


if __name__ == "__main__":
    unittest.main()
