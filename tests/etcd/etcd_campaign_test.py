"""A sample of the campaign of faults among etcd's members. As a program, it plays any seeds:

    python3 -m tests.etcd.etcd_campaign_test MEMBERS ROUNDS [--bulk] SEED...
"""

import argparse
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from tests.audit.etcd_campaign import PREFIX, Campaign, Gateway, encoded
from tests.audit.node import Node
from tests.harness.cluster import Cluster
from tests.harness.processes import PATIENCE_S, wait_until


def play(size, rounds, seed, bulk=False):
    with Cluster(hosts=0, pool_nodes=0, etcd_nodes=size) as cluster:
        members = [Node(entry, None) for entry in cluster.nodes.values()]
        campaign = Campaign(members, cluster.dir / "keys", seed, bulk)
        try:
            campaign.run(rounds)
        except AssertionError as failure:
            raise AssertionError(f"{failure}{cluster.logs()}") from None
        finally:
            for member in members:
                member.kill()
        return campaign


class ThreeMembers(unittest.TestCase):
    def test_no_acknowledged_write_is_lost_and_they_heal(self):
        play(size=3, rounds=3, seed=1)


class FiveMembers(unittest.TestCase):
    def test_no_acknowledged_write_is_lost_and_they_heal(self):
        play(size=5, rounds=3, seed=1)


class LongLog(unittest.TestCase):
    """The sampled campaigns are too short for a snapshot or a second log file."""

    def setUp(self):
        cluster = self.enterContext(Cluster(hosts=0, pool_nodes=0))
        self.keys, self.members = cluster.dir / "keys", [Node(entry, None) for entry in cluster.nodes.values()]
        self.campaign = Campaign(self.members, self.keys, seed=1)
        self.addCleanup(self.campaign.gateway.close)
        for member in self.members:
            self.addCleanup(member.kill)

    def fill_until(self, files, pattern, entry_bytes, clients=1):
        def fill(_):
            with closing(Gateway(self.keys, timeout_s=20)) as gateway:
                while any(len(list(member.data.glob(pattern))) < files for member in self.members):
                    self.assertLess(time.monotonic(), deadline)
                    gateway.call(self.members[0], "kv/deleterange", key=encoded("x" * entry_bytes))

        deadline = time.monotonic() + 5 * PATIENCE_S
        with ThreadPoolExecutor(clients) as threads:
            list(threads.map(fill, range(clients)))

    def write_and_crash(self, members, *changes):
        """The last of the members suffers the changes. If it is not the only one, they all reboot."""
        key = f"{PREFIX}{len(self.campaign.acknowledged)}"
        answer = wait_until(lambda: self.campaign.gateway.call(self.members[0], "kv/put", key=encoded(key)), key)
        self.campaign.acknowledged.append((key, answer["header"]["revision"]))
        self.campaign.stop(members)
        for member in members if len(members) > 1 else ():
            member.reboot()
        for change in changes:
            change(members[-1])
        self.campaign.heal(self.members)

    def test_it_is_copied_with_and_without_a_quorum_and_its_rollback_is_noticed(self):
        second = self.members[1]
        self.write_and_crash([second], Node.reboot)
        self.fill_until(2, "member/wal/*.wal", entry_bytes=1 << 20)
        second.keep_disk()
        self.fill_until(1, "member/snap/*.snap", entry_bytes=1, clients=16)
        self.fill_until(3, "member/wal/*.wal", entry_bytes=1 << 20)
        self.write_and_crash([second], Node.rollback)
        self.assertIn("disk is old or empty", Path(second.log).read_text())
        self.write_and_crash(self.members, Node.wipe)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("members", type=int)
    parser.add_argument("rounds", type=int)
    parser.add_argument("seeds", type=int, nargs="+")
    parser.add_argument("--bulk", action="store_true", help="fill etcd's log as fast as it goes")
    options = parser.parse_args()
    for seed in options.seeds:
        played = play(options.members, options.rounds, seed, options.bulk)
        print(f"ok seed {seed}: {len(played.acknowledged)} writes; healed in",
              " ".join(f"{seconds:.1f}" for seconds in played.heal_times_s), flush=True)
