"""With two pool nodes in reach, etcd records each overwrite of a pool page. Here it is slow, or a member is silent."""

import signal
import unittest

from tests.harness.bare_guests import in_background
from tests.harness.known_bugs import known_bug
from tests.harness.system_calls import tampering
from tests.limits.swap_load import SwapLoadTest, fill, overwrite


class SlowEtcd(SwapLoadTest):
    @known_bug("H8", "a write was refused: No space left", is_race=True)
    def test_its_slow_drive_refuses_no_write(self) -> None:
        self.start_cluster(pool_nodes=2)
        disks = [self.add_disk(f"web{number}", 8) for number in range(8)]
        for disk in disks:
            fill(disk)
        with tampering([self.cluster.node("etcd/0").pid], "fsync,fdatasync", "delay_enter=1600ms"):
            for writer in [in_background(lambda disk=disk: overwrite(disk, 60)) for disk in disks]:
                writer.result()

    @known_bug("H8", "a silent machine has held up a write", is_race=True)
    def test_a_silent_machine_with_a_member_and_a_pool_node_holds_up_no_write(self) -> None:
        """The promise is a second. Twice that is allowed here."""
        self.start_cluster(etcd_nodes=3)
        disk = self.add_disk("web", 64)
        fill(disk)
        for machine in range(3):
            self.wait_for_two_copies()
            overwrite(disk, 3)
            nodes = f"pool/{machine}", f"etcd/{machine}"
            try:
                for node in nodes:
                    self.cluster.signal(node, signal.SIGSTOP)
                self.assertLess(overwrite(disk, 6), 2, "a silent machine has held up a write")
            finally:
                for node in nodes:
                    self.cluster.signal(node, signal.SIGCONT)


if __name__ == "__main__":
    unittest.main()
