"""`vm unpage` gives a running guest its pages back, after which it needs no daemon."""

import unittest

from tests.harness.cluster import Cluster
from tests.harness.linux_guest import LinuxGuest
from tests.harness.processes import TIERSWAP, wait_until

MIB = 1 << 20


class UnpageTest(unittest.TestCase):
    def test_the_guest_carries_on_without_the_cluster(self) -> None:
        cluster = self.enterContext(Cluster(etcd_nodes=1, host_dram="1MiB", host_nvm="32MiB", pool_node_nvm="384MiB"))
        cluster.add_vm("web", size="384MiB")
        self.assertIn("has no paged guest", cluster.command("vm", "unpage", "web", check=False).stderr)
        launcher = TIERSWAP, "run", "web", "--cluster", cluster.dir, "--resident", "96MiB", "--"
        guest = self.enterContext(LinuxGuest(cluster.scratch, 384, ["-device", "virtio-balloon-pci"], launcher))
        guest.expect("is up")
        guest.type("churn 150")
        guest.expect("all right")
        self.assertGreater(cluster.vm("web")["pool_bytes"], 0)

        cluster.command("host", "set", "0", "--memory-cap", "200MiB")
        self.assertNotEqual(cluster.command("vm", "unpage", "web", check=False).returncode, 0)
        self.assertIn("so it stays paged", cluster.command("vm", "unpage", "web", check=False).stderr)
        self.assertEqual(cluster.vm("web")["resident_limit_bytes"], 96 * MIB)
        cluster.command("host", "set", "0", "--memory-cap", "0")
        self.assertIn("is unchanged", cluster.command("vm", "unpage", "web", "--id", "1", check=False).stderr)

        guest.type("round")
        guest.expect("under way")
        cluster.command("vm", "unpage", "web")
        cluster.command("vm", "rm", "web")
        cluster.kill("host/0")
        guest.expect("all right")
        guest.type("round")
        guest.expect("all right")
        guest.type("quit")

        for mib in 200, 384:
            guest.monitor("balloon", value=mib * MIB)
            wait_until(lambda: guest.monitor("query-balloon")["actual"] == mib * MIB, "the balloon")
        guest.type("churn 280")
        guest.expect("all right")


if __name__ == "__main__":
    unittest.main()
