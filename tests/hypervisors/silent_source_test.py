"""A migrating guest keeps its limits although etcd or its source's daemon is down as its target starts."""

import signal
import time
import unittest

from tests.harness.bare_guests import RESUMING, UUID, BareGuestTest


class SilentSource(BareGuestTest):
    def setUp(self) -> None:
        self.start_cluster(hosts=2)
        self.boot("web", *UUID)
        self.cluster.command("vm", "set", "web@0", "--resident", "56MiB", "--min", "48MiB", "--weight", 4, "--swap-rate", "300MiB")
        self.before = self.limits("web@0")

    def arrive_while_paused(self, node: str) -> None:
        self.cluster.signal(node, signal.SIGSTOP)
        target = self.launch("web", *UUID, *RESUMING, host=1)
        time.sleep(8)  # One search for the source lasts 5 s.
        self.cluster.signal(node, signal.SIGCONT)
        self.assertEqual(target.failure(), "")
        self.assertEqual(self.limits("web@1"), self.before)

    def test_the_target_waits_for_the_sources_daemon(self) -> None:
        self.arrive_while_paused("host/0")

    def test_the_target_asks_again_once_etcd_is_back(self) -> None:
        self.arrive_while_paused("etcd/0")

    def test_a_target_with_a_vm_of_its_own_needs_no_etcd(self) -> None:
        self.cluster.command("vm", "add", "web", "--host", 1, "--size", "64MiB", "--quota", "64MiB")
        self.cluster.wait_healthy()
        self.cluster.kill("etcd/0")
        self.boot("web", *UUID, *RESUMING, host=1)
        self.cluster.restart("etcd/0")
        self.cluster.wait_healthy()
        self.assertEqual(self.limits("web"), self.before)


if __name__ == "__main__":
    unittest.main()
