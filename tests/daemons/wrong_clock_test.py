"""A node whose clock is far off is not reported as a fault of the network."""

import os
import unittest
from unittest import mock

from tests.harness.cluster import Cluster
from tests.harness.processes import compile_c, wait_until


class WrongClock(unittest.TestCase):
    def test_status_and_the_nodes_log_name_the_clock(self) -> None:
        for days in -400, 40_000:
            with self.subTest(days), Cluster(etcd_nodes=1) as cluster:
                shim = compile_c("daemons/wrong_clock.c", cluster.scratch / "clock.so", "-shared", "-fPIC")
                cluster.kill("host/0")
                with mock.patch.dict(os.environ, LD_PRELOAD=str(shim), DAYS=str(days)):
                    cluster.restart("host/0")
                wait_until(lambda: "check its clock" in cluster.command("status", check=False).stdout, cluster.logs)
                wait_until(lambda: "check this machine's clock" in cluster.logs(), cluster.logs)
