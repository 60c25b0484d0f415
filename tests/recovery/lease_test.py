"""Which clients of a swap disk a host serves while it reaches neither etcd nor the pool."""

import signal
import time
import unittest
from concurrent.futures import ThreadPoolExecutor, wait

from tests.harness.nbd_client import PAGE
from tests.harness.processes import RECOVERY_S, wait_until
from tests.recovery import host_start_test
from tests.recovery.host_start_test import HOST

LEASE_S = 30
POOL = ("pool/0", "pool/1", "pool/2")


class HostAlone(host_start_test.HostStart):
    def setUp(self) -> None:
        self.threads = self.enterContext(ThreadPoolExecutor(2))
        self.start(64, pool_nodes=3, host_nvm="16MiB", pool_node_nvm="16MiB")

    def expect_a_new_client_to_wait_for(self, *nodes: str) -> None:
        versions = self.threads.submit(self.versions)
        wait_until(lambda: "NO_LEASE" in self.cluster.command("status", check=False).stdout, "the status to say why", RECOVERY_S)
        self.assertFalse(wait([versions], timeout=1).done)
        for node in nodes:
            self.cluster.restart(node)
        self.assertEqual(set(versions.result()), {1})

    def test_open_and_new_connections_wait_once_the_lease_has_ended(self) -> None:
        with self.connect() as disk:
            self.assertEqual(disk.read(0, PAGE), host_start_test.contents(0, 1))
            self.cluster.kill("etcd/0", *POOL)
            self.cluster.signal(HOST, signal.SIGSTOP)
            time.sleep(LEASE_S)
            self.cluster.signal(HOST, signal.SIGCONT)
            read = self.threads.submit(disk.read, PAGE, PAGE)
            self.assertFalse(wait([read], timeout=3).done)
            self.expect_a_new_client_to_wait_for("etcd/0")
            self.assertEqual(read.result(), host_start_test.contents(1, 1))

    def test_after_a_restart_every_connection_is_new(self) -> None:
        self.cluster.kill("etcd/0", *POOL, HOST)
        self.cluster.restart(HOST)
        self.expect_a_new_client_to_wait_for(*POOL[:2])


if __name__ == "__main__":
    unittest.main()
