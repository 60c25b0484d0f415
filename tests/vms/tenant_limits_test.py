"""A VM's swap rate and a host's write budget, as an operator sets and sees them. The simulator checks the pacing itself."""

import os
import subprocess
import time
import unittest

from tests.harness.cluster import Cluster
from tests.harness.nbd_client import NbdClient
from tests.harness.processes import wait_until

MIB = 1 << 20


class TenantLimits(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(etcd_nodes=1))
        self.uri = self.cluster.add_vm("tenant")

    def test_a_swap_rate_paces_a_disk_and_outlasts_the_hosts_disk(self) -> None:
        self.cluster.command("vm", "set", "tenant", "--swap-rate", "1MiB/s")
        self.cluster.command("vm", "set", "tenant", "--quota", "8MiB")
        self.cluster.crash("host/0", self.cluster.wipe)
        contents, began = os.urandom(5 * MIB), time.monotonic()
        with NbdClient(self.uri) as disk:
            self.assertEqual(disk.write(0, contents), 0)
            self.assertGreater(time.monotonic() - began, 3)
            self.assertEqual(self.cluster.vm("tenant")["throttled_by"], "swap_rate")
            self.assertEqual(disk.read(0, len(contents)), contents)
        self.cluster.command("vm", "set", "tenant", "--swap-rate", "0")
        self.assertEqual(self.cluster.vm("tenant")["swap_rate_bytes"], 0)

    def test_a_refused_change_changes_nothing(self) -> None:
        for words, complaint in [
            (["--swap-rate", "4KiB", "--quota", "8MiB"], "swap rate must be"),
            (["--swap-rate", "2MiB", "--quota", "1TiB"], "cannot reserve"),
            (["--swap-rate", "fast"], "fast"),
        ]:
            self.assertIn(complaint, self.cluster.command("vm", "set", "tenant", *words, check=False).stderr)
            vm = self.cluster.vm("tenant")
            self.assertEqual((vm["swap_rate_bytes"], vm["quota_bytes"]), (0, 16 * MIB))

    def test_status_names_the_vm_that_the_write_budget_slows(self) -> None:
        self.cluster.add_vm("idle")
        self.cluster.crash("host/0", lambda name: self.cluster.node(name).configure(write_budget="1GiB"))
        with NbdClient(self.uri) as disk:
            for _ in range(8):
                self.assertEqual(disk.write(0, os.urandom(MIB)), 0)
            self.assertEqual(self.cluster.vm("tenant")["throttled_by"], "")
        fio = ["fio", "--name=flood", "--thread", "--ioengine=nbd", f"--uri={self.uri}", "--rw=write", "--bs=64k", "--size=16M", "--loops=9"]
        flood = self.enterContext(subprocess.Popen([*fio, "--refill_buffers"], stdout=subprocess.DEVNULL))
        self.addCleanup(flood.kill)
        spent = wait_until(lambda: [it for it in self.cluster.status()["problems"] if it["code"] == "WRITE_BUDGET_SPENT"], self.cluster.logs)
        self.assertRegex(spent[0]["detail"], "^slows tenant, to")
        self.assertFalse(spent[0]["critical"])

    def test_a_restart_does_not_refill_the_write_budget(self) -> None:
        """Of 1 GiB a day, 32 MiB can be spent at once."""
        self.cluster.crash("host/0", lambda name: self.cluster.node(name).configure(write_budget="1GiB"))
        with NbdClient(self.uri) as disk:
            for _ in range(24):
                self.assertEqual(disk.write(0, os.urandom(MIB)), 0)
        self.cluster.crash("host/0")
        contents = self.cluster.scratch / "contents"
        contents.write_bytes(os.urandom(16 * MIB))
        copy = self.enterContext(subprocess.Popen(["nbdcopy", contents, self.uri]))
        self.addCleanup(copy.kill)
        wait_until(lambda: self.cluster.vm("tenant")["throttled_by"] == "write_budget", "the budget to be spent")
        self.assertIn("write budget", self.cluster.command("vm", "show", "tenant").stdout)


if __name__ == "__main__":
    unittest.main()
