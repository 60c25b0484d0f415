"""A domain that an earlier release has started keeps its limits at its first restore or migration after the upgrade."""

import unittest
from pathlib import Path

from tests.harness.bare_guests import RESUMING, UUID, Domain, dimm
from tests.harness.known_bugs import known_bug
from tests.harness.processes import wait_until
from tests.hypervisors.divided_ram_test import DimmTest
from tests.operations.last_release_test import FIRST_RELEASE, SECOND_RELEASE, UpgradeTest


class EarlierDomainTest(UpgradeTest, DimmTest):
    def boot_under_earlier_release(self) -> Domain:
        self.start(hosts=2, etcd_nodes=1, host_dram=0)
        domain = Domain(self.cluster, [Path(self.earlier).with_name("tierswap-qemu"), "-name", "web", "-m", "64,slots=2,maxmem=1G", *UUID])
        self.enterContext(domain).monitor("query-status")
        return domain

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


class OfTheSecondRelease(OfTheLastRelease):
    release = SECOND_RELEASE


if __name__ == "__main__":
    unittest.main()
