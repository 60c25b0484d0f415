"""A paged domain that has the name of another guest's swap disk is refused, and changes nothing."""

import unittest

from tests.harness.cluster import Cluster
from tests.harness.idle_qemu import EMULATOR, IdleQemu
from tests.harness.nbd_client import NbdClient
from tests.harness.processes import PATIENCE_S


class PagedNamesake(unittest.TestCase):
    def test_it_leaves_the_disks_swap_rate_alone(self) -> None:
        cluster = self.enterContext(Cluster(etcd_nodes=1))
        uri = cluster.add_vm("web")

        def check() -> None:
            cluster.command("vm", "set", "web", "--swap-rate", "100MiB")
            with IdleQemu(cluster, [EMULATOR, "-name", "web", "-m", 16], RESIDENT="8MiB", SWAP_RATE="1MiB") as domain:
                self.assertIn("is a swap disk", domain.process.communicate(timeout=PATIENCE_S)[1])
            self.assertEqual(cluster.vm("web")["swap_rate_bytes"], 100 << 20)

        with NbdClient(uri) as disk:
            with self.subTest("it has a client"):
                check()
            self.assertEqual(disk.write(0, b"mine"), 0)
        with self.subTest("it holds pages"):
            check()


if __name__ == "__main__":
    unittest.main()
