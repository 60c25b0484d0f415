"""The file that allows a first start never lets a member vote from an empty disk beside one that has a history."""

import shutil

from tests.etcd.etcd_member_test import MEMBERS
from tests.etcd.member_disks import MemberDiskTest

NEW_CLUSTER = "This member may start a new cluster once.\n"


class Founding(MemberDiskTest):
    def setUp(self) -> None:
        super().setUp()
        self.before = self.era()
        for member in MEMBERS:
            self.cluster.node(member).log.write_text("")

    def start_anew(self, member: str, text: str = "") -> None:
        self.cluster.wipe(member)
        self.first_start(member).write_text(text)
        self.boot(member)

    def test_one_empty_member_gives_no_quorum_to_one_that_lags(self) -> None:
        self.stop("etcd/2")
        self.put("etcd/0", "acknowledged")
        self.cluster.kill("etcd/0", "etcd/1")
        self.start_anew("etcd/1", NEW_CLUSTER)
        self.assertIsNone(self.get("etcd/1"))
        self.cluster.restart("etcd/2")
        self.wait_for_line("etcd/1", "waiting to hear from etcd/0")
        self.assertIsNone(self.get("etcd/2"))
        self.cluster.restart("etcd/0")
        self.assert_everywhere("acknowledged")
        self.assertFalse(self.first_start("etcd/1").exists())

    def test_the_last_member_may_be_emptied_after_it_has_joined(self) -> None:
        self.cluster.kill(*MEMBERS)
        for member in MEMBERS:
            self.cluster.wipe(member)
        self.boot(*MEMBERS)
        for member in MEMBERS:
            self.wait_for_line(member, "disk is old or empty")
            if member == "etcd/2":
                self.put(member, "joined")
            self.stop(member)
            self.start_anew(member)
        self.assert_everywhere("joined")
        self.assert_restore_since(self.before)

    def test_a_late_member_joins_although_its_first_log_has_no_entries(self) -> None:
        """As release 0.2.0 left it, if it was killed at that moment."""
        self.put("etcd/0", "begun")
        self.stop("etcd/2")
        log, end = self.log_file("etcd/2").read_bytes(), 0
        for _ in "checksum", "owner", "snapshot":
            end += 8 + (log[end] + 7) // 8 * 8
        self.log_file("etcd/2").write_bytes(log[:end])
        self.database("etcd/2").unlink()
        self.first_start("etcd/2").write_text(NEW_CLUSTER)
        self.boot("etcd/2")
        self.assert_answers("etcd/2", "begun")
        self.assertEqual(self.era(), self.before)

    def test_a_confirmed_disk_of_the_former_history_does_not_serve_in_the_new_one(self) -> None:
        for _ in range(30):
            self.put("etcd/2", "former")
        self.stop(*reversed(MEMBERS))
        self.start_anew("etcd/0")
        self.start_anew("etcd/1")
        self.put("etcd/0", "acknowledged")
        self.cluster.restart("etcd/2")
        self.assert_answers("etcd/2", "acknowledged")

    def test_a_file_that_cannot_be_removed_forbids_a_first_start_and_no_other(self) -> None:
        """A folder stands in for it, since root may remove any file."""
        self.first_start("etcd/1").mkdir()
        self.reboot("etcd/1")
        self.assertEqual(self.era("etcd/1"), self.before)
        self.cluster.kill(*MEMBERS)
        self.start_anew("etcd/0")
        self.cluster.wipe("etcd/1")
        self.boot("etcd/1")
        self.wait_for_exit("etcd/1")
        self.assertRegex(self.cluster.node("etcd/1").log.read_text(), "cannot remove .*first-start.*make its folder writable")
        shutil.rmtree(self.first_start("etcd/1"))
        self.first_start("etcd/1").touch()
        self.cluster.restart("etcd/1")
        self.assert_restore_since(self.before)
