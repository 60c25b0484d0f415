"""What `status` says while the swap disk of a host without a pool waits for etcd."""

import os
import signal
import unittest

from tests.harness.cluster import Cluster
from tests.harness.known_bugs import known_bug
from tests.harness.nbd_client import PAGE, WRITE, NbdClient


class StandaloneWait(unittest.TestCase):
    @known_bug("R6", "'WAITING_FOR_POOL' unexpectedly found", is_race=True)
    def test_it_blames_no_pool(self) -> None:
        """The wait shows after a second, and each `status` takes longer than that without etcd."""
        cluster = self.enterContext(Cluster(etcd_nodes=1, pool_nodes=0))
        disk = self.enterContext(NbdClient(cluster.add_vm("web")))
        self.assertEqual(disk.write(0, os.urandom(PAGE)), 0)
        cluster.signal("etcd/0", signal.SIGSTOP)
        self.addCleanup(cluster.signal, "etcd/0", signal.SIGCONT)
        disk.send(WRITE, 0, PAGE, os.urandom(PAGE))
        for _ in range(2):
            codes = [problem["code"] for problem in cluster.status()["problems"]]
            self.assertIn("ETCD_DOWN", codes)
            self.assertNotIn("WAITING_FOR_POOL", codes)


if __name__ == "__main__":
    unittest.main()
