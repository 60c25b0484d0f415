"""A power cut may store the sectors of etcd's last write in any order. A drive that loses a synced sector leaves the same hole."""

import struct
import unittest

from tests.etcd.etcd_member_test import MEMBERS
from tests.etcd.lost_writes_test import WAITS_FOR_AN_ORDER
from tests.etcd.member_disks import MemberDiskTest
from tests.harness.processes import wait_until

SECTOR = 512
FIRST, LAST = "f" * 4 * SECTOR, "l" * 4 * SECTOR


def record_around(log: bytes, value: str) -> range:
    start, end, place = 0, 0, log.index(value.encode())
    while end <= place:
        start, end = end, end + 8 + (struct.unpack_from("<I", log, end)[0] + 7) // 8 * 8
    return range(start, end)


class TwoEntriesUnderWay(MemberDiskTest):
    """All are down. Each log ends with the entries of FIRST and LAST, which no database has."""

    def setUp(self) -> None:
        super().setUp()
        self.before = self.era()
        self.put("etcd/0", "synced")
        self.assert_everywhere("synced")
        self.stop(*MEMBERS)
        files = {file: file.read_bytes() for member in MEMBERS for file in (self.database(member), self.data(member) / "member/seal")}
        self.cluster.restart(*MEMBERS)
        self.assert_everywhere("synced")
        self.put("etcd/0", FIRST)
        self.put("etcd/0", LAST)
        wait_until(lambda: all(LAST.encode() in self.log_file(member).read_bytes() for member in MEMBERS), self.cluster.logs)
        self.stop(*MEMBERS)
        for member in MEMBERS:
            log = self.log_file(member).read_bytes()
            files[self.log_file(member)] = log[:record_around(log, LAST).stop].ljust(len(log), b"\0")
        for file, contents in files.items():
            file.write_bytes(contents)

    def lose_first_sector(self, value: str, *members: str, and_the_rest: bool = False) -> None:
        for member in members:
            with self.log_file(member).open("r+b") as file:
                log = file.read()
                start = file.seek(record_around(log, value).start)
                file.write(bytes(len(log) - start if and_the_rest else SECTOR - start % SECTOR))

    def test_holes_that_another_log_fills_are_a_cold_start(self) -> None:
        self.lose_first_sector(FIRST, "etcd/0", "etcd/1")
        self.boot(*MEMBERS)
        self.assert_answers("etcd/0", LAST)
        self.assert_cold_start_since(self.before)

    def test_holes_that_no_log_fills_are_a_restore_that_needs_no_order(self) -> None:
        self.lose_first_sector(LAST, *MEMBERS)
        self.boot(*MEMBERS)
        self.assert_answers("etcd/0", FIRST)
        self.assert_restore_since(self.before)

    def test_so_are_holes_that_may_hide_an_entry_of_a_majority(self) -> None:
        self.lose_first_sector(LAST, "etcd/2", and_the_rest=True)
        for value in LAST, FIRST:
            self.lose_first_sector(value, "etcd/0", "etcd/1")
        self.boot(*MEMBERS)
        self.assert_restore_since(self.before)

    def test_so_is_an_entry_that_lies_only_behind_a_hole(self) -> None:
        self.lose_first_sector(LAST, "etcd/1", "etcd/2", and_the_rest=True)
        log = self.log_file("etcd/0").read_bytes()
        first, last = record_around(log, FIRST).start, record_around(log, LAST).start
        self.log_file("etcd/0").write_bytes(log[:first].ljust(last, b"\0") + log[last:])
        self.boot(*MEMBERS)
        self.assert_restore_since(self.before)

    def test_without_a_reboot_a_hole_is_lost_data(self) -> None:
        self.lose_first_sector(LAST, "etcd/0", "etcd/1")
        self.cluster.restart(*MEMBERS)
        for member in MEMBERS[:2]:
            self.wait_for_line(member, WAITS_FOR_AN_ORDER)


if __name__ == "__main__":
    unittest.main()
