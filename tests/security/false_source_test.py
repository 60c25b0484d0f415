"""A stranger who knows a guest's UUID cannot give it limits as it migrates."""

import signal
import unittest

from tests.harness.bare_guests import MIB, RESUMING, UUID, BareGuestTest
from tests.harness.known_bugs import known_bug
from tests.harness.processes import wait_until

STRANGERS = {"RESIDENT": "4MiB", "MAX": "4MiB", "WEIGHT": "0.5"}


class FalseSource(BareGuestTest):
    def assert_has_its_own_limits(self, vm: str) -> None:
        limits = self.limits(vm)
        self.assertEqual((limits["resident_limit_bytes"], limits["weight"]), (40 * MIB, 1))

    def test_on_a_host_that_answers_first(self) -> None:
        """The true source's daemon stands still until the stranger's has answered."""
        self.start_cluster(hosts=3, pool_nodes=0, host_nvm="128MiB")
        self.boot("web", *UUID, RESIDENT="40MiB")
        self.boot("web", *UUID, host=2, **STRANGERS)
        record = self.cluster.dir / "run/host2/guest-web"
        unasked = record.read_bytes()
        self.cluster.signal("host/0", signal.SIGSTOP)
        target = self.launch("web", *UUID, *RESUMING, host=1, RESIDENT="40MiB")
        wait_until(lambda: record.read_bytes() != unasked, "the stranger's host to note that it was asked")
        self.cluster.signal("host/0", signal.SIGCONT)
        self.assertEqual(target.failure(), "")
        self.assert_has_its_own_limits("web@1")

    def test_beside_a_guest_that_changes_its_name(self) -> None:
        self.start_cluster(hosts=2, pool_nodes=0, host_nvm="256MiB")
        self.boot("web", *UUID, RESIDENT="40MiB")
        self.boot("another", *UUID, host=0, **STRANGERS)
        self.boot("renamed", *UUID, *RESUMING, host=1, RESIDENT="40MiB")
        self.assert_has_its_own_limits("renamed@1")

    @known_bug("N3609", r", 0\.5\) != ")
    def test_if_the_true_source_has_no_vm(self) -> None:
        self.start_cluster(hosts=3, pool_nodes=0, host_nvm="128MiB")
        self.boot("web", *UUID, RESIDENT="40MiB")
        self.cluster.command("vm", "unpage", "web@0")
        wait_until(lambda: not self.cluster.served_vms(), "its VM to be removed")
        self.boot("web", *UUID, host=2, **STRANGERS)
        self.boot("web", *UUID, *RESUMING, host=1, RESIDENT="40MiB")
        self.assert_has_its_own_limits("web@1")


if __name__ == "__main__":
    unittest.main()
