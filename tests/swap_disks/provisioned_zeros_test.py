"""NBD demands that a range which was zeroed with NO_HOLE has room for later writes."""

import os
import re
import unittest

from tests.harness.cluster import Cluster
from tests.harness.known_bugs import known_bug
from tests.harness.nbd_client import WRITE_ZEROES, NbdClient
from tests.harness.processes import wait_until

MIB = 1 << 20
NO_HOLE = 2


class ProvisionedZeros(unittest.TestCase):
    @known_bug("N2482", "the range has no room")
    def test_they_are_refused_or_leave_room_for_a_write(self) -> None:
        cluster = self.enterContext(Cluster(hosts=1, pool_nodes=2, etcd_nodes=1))
        disk = self.enterContext(NbdClient(cluster.add_vm("thin", size="2MiB", quota="1MiB")))
        if disk.ask(WRITE_ZEROES, 0, 2 * MIB, flags=NO_HOLE) == 0:
            self.assertEqual(disk.write(0, os.urandom(2 * MIB)), 0, "the range has no room")

    def test_the_log_warns_once_and_only_of_a_thin_disk(self) -> None:
        cluster = self.enterContext(Cluster(hosts=1, pool_nodes=2, etcd_nodes=1))
        for name, quota, flags in ("whole", "2MiB", NO_HOLE), ("plain", "1MiB", 0), ("thin", "1MiB", NO_HOLE), ("last", "1MiB", NO_HOLE):
            uri = cluster.add_vm(name, size="2MiB", quota=quota)
            for _ in range(2):
                with NbdClient(uri) as disk:
                    self.assertEqual(disk.ask(WRITE_ZEROES, 0, MIB, flags=flags), 0)
        log = cluster.node("host/0").log
        wait_until(lambda: "VM last asks" in log.read_text(), "the last warning")
        self.assertEqual(re.findall(r"VM (\w+) asks .*NO_HOLE", log.read_text()), ["thin", "last"])


if __name__ == "__main__":
    unittest.main()
