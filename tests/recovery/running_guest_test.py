"""A Linux guest with paged RAM runs on through a kill, an old disk and a slow drive, and checks every word."""

import os
import signal
import unittest

from tests.harness.cluster import Cluster
from tests.harness.linux_guest import LinuxGuest
from tests.harness.processes import TIERSWAP, wait_until

HOST = "host/0"
MIB = 1 << 20


class RunningGuest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(sharing="none", etcd_nodes=1, host_nvm="32MiB", pool_node_nvm="256MiB"))
        self.cluster.add_vm("vm0", size="256MiB")
        launcher = [TIERSWAP, "run", "vm0", "--cluster", self.cluster.dir, "--resident", "160MiB", "--"]
        self.guest = self.enterContext(LinuxGuest(self.cluster.scratch, 256, [], launcher))
        self.guest.expect("is up")
        self.guest.type("churn 180")
        self.guest.expect("all right")

    def begin_round(self) -> None:
        self.guest.type("round")
        self.guest.expect("under way")

    def return_on_an_old_and_slow_disk(self) -> None:
        """QEMU is stopped meanwhile, since a page that it saved after the copy would be lost."""
        cluster, qemu = self.cluster, self.guest.pid()
        os.kill(qemu, signal.SIGSTOP)
        try:
            cluster.kill(HOST)
            cluster.restart(HOST)
            cluster.wait_cut_off()
            old, before = cluster.snapshot(HOST), cluster.vm("vm0")
            self.assertGreater(min(before["local_bytes"], before["pool_bytes"]), 0, before)
            cluster.add_vm("later", size=MIB)
            cluster.kill(HOST)
            cluster.roll_back(HOST, old)
            cluster.node(HOST).configure(nvm_read_us=1000, nvm_write_us=5000)
            cluster.restart(HOST)
            wait_until(lambda: "recovering what the pool holds" in cluster.node(HOST).log.read_text(), cluster.logs)
        finally:
            os.kill(qemu, signal.SIGCONT)

    def test_every_page_is_right(self) -> None:
        self.begin_round()
        self.cluster.kill(HOST)
        self.cluster.restart(HOST)
        self.guest.expect("all right")
        self.begin_round()
        self.return_on_an_old_and_slow_disk()
        self.guest.expect("all right")
        self.begin_round()
        self.guest.expect("all right")


if __name__ == "__main__":
    unittest.main()
