"""A member is killed at each of its syncs in turn, while it prepares its disk. That costs only time."""

from collections.abc import Callable, Iterable
from itertools import count
from pathlib import Path

from tests.etcd.etcd_member_test import MEMBERS
from tests.etcd.member_disks import MemberDiskTest
from tests.harness.processes import wait_until


class KilledAtEachSync(MemberDiskTest):
    def is_killed_at(self, sync: int, member: str) -> bool:
        """False if it has become etcd with fewer syncs. It is down afterwards either way."""
        node = self.cluster.node(member)
        node.argv = ["strace", "-D", "-e", "trace=fsync", "-e", f"inject=fsync:signal=KILL:when={sync}", *node.argv]
        node.start()
        self.addCleanup(node.kill)
        name = Path(f"/proc/{node.pid}/comm")
        wait_until(lambda: not node.alive() or name.read_text() == "etcd\n", self.cluster.logs)
        is_killed = name.read_text() != "etcd\n"
        node.kill()
        return is_killed

    def play(self, prepare: Callable[[], None], check: Callable[[], None], syncs: Iterable[int]) -> None:
        for sync in syncs:
            prepare()
            is_killed = self.is_killed_at(sync, "etcd/1")
            self.cluster.restart("etcd/1")
            check()
            if not is_killed:
                self.assertGreater(sync, 5)
                return

    def test_as_it_replaces_an_old_disk(self) -> None:
        before, old = self.era(), self.cluster.snapshot("etcd/1")
        self.put("etcd/1", "kept")

        def go_back() -> None:
            self.stop("etcd/1")
            self.cluster.roll_back("etcd/1", old)

        self.play(go_back, lambda: self.assert_answers("etcd/1", "kept"), count(1))
        self.assertEqual(self.era(), before)

    def found_with_one_other(self, syncs: Iterable[int]) -> None:
        self.cluster.kill("etcd/2")

        def empty_both() -> None:
            self.cluster.kill(*MEMBERS[:2])
            for member in MEMBERS[:2]:
                self.cluster.forget_uptime(member)
                self.cluster.wipe(member)
                self.first_start(member).touch()
            self.cluster.restart("etcd/0")

        self.play(empty_both, lambda: self.put("etcd/1", "begun"), syncs)

    # In three parts, since each round takes an election.

    def test_as_it_founds_a_cluster_from_the_first_sync(self) -> None:
        self.found_with_one_other(count(1, 3))

    def test_likewise_from_the_second(self) -> None:
        self.found_with_one_other(count(2, 3))

    def test_likewise_from_the_third(self) -> None:
        self.found_with_one_other(count(3, 3))
