"""A guest that starts on a VM whose last guest has left pages in the pool."""

import contextlib
import random
import threading
import unittest

from tests.harness.cluster import Cluster
from tests.harness.known_bugs import known_bug
from tests.harness.memory_guest import PAGE, MemoryGuest
from tests.harness.processes import PATIENCE_S, wait_until

PAGES, RESIDENT = 4096, 256


def fill(guest: MemoryGuest, pages: int) -> None:
    for page in range(pages):
        guest.write(page, random.randbytes(PAGE))


class NextGuest(unittest.TestCase):
    @known_bug("N1591", "it waits for the pool")
    def test_it_swaps_out_locally_while_the_pool_is_away(self) -> None:
        cluster = self.enterContext(Cluster(hosts=1, pool_nodes=3, etcd_nodes=1, sharing="none", host_nvm="8MiB", host_dram="0"))
        cluster.add_vm("web", size=PAGES * PAGE)
        path = cluster.vm("web")["memory_socket"]
        with contextlib.closing(MemoryGuest(path, PAGES, RESIDENT)) as first:
            fill(first, 3 * PAGES // 4)
            wait_until(lambda: cluster.vm("web")["pool_bytes"] > 0, "pages in the pool")
            cluster.kill("pool/0", "pool/1")
        wait_until(lambda: not cluster.vm("web")["in_use"], "the first guest to have gone")
        second = self.enterContext(contextlib.closing(MemoryGuest(path, PAGES, RESIDENT, is_patient=True)))
        writer = threading.Thread(target=fill, args=[second, 2 * RESIDENT], daemon=True)
        writer.start()
        writer.join(20)
        has_waited = writer.is_alive()
        cluster.restart("pool/0", "pool/1")
        writer.join(PATIENCE_S)
        self.assertFalse(writer.is_alive(), "it stands still although the pool is back")
        self.assertFalse([page for page in range(2 * RESIDENT, PAGES) if any(second.read(page))], "it has pages of the first guest")
        self.assertFalse(has_waited, "it waits for the pool")


if __name__ == "__main__":
    unittest.main()
