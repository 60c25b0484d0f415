"""The removal of a large VM holds up no other change on its host."""

import subprocess
import unittest

from tests.harness.cluster import Cluster
from tests.harness.nbd_client import PAGE, WRITE, NbdClient
from tests.harness.processes import TIERSWAP, wait_until

PAGES, SPACING, BATCH = 32768, 2 << 20, 64


class LongRemoval(unittest.TestCase):
    def test_another_vm_is_added_meanwhile(self) -> None:
        """A sparse disk and slow syncs stand in for a full disk of many times the size."""
        cluster = self.enterContext(Cluster(hosts=1, etcd_nodes=1, host_nvm="256MiB", pool_node_nvm="64MiB"))
        with NbdClient(cluster.add_vm("large", PAGES * SPACING, PAGES * PAGE)) as disk:
            for first in range(0, PAGES, BATCH):
                for page in range(first, first + BATCH):
                    disk.send(WRITE, page * SPACING, PAGE, b"\1" * PAGE)
                self.assertFalse(any([disk.next_reply()[1] for _ in range(BATCH)]))
        wait_until(lambda: not cluster.vm("large")["in_use"], "the host to notice that its client has left")
        cluster.node("host/0").configure(nvm_write_us=300_000)
        cluster.crash("host/0")
        self.assertEqual(cluster.vm("large")["used_bytes"], PAGES * PAGE)

        removal = self.enterContext(subprocess.Popen([TIERSWAP, "vm", "rm", "large", "--cluster", cluster.dir], stderr=subprocess.DEVNULL))
        self.addCleanup(removal.kill)
        wait_until(lambda: sum(vm["used_bytes"] for vm in cluster.served_vms()) < PAGES * PAGE, "the removal to begin")
        added = cluster.command("vm", "add", "next", "--host=0", "--size=1MiB", "--quota=1MiB", check=False)
        self.assertEqual(added.returncode, 0, f"vm add fails: {added.stderr}")


if __name__ == "__main__":
    unittest.main()
