"""Packed copies get their second copy on a pool node of an earlier release too."""

import contextlib
import random
import time

from tests.harness.cluster import Cluster
from tests.harness.memory_guest import PAGE
from tests.harness.nbd_client import TRIM, WRITE, NbdClient
from tests.harness.processes import wait_until
from tests.operations import last_release_test

PAGES, RUN = 4608, 64


class PackedCopies(last_release_test.UpgradeTest):
    release = last_release_test.SECOND_RELEASE

    def single_copy_bytes(self) -> int:
        return int(self.cluster.status()["pool"]["single_copy_bytes"])

    def test_a_pool_node_that_is_not_upgraded_takes_them(self) -> None:
        """The kill races with the host's releases, and the growth with the packing."""
        self.cluster = self.enterContext(Cluster(program=self.earlier, hosts=1, etcd_nodes=1, pool_nodes=3,
                                                 host_dram="1MiB", host_nvm="8MiB", pool_node_nvm="16MiB"))
        self.upgrade("etcd/0", "pool/0", "pool/2", "host/0")
        self.wait_whole()
        dice, runs = random.Random(1), range(0, PAGES * PAGE, RUN * PAGE)
        with NbdClient(self.cluster.add_vm("disk", PAGES * PAGE)) as disk:
            for offset in runs:
                disk.write(offset, dice.randbytes(RUN * PAGE))
            for _ in range(2 * len(runs)):  # Scattered overwrites cause refills.
                for page in dice.sample(range(PAGES), RUN):
                    disk.send(WRITE, page * PAGE, PAGE, dice.randbytes(PAGE))
                for _ in range(RUN):
                    disk.next_reply()
            for offset in runs:
                disk.ask(TRIM, offset, RUN // 3 * PAGE)
        time.sleep(2)  # For a round of releases.
        self.cluster.kill("host/0", "pool/2")
        time.sleep(20)  # Repair begins, and pool/0 packs.

        for name in ("pool/0", "pool/1"):
            self.stop(name)
            self.cluster.node(name).configure(nvm="32MiB")
            self.cluster.restart(name)
        wait_until(lambda: self.cluster.status()["pool"]["capacity_bytes"] > 60 << 20, "both nodes to grow")
        with contextlib.suppress(AssertionError):
            wait_until(lambda: self.single_copy_bytes() == 0, "repair", 20)
        self.assertEqual(self.single_copy_bytes(), 0, "pages have no second copy")


class OnTheLastRelease(PackedCopies):
    release = last_release_test.LAST_RELEASE


class OnTheThirdRelease(PackedCopies):
    release = last_release_test.THIRD_RELEASE
