"""A pool node of release 0.2.0 gets a packed copy's omissions as holes. That must hold up no drain. One of 0.3.0 packs by itself."""

import contextlib
import random
import time

from tests.harness.cluster import Cluster
from tests.harness.known_bugs import known_bug
from tests.harness.nbd_client import PAGE, TRIM, WRITE, NbdClient
from tests.harness.processes import wait_until
from tests.operations import last_release_test

PAGES, RUN = 4608, 64


class PackedCopiesTest(last_release_test.UpgradeTest):
    def setUp(self) -> None:
        """Only pool/1 runs the earlier release. Two nodes have room for all copies only if they pack them."""
        self.cluster = self.enterContext(Cluster(program=self.earlier, etcd_nodes=1, pool_nodes=3,
                                                 host_dram="1MiB", host_nvm="8MiB", pool_node_nvm="16MiB"))
        self.upgrade("etcd/0", "pool/0", "pool/2", "host/0")
        self.wait_whole()
        self.refill_and_free()
        time.sleep(2)  # For a round of releases.

    def refill_and_free(self) -> None:
        dice, runs = random.Random(1), range(0, PAGES * PAGE, RUN * PAGE)
        with NbdClient(self.cluster.add_vm("disk", PAGES * PAGE)) as disk:
            for offset in runs:
                disk.write(offset, dice.randbytes(RUN * PAGE))
            for _ in range(2 * len(runs)):
                for page in dice.sample(range(PAGES), RUN):
                    disk.send(WRITE, page * PAGE, PAGE, dice.randbytes(PAGE))
                for _ in range(RUN):
                    disk.next_reply()
            for offset in range(0, PAGES * PAGE, 8 * PAGE):
                disk.ask(TRIM, offset, 3 * PAGE)

    def wait_for_repair(self) -> None:
        wait_until(lambda: self.cluster.status()["pool"]["single_copy_bytes"] > 0, "the node to be missed")
        wait_until(lambda: self.cluster.status()["pool"]["single_copy_bytes"] == 0, "repair")


class BesideTheLastRelease(PackedCopiesTest):
    def test_an_upgraded_node_packs_to_make_room_for_second_copies(self) -> None:
        self.cluster.kill("host/0", "pool/2")
        self.wait_for_repair()


class BesideTheThirdRelease(BesideTheLastRelease):
    release = last_release_test.THIRD_RELEASE


class OmissionsAsHoles(PackedCopiesTest):
    release = last_release_test.SECOND_RELEASE

    def setUp(self) -> None:
        """The host stops. pool/0 and pool/2 pack its copies while pool/1 is down, and that returns with an empty disk."""
        super().setUp()
        self.cluster.kill("host/0", "pool/1")
        self.wait_for_repair()
        self.cluster.wipe("pool/1")
        self.stop("pool/0")
        self.stop("pool/2")
        for name in ("pool/0", "pool/1", "pool/2"):
            self.cluster.node(name).configure(nvm="48MiB")
            self.cluster.restart(name)
        wait_until(lambda: self.cluster.status()["pool"]["capacity_bytes"] > 140 << 20 and not self.said("POOL_NODE_CATCHING_UP"), "all to grow")

    def said(self, code: str) -> str:
        return " ".join(problem["detail"] for problem in self.cluster.status()["problems"] if problem["code"] == code)

    def drain(self, node: int) -> str:
        """Returns what `status` says of a drain that has segments left. One that only waits for the host has none."""

        def what_is_left() -> str:
            return "" if (said := self.said("DRAINING")).startswith("0 B left") else said

        self.cluster.command("pool", "drain", node, "--force")
        time.sleep(3)
        with contextlib.suppress(AssertionError):
            wait_until(lambda: not what_is_left(), "the drain", 20)
        return what_is_left()

    @known_bug("N2122", "segments are not handed over")
    def test_a_drain_onto_that_node_ends(self) -> None:
        self.assertFalse(self.drain(2), "segments are not handed over")

    @known_bug("N2123", "segments are not handed over")
    def test_its_own_drain_ends_once_it_is_upgraded_though_its_partners_are_lost(self) -> None:
        self.cluster.kill("pool/2")
        self.wait_for_repair()
        self.cluster.kill("pool/0")
        for name in ("pool/0", "pool/2"):
            self.cluster.wipe(name)
            self.cluster.restart(name)
        self.upgrade("pool/1")
        wait_until(lambda: not self.said("POOL_NODE_DOWN") and not self.said("POOL_NODE_CATCHING_UP"), "all to serve")
        self.assertFalse(self.drain(1), "segments are not handed over")
