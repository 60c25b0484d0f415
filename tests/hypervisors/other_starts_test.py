"""Neither a domain's earlier starts nor those of its neighbours cost it its limits or its start."""

import signal
import time
import unittest

from tests.harness.bare_guests import MIB, RESUMING, UUID, BareGuestTest, finishes
from tests.harness.processes import wait_until


class QueuedStarts(BareGuestTest):
    def test_a_start_with_a_swap_rate_passes_those_that_wait_for_etcd(self) -> None:
        self.start_cluster()
        names = "web", "shop", "mail"
        for name in names:
            self.cluster.add_vm(name, size="8MiB")
        others = {name: self.boot(name, "-m", 8) for name in "abcdefghijkl"}
        self.cluster.signal("etcd/0", signal.SIGSTOP)
        for name, other in others.items():  # Unlike a new guest, one that restarts never gives up.
            other.quit()
            self.launch(name, "-m", 8)
        domains = []
        for name in names:
            time.sleep(2)  # Only a start that comes at a lucky moment would get a turn in the queue.
            domains.append(self.launch(name, "-m", 8, SWAP_RATE="20MiB"))
        have_started = finishes(lambda: [domain.monitor("query-status") for domain in domains], within_s=60)
        self.cluster.signal("etcd/0", signal.SIGCONT)
        self.assertTrue(have_started, "a start waits for etcd")
        self.cluster.wait_healthy()
        self.assertEqual({self.limits(name)["swap_rate_bytes"] for name in names}, {20 * MIB})


class FormerHost(BareGuestTest):
    def setUp(self) -> None:
        self.start_cluster(hosts=2)
        self.boot("web", *UUID, host=1).quit()
        wait_until(lambda: not self.cluster.served_vms(), "its VM to be removed")

    def boot_with_new_limits(self, name: str) -> dict[str, float]:
        self.boot(name, *UUID)
        self.cluster.command("vm", "set", f"{name}@0", "--resident", "56MiB", "--min", "48MiB", "--weight", 4)
        return self.limits(f"{name}@0")

    def limits_after_migration(self) -> dict[str, float]:
        self.boot("web", *UUID, *RESUMING, host=1)
        return self.limits("web@1")

    def test_an_unpaged_domain_brings_its_limits(self) -> None:
        before = self.boot_with_new_limits("web")
        self.cluster.command("vm", "unpage", "web@0")
        wait_until(lambda: not self.cluster.served_vms(), "its VM to be removed")
        self.assertEqual(self.limits_after_migration(), before)

    def test_a_renamed_domain_brings_its_limits(self) -> None:
        before = self.boot_with_new_limits("shop")
        self.assertEqual(self.limits_after_migration(), before)


class RefusedBoot(BareGuestTest):
    variables = {"RESIDENT": "48MiB", "MIN": "48MiB"}

    def setUp(self) -> None:
        self.start_cluster()
        domain = self.boot("web", *UUID, host=0, **self.variables)
        self.at_boot = self.limits("web@0")
        self.cluster.command("vm", "set", "web@0", "--resident", "16MiB", "--min", "16MiB", "--quota", "64MiB")
        self.saved = self.limits("web@0")
        self.cap_memory(32)
        domain.quit()
        for _ in range(2):
            self.assertIn("needs at least", self.launch("web", *UUID, host=0, **self.variables).failure())

    def limits_after_restore(self) -> dict[str, float]:
        self.boot("web", *UUID, *RESUMING, host=0, **self.variables)
        return self.limits("web@0")

    def test_it_leaves_the_saved_limits_even_to_the_next_daemon(self) -> None:
        self.restart_host()
        self.assertEqual(self.limits_after_restore(), self.saved)

    def test_a_later_boot_that_is_admitted_replaces_them(self) -> None:
        self.cap_memory(128)
        self.boot("web", *UUID, host=0, **self.variables).quit()
        self.assertEqual(self.limits_after_restore(), self.at_boot)


if __name__ == "__main__":
    unittest.main()
