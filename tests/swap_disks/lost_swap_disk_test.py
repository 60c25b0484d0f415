"""After its host has lost its disk, a real Linux guest with a swap disk is brought back as the runbook says."""

import shlex
import unittest

from tests.harness.cluster import Cluster
from tests.harness.linux_guest import LinuxGuest
from tests.harness.processes import wait_until
from tests.harness.runbook import commands_in, paste


class LostSwapDiskTest(unittest.TestCase):
    def boot(self):
        return LinuxGuest(self.cluster.scratch, 128, shlex.split(self.cluster.command("vm", "show", "vm0", "--qemu").stdout))

    def test_the_remedy_lets_the_guest_boot_and_swap_again(self):
        self.cluster = self.enterContext(Cluster(sharing="none", etcd_nodes=1))
        self.cluster.add_vm("vm0", size="5GiB", quota="16MiB")
        self.cluster.crash("host/0", self.cluster.wipe)
        with self.boot() as guest:
            wait_until(lambda: guest.monitor("query-status")["status"] == "io-error", "QEMU to pause the guest")
        lost = wait_until(lambda: [problem for problem in self.cluster.status()["problems"] if problem["code"] == "PAGES_LOST"], "PAGES_LOST")
        self.assertIn("free every page", str(lost))

        self.assertEqual(paste(commands_in("PAGES_LOST").replace("NAME", "vm0"), self.cluster).returncode, 0)
        with self.boot() as guest:
            guest.expect("is up")
            guest.shell("mkswap /dev/vda && swapon -d /dev/vda")


if __name__ == "__main__":
    unittest.main()
