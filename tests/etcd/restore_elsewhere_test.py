"""A snapshot that etcdctl restores serves on any member, as the manual says."""

import json
import tomllib
import unittest

from tests.etcd.etcd_member_test import MEMBERS
from tests.etcd.member_disks import MemberDiskTest
from tests.harness.known_bugs import known_bug
from tests.harness.processes import run, wait_until


class RestoreElsewhere(MemberDiskTest):
    def answer_of(self, member: str, *arguments: object) -> str:
        return str(wait_until(lambda: (done := self.etcdctl(member, *arguments)).returncode == 0 and done.stdout, self.cluster.logs))

    @known_bug("R4", "(?s)^False is not true : it has refused its folder.*another cluster")
    def test_on_the_second_member(self) -> None:
        member, backup, restored = "etcd/1", self.cluster.scratch / "backup.db", self.cluster.scratch / "restored"
        self.era()
        self.put(member, "saved")
        listed = json.loads(self.answer_of(member, "member", "list", "--write-out=json"))["members"]
        (url,) = next(each["peerURLs"] for each in listed if each["name"] == member.replace("/", ""))
        self.answer_of(member, "snapshot", "save", backup)
        run("etcdctl", "snapshot", "restore", backup, f"--data-dir={restored}", f"--initial-cluster=default={url}", f"--initial-advertise-peer-urls={url}",
            f"--initial-cluster-token={tomllib.loads(self.cluster.config(member).read_text())['cluster']}")
        self.cluster.kill(*MEMBERS)
        for each in MEMBERS:
            self.cluster.wipe(each)
        (restored / "member").rename(self.data(member) / "member")
        self.cluster.restart(member, extra=["--alone"])
        node = self.cluster.node(member)
        wait_until(lambda: not node.alive() or self.get(member) is not None, self.cluster.logs)
        self.assertTrue(node.alive(), f"it has refused its folder: {node.log.read_text()[-500:]}")
        self.assert_answers(member, "saved")


if __name__ == "__main__":
    unittest.main()
