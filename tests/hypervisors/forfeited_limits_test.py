"""Where a domain can still lose its room or its limits."""

import unittest

from tests.harness.bare_guests import MIB, RESUMING, UUID, dimm
from tests.harness.known_bugs import known_bug
from tests.harness.processes import wait_until
from tests.hypervisors.divided_ram_test import DimmTest


class ForfeitedLimits(DimmTest):
    @known_bug("N2006", "it cannot resume: .*cannot reserve a quota")
    def test_an_unpaged_domain_reverts_on_a_host_that_has_filled_up(self) -> None:
        self.start_cluster()
        domain = self.boot("web", *UUID)
        self.cluster.command("vm", "unpage", "web@0")
        wait_until(lambda: not self.cluster.served_vms(), "its VM to be removed")
        self.fill_host()
        domain.quit()
        failure = self.launch("web", *UUID, *RESUMING).failure()
        self.assertFalse(failure, f"it cannot resume: {' '.join(failure.split())}")

    @known_bug("N2003", "it runs without its weight")
    def test_a_migration_without_etcd_and_the_sources_daemon(self) -> None:
        self.start_cluster(hosts=2)
        self.boot("web", *UUID)
        self.cluster.command("vm", "set", "web@0", "--weight", 4)
        self.cluster.command("vm", "add", "web", "--host", 1, "--size", "64MiB", "--quota", "64MiB")
        self.cluster.kill("etcd/0", "host/0")
        if refusal := self.launch("web", *UUID, *RESUMING, host=1).failure():
            self.assertIn("does not answer", refusal)
        else:
            self.cluster.restart("etcd/0", "host/0")
            self.cluster.wait_healthy()
            self.assertEqual(self.limits("web")["weight"], 4, "it runs without its weight")

    @known_bug("N2242", "a refused boot has changed its swap rate")
    def test_a_refused_boot_leaves_an_operators_rate_alone(self) -> None:
        self.start_cluster()
        self.cluster.add_vm("web", size="64MiB")
        self.cluster.command("vm", "set", "web", "--swap-rate", "5MiB")
        self.cap_memory(32)
        self.assertIn("needs at least", self.launch("web", *UUID, RESIDENT="48MiB", MIN="48MiB", SWAP_RATE="20MiB").failure())
        self.assertEqual(self.limits("web")["swap_rate_bytes"], 5 * MIB, "a refused boot has changed its swap rate")

    def check_refused_boot_with_dimm(self, cap_mib: int) -> None:
        """The boot asks for 48 MiB for each of its two VMs."""
        variables = {"RESIDENT": "96MiB", "MIN": "96MiB"}
        self.start_cluster()
        self.cluster.add_vm("web", size="64MiB")
        domain = self.boot("web", *UUID, *dimm(64), host=0, **variables)
        for vm in "web", "web.mem0@0":
            self.cluster.command("vm", "set", vm, "--resident", "8MiB", "--min", "8MiB", "--quota", "64MiB")
        self.cap_memory(cap_mib)
        domain.quit()
        self.assertIn("needs at least", self.launch("web", *UUID, *dimm(64), host=0, **variables).failure())
        self.cap_memory(128)
        self.boot("web", *UUID, *RESUMING, *dimm(64), host=0, **variables)
        self.assertEqual(self.totals()["resident_limit_bytes"], 16, "it has lost its saved limits")

    def test_a_refused_boot_leaves_the_limits_of_a_dimm_alone(self) -> None:
        self.check_refused_boot_with_dimm(cap_mib=32)

    @known_bug("N2243", "it has lost its saved limits")
    def test_also_if_only_the_dimm_is_refused(self) -> None:
        self.check_refused_boot_with_dimm(cap_mib=64)


if __name__ == "__main__":
    unittest.main()
