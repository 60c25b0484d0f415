"""Changing a running VM's quota. real_vm_test.py changes a resident limit."""

import re
import unittest

from tests.harness.cluster import Cluster
from tests.harness.processes import run, wait_until

MIB = 1 << 20


class QuotaTest(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(Cluster(etcd_nodes=1))
        self.uri = self.cluster.add_vm("vm0", size="256MiB", quota="2MiB")

    def can_write(self, mib):
        done = run("qemu-io", "-f", "raw", "-c", f"write -P 7 0 {mib}M", self.uri, check=False)
        self.assertTrue(done.returncode == 0 or "No space left" in done.stdout + done.stderr, done)
        return done.returncode == 0

    def set(self, *options):
        """Returns the refusal, if any."""
        done = self.cluster.command("vm", "set", "vm0", *options, check=False)
        self.assertEqual(done.returncode != 0, done.stderr != "")
        return done.stderr

    def restart_host_with(self, config):
        self.cluster.kill("host/0")
        self.cluster.config("host/0").write_text(config)
        self.cluster.restart("host/0")
        wait_until(lambda: self.cluster.command("vm", "show", "vm0", check=False).returncode == 0, "the host to serve")

    def granted(self):
        return self.cluster.status()["pool"]["granted_bytes"]

    def test_a_new_quota_binds_and_outlasts_the_hosts_disk(self):
        self.assertFalse(self.can_write(3))
        self.assertEqual(self.set("--quota", "8MiB"), "")
        self.assertTrue(self.can_write(3))
        self.assertEqual(self.set("--quota", "4MiB"), "")
        for lose_disk in False, True:
            self.assertFalse(self.can_write(5))
            self.cluster.kill("host/0")
            if lose_disk:
                self.cluster.wipe("host/0")
            self.cluster.restart("host/0")
            self.cluster.wait_healthy()
            self.assertEqual(self.cluster.vm("vm0")["quota_bytes"], 4 * MIB)

    def test_the_pool_backs_a_quota_only_while_it_stands(self):
        self.assertEqual(self.set("--quota", "128MiB"), "")
        self.assertGreater(self.granted(), 200 * MIB)
        self.assertIn("cannot reserve", self.set("--quota", "256MiB"))
        self.assertEqual(self.cluster.vm("vm0")["quota_bytes"], 128 * MIB)
        self.assertEqual(self.set("--quota", "2MiB"), "")
        wait_until(lambda: self.granted() < 64 * MIB, "the grants to go back")

    def test_an_unanswered_change_says_so_and_a_repeat_settles_it(self):
        usual = self.cluster.config("host/0").read_text()
        self.restart_host_with(re.sub(r"(?ms)^etcd = \[.*?\]", 'etcd = ["127.0.0.1:1"]', usual))
        self.assertIn("repeat `vm set`", self.set("--quota", "4MiB"))
        self.restart_host_with(usual)
        self.assertEqual(self.set("--quota", "2MiB"), "")
        self.assertFalse(self.can_write(3))

    def test_what_cannot_hold_is_refused(self):
        self.assertTrue(self.can_write(2))
        self.assertIn("has 2.0 MiB swapped out", self.set("--quota", "1MiB"))
        self.assertIn("no paged guest", self.set("--quota", "8MiB", "--resident", "1MiB"))
        self.assertIn("above zero", self.set("--quota", "0"))
        self.assertIn("say what to change", self.set())
        self.assertEqual(self.cluster.vm("vm0")["quota_bytes"], 2 * MIB)


class OverbookingTest(unittest.TestCase):
    def test_the_index_is_not_overbooked(self):
        cluster = self.enterContext(Cluster(etcd_nodes=1, host_nvm="8MiB", overbook=1000))
        uri = cluster.add_vm("vm0", size="1GiB", quota="200MiB")
        self.assertIn("cannot index", cluster.command("vm", "set", "vm0", "--quota", "400MiB", check=False).stderr)
        run("qemu-io", "-f", "raw", *["-c", "write -P 7 0 200M"] * 2, "-c", "read -P 7 0 200M", uri)


if __name__ == "__main__":
    unittest.main()
