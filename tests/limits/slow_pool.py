"""Pool nodes whose drives are slow."""

import itertools
import os
import time
import unittest
from functools import partial
from unittest import mock

from tests.harness.bare_guests import in_background
from tests.harness.known_bugs import known_bug
from tests.harness.nbd_client import READ, NbdClient
from tests.harness.processes import compile_c, wait_until
from tests.harness.system_calls import tampering
from tests.limits.swap_load import SwapLoadTest, fill, overwrite

POOL, SLOW = ("pool/0", "pool/1", "pool/2"), "pool/1"
READS_IN_FLIGHT, READ_BYTES = 16, 64 << 10  # QEMU keeps that many.


def keep_reading(disk: NbdClient) -> None:
    """Until the disk is closed."""
    for sent, offset in enumerate(itertools.cycle(range(0, disk.size, READ_BYTES))):
        if sent >= READS_IN_FLIGHT and disk.reply() == 0:
            disk.receive(READ_BYTES)
        disk.send(READ, offset, READ_BYTES)


class SlowReads(SwapLoadTest):
    def deny_rings_to_the_pool(self) -> None:
        """Its reads are then system calls, which strace can delay."""
        shim = compile_c("harness/disk.c", self.cluster.scratch / "disk.so", "-shared", "-fPIC")
        self.cluster.kill(*POOL)
        with mock.patch.dict(os.environ, LD_PRELOAD=str(shim), DISK_COUNTS=f"{shim}.counts", NO_IO_URING="1"):
            self.cluster.restart(*POOL)
        self.cluster.wait_healthy()

    def test_a_write_passes_the_pool_reads_of_thirty_neighbours(self) -> None:
        self.start_cluster(host_nvm="64MiB", pool_node_nvm="256MiB", words=["--nvm-direct"])
        self.deny_rings_to_the_pool()
        writer = self.add_disk("writer", 4)
        fill(writer)
        readers = [self.add_disk(f"reader{number}", 8) for number in range(30)]
        for disk in readers:
            fill(disk)
        self.wait_for_two_copies()
        self.enterContext(tampering([self.cluster.node(node).pid for node in POOL], "preadv2", "delay_enter=150ms"))
        for disk in readers:
            in_background(partial(keep_reading, disk))
        self.assertLess(overwrite(writer, 30), 2, "a write waited behind its neighbours' reads")


class SlowWrites(SwapLoadTest):
    def slow_down(self, disk: NbdClient, written_mib: int) -> None:
        """Returns once the cluster knows."""
        def is_known() -> bool:
            overwrite(disk, 1, written_mib)
            return any((problem["code"], problem["node"]) == ("POOL_DISK_SLOW", SLOW) for problem in self.cluster.status()["problems"])

        self.reconfigure(SLOW, nvm_write_us=550_000)
        wait_until(is_known, "POOL_DISK_SLOW")

    @known_bug("H9", "repair has used the slow node", is_race=True)
    def test_repair_avoids_the_slow_node(self) -> None:
        self.start_cluster(pool_nodes=5, pool_node_nvm="256MiB")
        disk = self.add_disk("web", 160)
        fill(disk)
        self.slow_down(disk, 160)
        before, survivors = self.pool_mib(SLOW, "used"), ("pool/0", SLOW, "pool/3", "pool/4")
        self.cluster.kill("pool/2")
        wait_until(lambda: any(self.pool_mib(node, "single_copy") for node in survivors), "the loss to be noticed")
        wait_until(lambda: not any(self.pool_mib(node, "single_copy") for node in survivors), "repair to end")
        self.assertLess(self.pool_mib(SLOW, "used") - before, 4, "repair has used the slow node")

    @known_bug("H9", "its peers have filled the slow node", is_race=True)
    def test_so_does_rebalancing(self) -> None:
        self.start_cluster(pool_nodes=4, pool_node_nvm="320MiB")
        disk = self.add_disk("web", 200)
        fill(disk, 0, 40)
        self.slow_down(disk, 40)
        fill(disk, 40)
        before = self.pool_mib(SLOW, "used")
        time.sleep(45)
        self.assertLess(self.pool_mib(SLOW, "used") - before, 8, "its peers have filled the slow node")


if __name__ == "__main__":
    unittest.main()
