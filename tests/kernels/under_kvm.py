"""A real Linux guest with paged RAM, under the KVM of the kernel that runs this. It needs a processor that can nest guests."""

import unittest

from tests.harness.cluster import Cluster
from tests.harness.linux_guest import KVM, LinuxGuest
from tests.harness.processes import TIERSWAP

RAM_MIB = 160


class UnderKvm(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(Cluster(sharing="none", etcd_nodes=1, pool_nodes=0, host_nvm="256MiB"))
        self.cluster.add_vm("vm0", size=f"{RAM_MIB}MiB", quota="128MiB")
        self.paged = [TIERSWAP, "run", "vm0", "--cluster", self.cluster.dir, "--resident", "96MiB", "--"]

    def guest(self, launcher):
        return LinuxGuest(self.cluster.scratch, RAM_MIB, [], launcher, accelerator=KVM)

    def can_nest(self, launcher):
        with self.guest(launcher) as guest:
            guest.expect("is up")
            guest.type("grep -m1 flags /proc/cpuinfo")
            return bool({"svm", "vmx"} & set(guest.expect(" fpu ").split()))

    def test_only_an_unpaged_guest_is_offered_nesting(self):
        self.assertTrue(self.can_nest([]))
        self.assertFalse(self.can_nest(self.paged))

    def test_every_word_is_right_while_the_daemon_is_killed(self):
        with self.guest(self.paged) as guest:
            guest.expect("is up")
            guest.type("churn 80")
            guest.expect("all right")
            for _ in range(3):
                guest.type("round")
                guest.expect("under way")
                self.cluster.crash("host/0")
                guest.expect("all right")
            self.assertGreater(self.cluster.vm("vm0")["used_bytes"], 0)
