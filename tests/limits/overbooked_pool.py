"""Two hosts overbook a pool. One has freed many pages, and stops before it has compacted their segments. All that is left fits."""

import time
import unittest

from tests.harness.known_bugs import known_bug
from tests.harness.nbd_client import PAGE, TRIM
from tests.harness.system_calls import tampering
from tests.limits.swap_load import SwapLoadTest, fill

FREES_ARE_REPORTED_S, OWNER_COUNTS_AS_STOPPED_S = 8, 15


class OverbookedPool(SwapLoadTest):
    def setUp(self) -> None:
        """40 and 44 MiB stay stored, and 94 are promised."""
        self.start_cluster(hosts=2, pool_node_nvm="64MiB", overbook=2)
        first, self.second = self.add_disk("first", 72), self.add_disk("second", 44, host=1)
        fill(first)
        for offset in range(0, first.size, 9 * PAGE):
            self.assertEqual(first.ask(TRIM, offset, 4 * PAGE), 0)
        time.sleep(FREES_ARE_REPORTED_S)

    @known_bug("H7", "a write was refused: No space left", is_race=True)
    def test_the_other_writes_just_after_its_death(self) -> None:
        self.cluster.kill("host/0")
        fill(self.second)

    @known_bug("H7", "a write was refused: No space left", is_race=True)
    def test_the_other_writes_while_its_drive_hangs(self) -> None:
        with tampering([self.cluster.node("host/0").pid], "pwrite64,pwritev,pwritev2,fsync,fdatasync", "delay_enter=100s"):
            time.sleep(OWNER_COUNTS_AS_STOPPED_S + 5)
            fill(self.second)


if __name__ == "__main__":
    unittest.main()
