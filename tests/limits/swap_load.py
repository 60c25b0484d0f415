"""What the tests of slow drives and silent nodes do to a cluster and its swap disks."""

import os
import random
import time
import unittest
from typing import Any

from tests.harness.cluster import Cluster
from tests.harness.nbd_client import PAGE, NbdClient
from tests.harness.processes import wait_until
from tests.operations.shared_prometheus_test import figure

MIB = 1 << 20


def fill(disk: NbdClient, first_mib: int = 0, end_mib: int | None = None) -> None:
    for mib in range(first_mib, end_mib or disk.size // MIB):
        error = disk.write(mib * MIB, os.urandom(MIB))
        assert not error, f"a write was refused: {os.strerror(error)}"


def overwrite(disk: NbdClient, seconds: float, mib: int | None = None) -> float:
    """Writes random pages of its first `mib`, one at a time. Returns how long the slowest took."""
    slowest, end = 0.0, time.monotonic() + seconds
    while (began := time.monotonic()) < end:
        error = disk.write(random.randrange(0, mib * MIB if mib else disk.size, PAGE), os.urandom(PAGE))
        assert not error, f"a write was refused: {os.strerror(error)}"
        slowest = max(slowest, time.monotonic() - began)
        time.sleep(0.01)
    return slowest


class SwapLoadTest(unittest.TestCase):
    def start_cluster(self, **options: Any) -> None:
        self.cluster = self.enterContext(Cluster(**{"etcd_nodes": 1, "host_dram": 0, "host_nvm": "16MiB", **options}))

    def add_disk(self, name: str, mib: int, host: int = 0) -> NbdClient:
        disk: NbdClient = self.enterContext(NbdClient(self.cluster.add_vm(name, size=f"{mib}MiB", host=host)))
        return disk

    def reconfigure(self, node: str, **settings: int) -> None:
        self.cluster.node(node).configure(**settings)
        self.cluster.crash(node)

    def pool_mib(self, node: str, name: str) -> float:
        return figure(self.cluster, node, f"pool_{name}_bytes") / MIB

    def wait_for_two_copies(self) -> None:
        wait_until(lambda: (status := self.cluster.status())["healthy"] and not status["pool"]["single_copy_bytes"], "two copies of every page")
