"""What a host writes for one VM's reads is not taken from its neighbours' write budget."""

import os
import time
import unittest

from tests.harness.bare_guests import MIB, in_background
from tests.harness.cluster import Cluster
from tests.harness.nbd_client import NbdClient
from tests.harness.processes import wait_until

SIZE, TURN, STEP = 96 * MIB, 16 * MIB, 64 << 10


def warm_up(disk: NbdClient, first: int) -> None:
    for offset in range(first, first + TURN, STEP):
        next_step = time.monotonic() + STEP / (4 * MIB)  # Promotions are limited to that rate.
        for _ in range(4):
            disk.read(offset, STEP)
        time.sleep(max(0, next_step - time.monotonic()))


class ReaderBudget(unittest.TestCase):
    def test_a_reader_does_not_spend_its_neighbours_share(self) -> None:
        cluster = self.enterContext(Cluster(etcd_nodes=1, host_dram=0, pool_node_nvm="256MiB"))
        readers, neighbours = cluster.add_vm("reader", size=SIZE), cluster.add_vm("neighbour")
        with NbdClient(readers) as disk:
            for offset in range(0, SIZE, MIB):
                self.assertEqual(disk.write(offset, os.urandom(MIB)), 0)
        cluster.node("host/0").configure(write_budget="1GiB")  # The host may run an hour ahead, which is 43 MiB.
        cluster.crash("host/0")
        reader, neighbour = self.enterContext(NbdClient(readers)), self.enterContext(NbdClient(neighbours))
        for first in 3 * [*range(0, SIZE, TURN)]:  # The neighbour writes 9 MiB in all, which is under half of its share.
            writing = in_background(lambda: neighbour.write(0, os.urandom(MIB // 2)))
            wait_until(lambda: writing.done() or cluster.vm("neighbour")["throttled_by"] == "write_budget", "the neighbour's write")
            self.assertTrue(writing.done(), "the neighbour is slowed for the reader")
            self.assertEqual(writing.result(), 0)
            warm_up(reader, first)


if __name__ == "__main__":
    unittest.main()
