"""Members go from Debian 12's etcd 3.4 to Debian 13's 3.5, one at a time. `make test-debian` runs this."""

import os
import unittest
from pathlib import Path
from unittest import mock

from tests.audit.etcd_campaign import Campaign
from tests.audit.node import Node
from tests.etcd.member_disks import MemberDiskTest
from tests.harness.cluster import Cluster
from tests.harness.processes import TIERSWAP, wait_until
from tests.harness.scratch import scratch_folder


class Versions(unittest.TestCase):
    def setUp(self) -> None:
        """Whatever starts has the old etcd, unless its command begins with `with_new_etcd`."""
        scratch, paths = self.enterContext(scratch_folder()), {}
        for debian in "12", "13":
            (scratch / debian).mkdir()
            (scratch / debian / "etcd").symlink_to(f"{Path(TIERSWAP).parent}-debian{debian}/machine/usr/bin/etcd")
            self.assertTrue((scratch / debian / "etcd").exists())
            paths[debian] = f"{scratch / debian}:{os.environ['PATH']}"
        self.enterContext(mock.patch.dict(os.environ, PATH=paths["12"]))
        self.with_new_etcd = ["env", f"PATH={paths['13']}"]


class WithoutFaults(Versions, MemberDiskTest):
    def play(self, members: int) -> None:
        """Each member is restarted again afterwards, on files that both versions have written."""
        self.cluster = self.enterContext(Cluster(etcd_nodes=members, **self.plan))
        before = self.era()
        for version in "3.4", "3.5":
            for member, node in self.cluster.nodes.items():
                self.assertIn(f'"version":"{version}.', self.etcdctl(member, "endpoint", "status", "--write-out=json").stdout)
                self.put(member, value := f"{version} {member}")
                self.stop(member)
                node["argv"][:0] = self.with_new_etcd
                self.cluster.restart(member)
                self.assert_answers(member, value)
        self.assertEqual(self.era(), before)
        for member in self.cluster.nodes:
            self.assertNotRegex(self.cluster.node(member).log.read_text(), "damaged|old or empty|cannot be used|after a restore")

    def test_a_sole_member(self) -> None:
        self.play(1)

    def test_three_members(self) -> None:
        self.play(3)

    def test_a_host_is_served_by_one_member_of_each_version(self) -> None:
        """As while the second machine is being upgraded. Each answer must be confirmed by the other version."""
        self.cluster = self.enterContext(Cluster(pool_nodes=0))
        self.cluster.kill("etcd/0")
        self.cluster.nodes["etcd/0"]["argv"][:0] = self.with_new_etcd
        self.cluster.restart("etcd/0")
        self.cluster.wait_healthy()
        self.cluster.add_vm("first")
        self.cluster.kill("etcd/1")
        wait_until(lambda: self.cluster.command("vm", "rm", "first", check=False).returncode == 0, self.cluster.logs)
        self.cluster.add_vm("second")


class UpgradingCampaign(Campaign):
    """One more member has the new version in each turn of the three kinds of round. So members copy disks of the other version."""

    with_new_etcd: list[str]

    def with_anyone(self) -> None:
        member = next(member for member in self.members if member.argv[0] != "env")
        self.story.append(f"-- upgrade {member.name}")
        self.stop([member])
        member.argv[:0] = self.with_new_etcd
        self.change(member, "reboot")
        self.heal(self.members)
        super().with_anyone()


class UnderFaults(Versions):
    def play(self, seed: int, bulk: bool) -> None:
        cluster = self.enterContext(Cluster(hosts=0, pool_nodes=0))
        members = [Node(entry, None) for entry in cluster.nodes.values()]
        for member in members:
            self.addCleanup(member.kill)
        campaign = UpgradingCampaign(members, cluster.dir / "keys", seed, bulk)
        campaign.with_new_etcd = self.with_new_etcd
        try:
            campaign.run(3 * len(members))
        except AssertionError as failure:
            self.fail(f"{failure}{cluster.logs()}")

    def test_no_acknowledged_write_is_lost(self) -> None:
        self.play(seed=1, bulk=False)

    def test_nor_with_snapshots_and_several_log_files(self) -> None:
        self.play(seed=2, bulk=True)


if __name__ == "__main__":
    unittest.main()
