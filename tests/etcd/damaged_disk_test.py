"""Damage in a member's log or database is neither believed nor copied."""

import json
from pathlib import Path

from tests.etcd.etcd_member_test import MEMBERS
from tests.etcd.member_disks import SOLE, MemberDiskTest, flip_a_bit
from tests.harness.processes import wait_until

VALUE = "acknowledged"


class DamageTest(MemberDiskTest):
    def setUp(self) -> None:
        super().setUp()
        self.before = self.era()
        self.put("etcd/0", VALUE)
        for member in self.cluster.nodes:
            self.assert_answers(member, VALUE)

    def spoil(self, file: Path) -> None:
        flip_a_bit(file, VALUE.encode())

    def zero_the_meta_pages(self, member: str) -> None:
        with self.database(member).open("r+b") as file:
            file.write(bytes(8192))


class OneOfThree(DamageTest):
    def test_it_copies_another_disk_whatever_is_damaged(self) -> None:
        for damage in (lambda member: self.spoil(self.database(member)), lambda member: self.spoil(self.log_file(member)),
                       self.zero_the_meta_pages):
            self.stop("etcd/1")
            damage("etcd/1")
            self.cluster.restart("etcd/1")
            self.assert_answers("etcd/1", VALUE)
        self.assertEqual(self.era(), self.before)

    def test_also_after_a_power_cut(self) -> None:
        self.cluster.kill(*MEMBERS)
        self.zero_the_meta_pages("etcd/1")
        self.boot(*MEMBERS)
        self.assert_everywhere(VALUE)

    def test_a_database_that_goes_bad_in_service_is_not_copied_and_its_member_stops(self) -> None:
        wait_until(lambda: VALUE.encode() in self.database("etcd/0").read_bytes(), "etcd to write its database")
        self.spoil(self.database("etcd/0"))
        self.reboot("etcd/1")
        self.wait_for_exit("etcd/0")
        self.cluster.restart("etcd/0")
        for member in MEMBERS:
            self.assert_answers(member, VALUE)

    def test_a_log_that_goes_bad_in_service_does_not_keep_the_rebooted_others_waiting(self) -> None:
        self.cluster.kill("etcd/1", "etcd/2")
        self.spoil(self.log_file("etcd/0"))
        self.boot("etcd/1", "etcd/2")
        self.wait_for_exit("etcd/0")
        self.cluster.restart("etcd/0")
        self.assert_everywhere(VALUE)

    def test_the_others_outvote_a_database_that_its_own_disk_cannot_fault(self) -> None:
        """It has no checksum yet, as after an upgrade, and its bad bit gives a value that its log has too."""
        for value in "version 0", "version 1":
            self.put("etcd/0", value)
        answer = wait_until(lambda: self.etcdctl("etcd/0", "put", "later", "any", "--write-out=json").stdout, self.cluster.logs)
        revision = json.loads(answer)["header"]["revision"]
        wait_until(lambda: "has been compacted" in self.etcdctl("etcd/0", "compact", "--physical", revision).stderr, self.cluster.logs)
        self.stop("etcd/0")
        flip_a_bit(self.database("etcd/0"), b"version 1")
        (self.data("etcd/0") / "member/seal").unlink(missing_ok=True)
        self.cluster.restart("etcd/0")
        self.wait_for_exit("etcd/0")
        self.wait_for_line("etcd/0", "differs from that of 2 other members")
        self.cluster.restart("etcd/0")
        self.assert_answers("etcd/0", "version 1")


class SoleMember(DamageTest):
    plan = SOLE

    def test_it_refuses_a_database_that_shows_the_era_from_before_a_restore(self) -> None:
        self.stop("etcd/0")
        self.cluster.restart("etcd/0", extra=["--alone"])
        restore = self.era()["restore"].encode()
        self.stop("etcd/0")
        contents = self.database("etcd/0").read_bytes()
        end = contents.index(restore) + len(restore)
        record = contents[contents.rindex(b"/era", 0, end):end]
        self.database("etcd/0").write_bytes(contents.replace(record, record.replace(b"/era", b"/erc")))
        self.assert_refuses("etcd/0", "the database is damaged")

    def test_it_refuses_a_damaged_backup_and_takes_a_good_one(self) -> None:
        self.stop("etcd/0")
        self.cluster.restart("etcd/0")
        self.assert_answers("etcd/0", VALUE)
        backup = self.cluster.snapshot("etcd/0")
        self.stop("etcd/0")
        for file, reason in (self.log_file("etcd/0"), "the log is damaged"), (self.database("etcd/0"), "the database is damaged"):
            self.cluster.roll_back("etcd/0", backup)
            self.spoil(file)
            self.assert_refuses("etcd/0", reason, "--alone")
        self.cluster.roll_back("etcd/0", backup)
        self.cluster.restart("etcd/0", extra=["--alone"])
        self.assert_answers("etcd/0", VALUE)
        self.assert_restore_since(self.before)
