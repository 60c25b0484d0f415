"""A guest runs with the limits that it was given, and with no others, or is refused."""

import unittest

from tests.harness.bare_guests import BRIEF_S, MIB, RESUMING, UUID, BareGuestTest, Domain, dimm, finishes
from tests.harness.idle_qemu import QEMU
from tests.harness.processes import wait_until

VARIABLES = {"RESIDENT": "48MiB", "MIN": "48MiB", "MAX": "56MiB", "WEIGHT": "5"}
NAMED = {"resident_limit_bytes": 48 * MIB, "resident_min_bytes": 48 * MIB, "resident_max_bytes": 56 * MIB, "weight": 5.0}
ETCD_WAIT_S = 60  # docs/libvirt.md lets a start wait this long for etcd.


class LimitsTest(BareGuestTest):
    hosts = 1

    def setUp(self) -> None:
        self.start_cluster(hosts=self.hosts)

    def expect_limits(self, vm: str, limits: dict[str, float]) -> None:
        wait_until(lambda: limits.items() <= self.limits(vm).items(), lambda: f"the limits of {vm} to be {limits}, not {self.limits(vm)}", BRIEF_S)

    def end(self, domain: Domain, vm: str) -> None:
        domain.quit()
        wait_until(lambda: not any(each["in_use"] for each in self.cluster.served_vms() if each["name"] == vm), "the guest to have gone")


class LimitsAtAStart(LimitsTest):
    def setUp(self) -> None:
        super().setUp()
        self.cluster.add_vm("web", size="64MiB")

    def expect_limits_or_refusal(self, reason: str) -> None:
        if refusal := self.launch("web", host=0, **VARIABLES).failure():
            self.assertIn(reason, refusal)
        else:
            self.expect_limits("web", NAMED)

    def test_a_start_with_a_swap_rate_ends_without_etcd(self) -> None:
        self.cluster.kill("etcd/0")
        self.assertTrue(finishes(self.launch("web", SWAP_RATE="20MiB").failure, ETCD_WAIT_S + BRIEF_S), "it neither starts nor fails")
        self.cluster.restart("etcd/0")
        wait_until(lambda: self.limits("web")["swap_rate_bytes"] == 20 * MIB, "the rate to be set once etcd is back")

    def test_a_minimum_that_does_not_fit_is_not_dropped(self) -> None:
        self.cap_memory(72)
        self.boot("first", host=0, **VARIABLES)
        wait_until(lambda: NAMED.items() <= self.limits("first@0").items(), "the first guest's minimum")
        self.expect_limits_or_refusal("DRAM")

    def test_they_hold_without_etcd(self) -> None:
        self.cluster.kill("etcd/0")
        self.expect_limits_or_refusal("etcd")

    def test_a_swap_rate_of_zero_lifts_the_limit(self) -> None:
        self.end(self.boot("web", SWAP_RATE="1MiB"), "web")
        self.boot("web", SWAP_RATE="0")
        self.expect_limits("web", {"swap_rate_bytes": 0})

    def test_a_removed_vm_leaves_none_to_its_namesake(self) -> None:
        first = self.run_guest("web", 64, 48)
        self.assertEqual(first.failure(), "")
        fresh = self.limits("web")
        self.cluster.command("vm", "set", "web", "--swap-rate", "1MiB", "--resident", "16MiB", "--max", "20MiB", "--weight", 3)
        self.end(first, "web")
        self.cluster.command("vm", "rm", "web")
        self.cluster.add_vm("web", size="64MiB")
        self.assertEqual(self.run_guest("web", 64, 48, *RESUMING).failure(), "")
        self.expect_limits("web", fresh)


class LimitsThatFollow(LimitsTest):
    hosts = 2

    def test_through_a_migration_under_a_new_name(self) -> None:
        self.boot("web", *UUID)
        self.cluster.command("vm", "set", "web@0", "--resident", "56MiB", "--min", "48MiB", "--weight", 4, "--swap-rate", "300MiB")
        self.boot("renamed", *UUID, *RESUMING, host=1)
        self.expect_limits("renamed@1", self.limits("web@0"))

    def test_through_unpaging_and_a_restore(self) -> None:
        domain = self.boot("web", *UUID, RESIDENT="24MiB")
        before = self.limits("web@0")
        self.cluster.command("vm", "unpage", "web@0")
        self.end(domain, "web@0")
        self.boot("web", *UUID, *RESUMING, RESIDENT="24MiB")
        self.expect_limits("web@0", before)


class LimitsOfADimm(LimitsTest):
    def total_mib(self, limit: str) -> int:
        return round(sum(vm[limit] for vm in self.cluster.served_vms()) / MIB)

    def test_a_refused_one_keeps_no_quota(self) -> None:
        self.cap_memory(64)
        domain = self.boot("web")
        before = self.total_mib("quota_bytes")
        self.assertFalse(domain.plug_dimm(128))
        wait_until(lambda: self.total_mib("quota_bytes") == before, "the refused DIMM to give its quota back", BRIEF_S / 2)

    def test_they_are_in_proportion_to_the_ram_and_not_the_vm(self) -> None:
        self.cluster.add_vm("web", size="256MiB", quota="64MiB")
        domain = self.enterContext(Domain(self.cluster, [*self.launcher("web", 40), QEMU, "-m", "64,slots=2,maxmem=256M"]))
        self.assertTrue(domain.plug_dimm(32))
        self.assertEqual(self.total_mib("resident_limit_bytes"), 40 + 20, "the DIMM's entitlement is out of proportion")

    def test_they_last_through_a_restore(self) -> None:
        domain = self.boot("web", *UUID)
        self.assertTrue(domain.plug_dimm(64))
        self.cluster.command("vm", "set", "web.mem0@0", "--resident", "64MiB")
        before = self.total_mib("resident_limit_bytes")
        domain.quit()
        wait_until(lambda: not self.cluster.served_vms(), "its VMs to be removed")
        self.boot("web", *UUID, *RESUMING, *dimm(64))
        self.assertEqual(self.total_mib("resident_limit_bytes"), before, "the restore has changed the entitlement")


if __name__ == "__main__":
    unittest.main()
