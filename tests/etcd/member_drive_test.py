"""A member's drive misreads, or goes bad, behind the kernel's cache."""

import ctypes
import multiprocessing
import os
import shutil

from tests.etcd import raft_gate_test
from tests.etcd.member_disks import SOLE
from tests.harness.drive import CLONE_NEWNS, Drive, needs_drives
from tests.harness.processes import run

MEMBER, VALUE, SECTOR = "etcd/0", "acknowledged", 512


class BlankingDrive(Drive):
    """Once armed, its next read of the value gives zeros from that sector on."""

    def __init__(self) -> None:
        super().__init__(400 << 20)
        self.is_armed = multiprocessing.RawValue("i")

    def read(self, offset: int, length: int) -> bytes:
        data = super().read(offset, length)
        if not self.is_armed.value or VALUE.encode() not in data:
            return data
        self.is_armed.value = False
        return data[:data.index(VALUE.encode()) // SECTOR * SECTOR].ljust(length, b"\0")


@needs_drives
class OwnDriveTest(raft_gate_test.BusyMemberTest):
    def setUp(self) -> None:
        super().setUp()
        self.era()
        self.put(MEMBER, "first")
        self.stop(MEMBER)
        self.drive = BlankingDrive()
        self.enterContext(self.drive)
        self.assertEqual(ctypes.CDLL(None).unshare(CLONE_NEWNS), 0)
        run("mount", "--make-rprivate", "/")
        run("mkfs.ext4", "-q", "-b", 4096, "-E", "nodiscard", "-d", self.data(MEMBER), device := self.drive.attach())
        run("mount", device, self.data(MEMBER))
        self.addCleanup(run, "umount", "--lazy", self.data(MEMBER))
        self.addCleanup(self.cluster.stop)


class SoleMember(OwnDriveTest):
    plan = SOLE

    def test_one_misread_of_the_end_of_its_log_loses_no_write(self) -> None:
        """The power fails before etcd has written the value to its database."""
        member, earlier = self.data(MEMBER) / "member", self.cluster.scratch / "earlier"
        shutil.copytree(member, earlier, ignore=shutil.ignore_patterns("wal"))
        self.cluster.restart(MEMBER)
        self.put(MEMBER, "x" * 2 * SECTOR)
        self.put(MEMBER, VALUE)
        self.stop(MEMBER)
        shutil.copytree(earlier, member, dirs_exist_ok=True)
        with self.log_file(MEMBER).open("rb") as log:
            os.fdatasync(log)
            os.posix_fadvise(log.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        self.drive.is_armed.value = True
        self.boot(MEMBER)
        self.assert_answers(MEMBER, VALUE)
        self.assertFalse(self.drive.is_armed.value, "the drive did not misread")


class OneOfThree(OwnDriveTest):
    def test_damage_behind_the_cache_is_mended_while_the_others_run(self) -> None:
        self.cluster.restart(MEMBER)
        self.put(MEMBER, VALUE)
        self.put(MEMBER, later := "x" * 20_000)  # So the block with the value is not written again.
        self.wait_for_a_check(MEMBER)
        while (place := self.drive.contents.find(VALUE.encode(), 0)) >= 0:
            self.drive.contents[place] ^= 1
        self.wait_for_exit(MEMBER)
        self.wait_for_line(MEMBER, "is damaged")
        self.cluster.restart(MEMBER)
        self.wait_for_line(MEMBER, "it catches up before it votes")
        self.assert_answers(MEMBER, later)
