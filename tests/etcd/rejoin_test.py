"""The runbook's restore, with a slip or a kill."""

from tests.etcd.etcd_member_test import MEMBERS
from tests.etcd.member_disks import MemberDiskTest
from tests.harness.cluster import Cluster
from tests.harness.processes import PATIENCE_S, run


class Restore(MemberDiskTest):
    def restore(self) -> None:
        self.put("etcd/0", "kept")
        self.stop(*MEMBERS)
        self.cluster.wipe("etcd/1")
        self.cluster.wipe("etcd/2")
        self.cluster.restart("etcd/0", extra=["--alone"])
        self.assert_answers("etcd/0", "kept")

    def test_a_member_may_be_killed_once_it_is_a_voter_and_before_it_has_a_disk(self) -> None:
        self.restore()
        traced = run("strace", "-D", "-e", "trace=renameat2", "-e", "inject=renameat2:error=EIO:signal=KILL",
                     *self.cluster.nodes["etcd/1"]["argv"], timeout=PATIENCE_S, check=False)
        self.assertIn("RENAME_EXCHANGE", traced.stderr)
        self.cluster.restart("etcd/1", "etcd/2")
        self.assert_everywhere("kept")

    def test_another_members_backup_is_refused_under_its_first_id_and_a_later_one(self) -> None:
        backups = [self.cluster.snapshot("etcd/1")]
        self.restore()
        self.cluster.restart("etcd/1")
        self.put("etcd/1", "joined")
        self.stop("etcd/1")
        backups.append(self.data("etcd/1"))
        self.cluster.kill("etcd/0")
        for backup in backups:
            self.cluster.roll_back("etcd/0", backup)
            self.assert_refuses("etcd/0", "is etcd/1's", "--alone")
            self.assert_refuses("etcd/0", "is etcd/1's")

    def test_so_is_another_clusters(self) -> None:
        self.cluster.kill(*MEMBERS)
        with Cluster(**self.plan) as other:
            self.cluster.roll_back("etcd/0", other.snapshot("etcd/0"))
        self.assert_refuses("etcd/0", "is another cluster's", "--alone")
