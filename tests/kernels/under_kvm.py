"""A real Linux guest with paged RAM, under the KVM of the kernel that runs this. It needs a processor that can nest guests."""

import os
import unittest

from tests.harness.cluster import Cluster
from tests.harness.debugger import CALL_BYTES, Debugger
from tests.harness.linux_guest import KERNEL_OPTIONS, KVM, LinuxGuest
from tests.harness.memory_guest import can_have_huge_pages, mapped_huge
from tests.harness.processes import TIERSWAP, wait_until
from tests.hypervisors.streaming_test import finish_migration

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

    def test_huge_pages_come_and_go_or_vm_show_says_why_not(self) -> None:
        with self.guest(self.paged) as guest:
            guest.expect("is up")
            self.cluster.command("vm", "set", "vm0", f"--resident={RAM_MIB}MiB")
            guest.type("churn 80")
            guest.expect("all right")
            if not can_have_huge_pages():
                self.assertIn("huge pages none: they are safe only on Linux 6.6", self.cluster.command("vm", "show", "vm0").stdout)
                self.assertEqual(mapped_huge(guest.pid()), 0)
                return
            wait_until(lambda: mapped_huge(guest.pid()) >= 64 << 20, "huge pages")
            guest.type("round")
            guest.expect("under way")
            self.cluster.command("vm", "set", "vm0", "--resident=60MiB", "--no-wait")
            self.cluster.crash("host/0")
            guest.expect("all right")
            wait_until(lambda: 0 < self.cluster.vm("vm0")["resident_bytes"] <= 60 << 20, "the guest to shrink")

    def test_a_debuggers_stores_outlast_evictions(self) -> None:
        """It writes to a part of the RAM that the guest's kernel leaves alone."""
        offset, size = 100 << 20, 4 * CALL_BYTES
        options = ["-append", f"{KERNEL_OPTIONS} memmap={size}${offset}"]
        with LinuxGuest(self.cluster.scratch, RAM_MIB, options, self.paged, accelerator=KVM) as guest:
            guest.expect("is up")
            debugger = Debugger(guest.pid())
            debugger.write(offset, os.urandom(CALL_BYTES))
            with debugger.writing_zeros(offset, CALL_BYTES):
                for order in "churn 80", "round":
                    guest.type(order)
                    guest.expect("all right")
            self.assertEqual(debugger.count_wrong_pages(offset, bytes(CALL_BYTES)), 0)
            guest.type("round")
            guest.expect("under way")
            for _ in range(5):
                debugger.write(offset, contents := os.urandom(size))
                self.assertEqual(debugger.count_wrong_pages(offset, contents), 0)
            guest.expect("all right")

    def test_it_fills_untouched_memory_while_it_migrates(self) -> None:
        """Its migration has left that memory out, so only KVM's log of stores brings it to the target."""
        self.cluster.command("vm", "set", "vm0", "--quota=66MiB")
        self.cluster.add_vm("vm1", size=f"{RAM_MIB}MiB", quota="66MiB")
        (folder := self.cluster.scratch / "target").mkdir()
        arriving = [word if word != "vm0" else "vm1" for word in self.paged]
        uri = f"unix:{self.cluster.scratch}/stream"
        with self.guest(self.paged) as source, LinuxGuest(folder, RAM_MIB, ["-incoming", uri], arriving, accelerator=KVM) as target:
            source.expect("is up")
            target.monitor("query-status")
            source.monitor("migrate-set-capabilities", capabilities=[{"capability": "return-path", "state": True}])
            source.monitor("migrate-set-parameters", **{"max-bandwidth": 1 << 12})
            source.monitor("migrate", uri=uri)
            source.type("churn 80")
            source.expect("all right")
            self.assertEqual(source.monitor("query-migrate")["status"], "active")
            source.monitor("migrate-set-parameters", **{"max-bandwidth": 1 << 34, "downtime-limit": 100_000})
            finish_migration(source)
            target.type("round")
            target.expect("all right")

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
