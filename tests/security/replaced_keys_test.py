"""What a host has signed still counts once its key is revoked, and every certificate renewed, the authority's too."""

import signal

from tests.harness.processes import RECOVERY_S, wait_until
from tests.recovery.host_start_test import HOST, LOST, HostStart

POOL = ("pool/0", "pool/1", "pool/2")


class ReplacedKeys(HostStart):
    def replace_keys_while_the_host_is_off(self):
        """All that the pool and etcd then know of the host was signed with a revoked key."""
        self.cluster.kill(HOST)
        self.cluster.forget_uptime(HOST)
        self.cluster.command("keys", "renew")
        for name in HOST, "pool/1":
            key = next(self.cluster.config(name).parent.glob("*.key"))
            former = key.read_text()
            self.cluster.command("keys", "revoke", name, "--force", check=False)  # The host confirms none.
            self.assertNotEqual(key.read_text(), former)

    def test_pool_pages_return_through_a_pool_node_that_has_lost_its_disk_since(self):
        self.start(4096, pool_nodes=3, host_nvm="8MiB", pool_node_nvm="64MiB")
        self.write_all(2)
        in_pool = self.settle()
        self.replace_keys_while_the_host_is_off()
        self.cluster.wipe(HOST)
        self.lose_disk("pool/0")
        self.cluster.restart("pool/0")

        def is_whole():
            status = self.cluster.status()
            return not any(it["node"] in POOL for it in status["problems"]) and status["pool"]["single_copy_bytes"] == 0

        wait_until(is_whole, self.cluster.logs, RECOVERY_S)
        self.cluster.restart(HOST)
        versions = self.versions()
        self.assertLessEqual(set(versions), {2, LOST})
        self.assertGreaterEqual(versions.count(2), in_pool)

    def test_the_pool_exposes_an_old_disk_of_which_etcd_knows_nothing(self):
        self.start(64, pool_nodes=3, host_nvm="16MiB", pool_node_nvm="64MiB")
        self.cluster.kill("etcd/0")
        old = self.cluster.snapshot(HOST)
        self.write_all(2)
        self.cluster.signal(HOST, signal.SIGSTOP)
        self.cluster.restart("etcd/0")
        wait_until(lambda: self.cluster.command("keys", "renew", "scheduler", check=False).returncode == 0, "etcd", RECOVERY_S)
        self.replace_keys_while_the_host_is_off()
        self.cluster.roll_back(HOST, old)
        self.cluster.restart(HOST)
        self.assertEqual(set(self.versions()), {LOST})
