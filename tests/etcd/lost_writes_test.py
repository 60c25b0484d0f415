"""If any member's disk shows that etcd may have lost writes, that never passes for a power cut."""

from tests.etcd.etcd_member_test import MEMBERS
from tests.etcd.member_disks import MemberDiskTest, flip_a_bit

WAITS_FOR_AN_ORDER = "most members have old or empty disks"


class TwoHadTheWrite(MemberDiskTest):
    """etcd/2 has missed the last write. It has one that the old disks of the others lack. All are down."""

    def setUp(self) -> None:
        super().setUp()
        self.before = self.era()
        self.old = {member: self.cluster.snapshot(member) for member in MEMBERS}
        self.put("etcd/2", "old")
        self.stop("etcd/2")
        self.put("etcd/0", "acknowledged")
        self.cluster.kill("etcd/0", "etcd/1")

    def go_back(self, *members: str) -> None:
        for member in members:
            self.cluster.roll_back(member, self.old[member])

    def test_a_committed_entry_on_no_majority_is_a_restore(self) -> None:
        self.go_back("etcd/0", "etcd/1")
        self.cluster.restart("etcd/2")
        self.boot("etcd/0", "etcd/1")
        self.assert_restore_since(self.before)
        eras = [line for line in self.cluster.node("etcd/2").log.read_text().splitlines() if "a new era has begun" in line]
        self.assertIn("after a restore", eras[-1])

    def test_so_is_an_entry_that_only_a_damaged_log_has(self) -> None:
        flip_a_bit(self.log_file("etcd/0"), b"acknowledged")
        self.go_back("etcd/1", "etcd/2")
        self.boot(*MEMBERS)
        self.assert_restore_since(self.before)

    def test_so_is_an_order_to_trust_a_disk(self) -> None:
        self.go_back("etcd/1")
        self.cluster.forget_uptime("etcd/1")
        self.cluster.restart("etcd/2")
        self.cluster.restart("etcd/1", extra=["--trust-disk"])
        self.assertNotEqual(self.era("etcd/2")["restore"], self.before["restore"])

    def test_a_damaged_log_counts_as_a_lost_disk(self) -> None:
        flip_a_bit(self.log_file("etcd/0"), b"acknowledged")
        self.cluster.wipe("etcd/1")
        self.boot(*MEMBERS)
        for member in MEMBERS:
            self.wait_for_line(member, WAITS_FOR_AN_ORDER)
        self.assertIsNone(self.get("etcd/2"))

    def test_a_reboot_does_not_hide_that_a_disk_was_found_old(self) -> None:
        self.go_back("etcd/1")
        self.cluster.restart("etcd/1")
        self.wait_for_line("etcd/1", "disk is old or empty")
        self.cluster.kill("etcd/1")
        self.cluster.wipe("etcd/0")
        self.boot(*MEMBERS)
        for member in MEMBERS:
            self.wait_for_line(member, WAITS_FOR_AN_ORDER)
        self.assertIsNone(self.get("etcd/2"))
