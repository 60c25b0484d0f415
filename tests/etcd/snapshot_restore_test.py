"""A backup that etcd's own tools have made and restored opens, and counts as a restore."""

import shutil
import tomllib
from pathlib import Path

from tests.etcd.member_disks import SOLE, MemberDiskTest
from tests.harness.processes import run, wait_until


class RestoreTest(MemberDiskTest):
    def restore_a_snapshot(self) -> None:
        self.before = self.era()
        self.put("etcd/0", "saved")
        backup = self.cluster.dir / "backup.db"
        wait_until(lambda: self.etcdctl("etcd/0", "snapshot", "save", backup).returncode == 0, self.cluster.logs)
        self.put("etcd/0", "later")
        url = next(word.partition("=")[2] for word in self.etcd_options() if word.startswith("--initial-advertise-peer-urls="))
        self.cluster.kill(*self.cluster.nodes)
        for member in self.cluster.nodes:
            shutil.rmtree(self.data(member) / "member")
        name = tomllib.loads(self.cluster.config("etcd/0").read_text())["cluster"]
        restored = self.cluster.dir / "restored"
        run("etcdctl", "snapshot", "restore", backup, f"--data-dir={restored}", "--name=only", f"--initial-cluster=only={url}",
            f"--initial-advertise-peer-urls={url}", f"--initial-cluster-token={name}")
        shutil.move(restored / "member", self.data("etcd/0"))

    def etcd_options(self) -> list[str]:
        return Path(f"/proc/{self.cluster.node('etcd/0').pid}/cmdline").read_text().split("\0")


class SoleMember(RestoreTest):
    plan = SOLE

    def assert_restored_by(self, *words: str) -> None:
        self.restore_a_snapshot()
        self.cluster.restart("etcd/0", extra=list(words))
        self.assert_answers("etcd/0", "saved")
        self.assert_restore_since(self.before)
        self.put("etcd/0", "anew")
        self.stop("etcd/0")
        self.cluster.restart("etcd/0")
        self.assert_answers("etcd/0", "anew")

    def test_started_alone(self) -> None:
        self.assert_restored_by("--alone")

    def test_started_as_usual(self) -> None:
        self.assert_restored_by()


class ThreeMembers(RestoreTest):
    def test_the_others_join_the_one_that_is_started_alone(self) -> None:
        self.restore_a_snapshot()
        self.cluster.restart("etcd/0", extra=["--alone"])
        self.cluster.restart("etcd/1", "etcd/2")
        self.assert_everywhere("saved")
        self.assert_restore_since(self.before)
