"""What admission counts: all the room that can be used, and only the pages that must be stored."""

import json
import os
import random
import time
import unittest

from tests.harness.cluster import Cluster
from tests.harness.memory_guest import PAGE, MemoryGuest
from tests.harness.processes import tierswap

MIB, GIB, TIB = 1 << 20, 1 << 30, 1 << 40


class Kestrel(unittest.TestCase):
    def test_400_hosts_fit_a_pool_that_is_90_percent_full(self):
        """One host and the whole pool, on sparse files. Each VM has the 6 GiB that 1.6x needs, and 3% to spare."""
        cluster = Cluster(pool_nodes=8, etcd_nodes=1, host_dram="16GiB", host_nvm="160GiB", pool_node_nvm="6TiB",
                          overbook=1)
        for folder, size in [("host0", 160 * GIB)] + [(f"pool{node}", 6 * TIB) for node in range(8)]:
            (cluster.dir / folder).mkdir(parents=True, mode=0o700)
            (cluster.dir / folder / "nvm0").touch(mode=0o600)
            os.truncate(cluster.dir / folder / "nvm0", size)
            (cluster.dir / folder / "nvm0.blank").touch()
        self.enterContext(cluster)
        for number in range(30):
            cluster.add_vm(f"vm{number}", size="16GiB", quota="6328MiB")
        time.sleep(2)
        pool = cluster.status()["pool"]
        self.assertLess(400 * pool["granted_bytes"], 0.9 * pool["capacity_bytes"])
        planned = json.loads(tierswap("plan", "--json", "--quota", "6328MiB").stdout)["pool"]["reserved_bytes"]
        self.assertAlmostEqual(400 * pool["granted_bytes"] / planned, 1, delta=0.01)


class ResidentCopies(unittest.TestCase):
    def test_a_quota_that_the_guest_fits_is_taken_however_many_copies_are_stored(self):
        pages, resident = 256 * MIB // PAGE, 160 * MIB // PAGE
        cluster = self.enterContext(Cluster(etcd_nodes=1, host_nvm="512MiB"))
        cluster.add_vm("vm0", size="256MiB")
        guest = MemoryGuest(cluster.vm("vm0")["memory_socket"], pages, resident)
        self.addCleanup(guest.close)

        def contents(page):
            return (page + 1).to_bytes(8, "little") * (PAGE // 8)

        for page in range(pages):
            guest.write(page, contents(page))
        for page in random.Random(1).choices(range(pages), k=200_000):
            guest.read(page)
        self.assertGreater(cluster.vm("vm0")["used_bytes"], 128 * MIB)

        cluster.command("vm", "set", "vm0", "--quota", "128MiB")
        self.assertLessEqual(cluster.vm("vm0")["used_bytes"], 128 * MIB)
        self.assertEqual([page for page in range(pages) if guest.read(page) != contents(page)], [])
        self.assertLessEqual(cluster.vm("vm0")["used_bytes"], 128 * MIB)


if __name__ == "__main__":
    unittest.main()
