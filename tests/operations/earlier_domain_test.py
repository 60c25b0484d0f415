"""A domain that an earlier release has started keeps its limits through the upgrade, and at its first restore or migration."""

import unittest
from pathlib import Path

from tests.harness.bare_guests import MIB, RESUMING, UUID, Domain, dimm
from tests.harness.known_bugs import known_bug
from tests.harness.processes import wait_until
from tests.hypervisors.divided_ram_test import DimmTest
from tests.operations.last_release_test import FIRST_RELEASE, SECOND_RELEASE, THIRD_RELEASE, UpgradeTest


class EarlierDomainTest(UpgradeTest, DimmTest):
    def boot_under_earlier_release(self) -> Domain:
        self.start(hosts=2, etcd_nodes=1, host_dram=0)
        return self.boot_earlier_qemu()

    def boot_earlier_qemu(self, *options: object, host: int = 0, **variables: str) -> Domain:
        """Up to 0.3.0, a migration's target can exit if QEMU handles SIGCONT (N3200). It does so here, and not under libvirt."""
        emulator = "env", "--block-signal=CONT", Path(self.earlier).with_name("tierswap-qemu")
        domain = Domain(self.cluster, [*emulator, "-name", "web", "-m", "64,slots=2,maxmem=1G", *UUID, *options], host, **variables)
        self.enterContext(domain).monitor("query-status")
        return domain

    def await_shown(self, vm: str, **wanted: object) -> None:
        wait_until(lambda: any(each["name"] == vm and wanted.items() <= each.items() for each in self.cluster.served_vms()),
                   lambda: f"{vm} to have {wanted} in {self.cluster.served_vms()}")

    def upgrade_until_recorded(self, word: str) -> None:
        self.upgrade(*self.names)
        self.cluster.wait_healthy()
        record = self.cluster.dir / "run/host0/guest-web"
        wait_until(lambda: record.exists() and word.encode() in record.read_bytes(), "its record to be complete")


class OfTheFirstRelease(EarlierDomainTest):
    release = FIRST_RELEASE

    def test_it_migrates_with_its_limits(self) -> None:
        self.boot_under_earlier_release()
        self.earlier_command("vm", "set", "web@0", "--resident", "56MiB")
        self.upgrade_until_recorded(UUID[1])
        self.cluster.command("vm", "set", "web@0", "--min", "48MiB", "--weight", 4, "--swap-rate", "50MiB")
        self.boot("web", *UUID, *RESUMING, host=1)
        self.assertEqual(self.limits("web@1"), self.limits("web@0"))


class OfTheLastRelease(EarlierDomainTest):
    def test_it_is_restored_with_the_limits_and_the_dram_of_its_dimm(self) -> None:
        domain = self.boot_under_earlier_release()
        self.assertTrue(domain.plug_dimm(64))
        self.earlier_command("vm", "set", "web.mem0@0", "--resident", "64MiB")
        self.upgrade_until_recorded("web.mem0")
        self.cap_memory(16)
        domain.quit()
        self.boot("web", *UUID, *RESUMING, *dimm(64))
        self.assertEqual(self.totals()["resident_limit_bytes"], 104)

    def test_it_migrates_to_an_upgraded_host_and_back_with_its_limits(self) -> None:
        source = self.boot_under_earlier_release()
        self.earlier_command("vm", "set", "web@0", "--resident", "56MiB", "--min", "48MiB", "--weight", 4, "--swap-rate", "50MiB")
        self.upgrade(*(name for name in self.names if name != "host/0"))
        self.cluster.wait_healthy()
        limits = {"resident_limit_bytes": 56 * MIB, "resident_min_bytes": 48 * MIB, "swap_rate_bytes": 50 * MIB}
        self.boot("web", *UUID, *RESUMING, host=1)
        self.await_shown("web@1", weight=4, **limits)

        source.quit()
        self.cluster.command("vm", "set", "web@1", "--weight", 7)
        self.boot_earlier_qemu(*RESUMING)
        self.await_shown("web@0", weight=7, **limits)

    def test_it_takes_a_dimm_and_is_unpaged_after_the_upgrade(self) -> None:
        domain = self.boot_under_earlier_release()
        self.upgrade(*self.names)
        self.cluster.wait_healthy()
        self.assertTrue(domain.plug_dimm(32))
        self.await_shown("web.mem0@0", in_use=True)
        for vm in "web@0", "web.mem0@0":
            self.cluster.command("vm", "unpage", vm)
        wait_until(lambda: not self.cluster.served_vms(), "its VMs to be removed")
        self.assertEqual(domain.failure(), "")

    def test_its_daemon_starts_domains_once_this_build_is_installed(self) -> None:
        self.start(etcd_nodes=1, host_dram=0)
        self.boot("web", *UUID, *dimm(32), WEIGHT="4")
        self.await_shown("web@0", weight=4, size_bytes=96 * MIB)
        self.upgrade(*self.names)
        self.cluster.wait_healthy()
        self.await_shown("web@0", weight=4, in_use=True)


class OfTheThirdRelease(OfTheLastRelease):
    release = THIRD_RELEASE
    pending_swap_rate = 20 * MIB

    def test_it_gets_the_limits_for_which_its_daemon_was_awaiting_etcd(self) -> None:
        self.start(etcd_nodes=1, host_dram=0)
        self.add_vm("web", 64 * MIB)
        self.stop("etcd/0")
        self.boot_earlier_qemu(WEIGHT="4", SWAP_RATE=str(self.pending_swap_rate))
        self.stop("host/0")
        self.start_this_build("etcd/0", "host/0")
        self.cluster.wait_healthy()
        self.await_shown("web", weight=4, swap_rate_bytes=self.pending_swap_rate)

    @known_bug("N2245", "it runs without its weight")
    def test_one_that_it_has_unpaged_migrates_with_its_limits(self) -> None:
        self.boot_under_earlier_release()
        self.earlier_command("vm", "set", "web@0", "--weight", 4)
        self.earlier_command("vm", "unpage", "web@0")
        self.upgrade(*self.names)
        wait_until(lambda: not self.cluster.served_vms(), "its VM to be removed")
        self.cluster.wait_healthy()
        self.boot("web", *UUID, *RESUMING, host=1)
        self.assertEqual(self.limits("web@1")["weight"], 4, "it runs without its weight")


class OfTheSecondRelease(OfTheThirdRelease):
    release = SECOND_RELEASE
    pending_swap_rate = 0  # With one, it started no domain without etcd.


if __name__ == "__main__":
    unittest.main()
