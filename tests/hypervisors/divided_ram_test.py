"""A domain whose DIMM had a VM of its own starts again with the room and the limits that it had."""

import os
import unittest

from tests.harness.bare_guests import MIB, RESUMING, UUID, BareGuest, BareGuestTest, Domain, dimm
from tests.harness.idle_qemu import EMULATOR
from tests.harness.processes import wait_until

DIMM_ADDRESS = 1 << 32  # Where a PC puts its first.


class PcWithDimm(BareGuest):
    MACHINE = "-machine", "pc", "-m", "8,slots=2,maxmem=1G"


class DimmTest(BareGuestTest):
    def fill_host(self) -> None:
        """Other VMs take all but a few MiB of its room."""
        for mib in 1024, 512, 256, 128, 64, 32, 16, 8, 4:
            self.cluster.command("vm", "add", f"other{mib}", "--host", 0, "--size", f"{mib}MiB", "--quota", f"{mib}MiB", check=False)

    def boot_with_dimm(self, mib: int, **variables: str) -> Domain:
        domain = self.boot("web", *UUID, host=0, **variables)
        self.assertTrue(domain.plug_dimm(mib))
        return domain

    def totals(self, host: int = 0) -> dict[str, int]:
        vms = [vm for vm in self.cluster.served_vms() if vm["host"] == f"host/{host}" and vm["resident_limit_bytes"]]
        return {key: round(sum(vm[key] for vm in vms) / MIB) for key in ("resident_limit_bytes", "resident_max_bytes", "quota_bytes", "swap_rate_bytes")}


class OwnVm(DimmTest):
    def test_each_part_gets_its_limits_again_on_a_full_capped_and_draining_host(self) -> None:
        self.start_cluster()
        self.cluster.add_vm("web", size="64MiB")
        domain = self.boot_with_dimm(64, WEIGHT="3")
        self.cluster.command("vm", "set", "web.mem0@0", "--resident", "56MiB", "--min", "52MiB")
        before = self.limits("web"), self.limits("web.mem0@0")
        self.fill_host()
        self.cap_memory(32)
        self.cluster.command("host", "drain", 0)
        domain.quit()
        self.boot("web", *UUID, *RESUMING, *dimm(64), WEIGHT="3")
        self.assertEqual((self.limits("web"), self.limits("web.mem0@0")), before)

    def test_one_that_is_large_enough_may_still_lack_the_quota(self) -> None:
        self.start_cluster()
        self.cluster.add_vm("web", size="256MiB", quota="28MiB")
        self.boot_with_dimm(64).quit()
        self.assertEqual(self.launch("web", *UUID, *RESUMING, *dimm(64)).failure(), "")

    def test_its_swap_rate_does_not_grow_by_that_of_the_dimm(self) -> None:
        self.start_cluster()
        self.cluster.add_vm("web", size="128MiB")
        self.cluster.command("vm", "set", "web", "--swap-rate", "20MiB")
        self.boot_with_dimm(64).quit()
        self.boot("web", *UUID, *RESUMING, *dimm(64))
        self.assertEqual(self.limits("web")["swap_rate_bytes"], 20 * MIB)

    def test_both_parts_come_back_right_from_a_save(self) -> None:
        self.start_cluster()
        self.cluster.add_vm("web", size="8MiB")
        command, image = [EMULATOR, "-name", "web", *UUID, *dimm(4)], self.cluster.scratch / "saved"
        contents = {MIB: os.urandom(7 * MIB), DIMM_ADDRESS: os.urandom(4 * MIB)}
        guest = self.enterContext(PcWithDimm(self.cluster, command))
        for address, pages in contents.items():
            guest.write(pages, address)
        self.assertTrue(all(self.cluster.vm(name)["used_bytes"] for name in ("web", "web.mem0@0")))
        guest.monitor("migrate", uri=f"exec:cat >{image}.part && mv {image}.part {image}")
        wait_until(image.exists, "the save")
        guest.quit()

        guest = self.enterContext(PcWithDimm(self.cluster, [*command, *RESUMING]))
        guest.monitor("migrate-set-capabilities", capabilities=[{"capability": "events", "state": True}])
        guest.monitor("migrate-incoming", uri=f"exec:cat {image}")
        wait_until(lambda: guest.monitor("query-status")["status"] != "inmigrate", "the restore")
        self.restart_host()
        self.assertTrue({address: guest.read(len(pages), address) for address, pages in contents.items()} == contents)
        guest.monitor("object-add", id="more", size=32 * MIB, **{"qom-type": "memory-backend-ram"})
        self.assertTrue(self.cluster.vm("web.mem1@0")["in_use"])


class TransientVm(DimmTest):
    def test_it_gets_the_quota_of_its_dimm_on_a_full_host(self) -> None:
        """Without a fix, each round passes if the host happens to look for ended guests in between."""
        self.start_cluster()
        domain = self.boot_with_dimm(64)
        self.fill_host()
        for _ in range(3):
            domain.quit()
            self.boot("web", *UUID, *RESUMING, *dimm(64)).quit()
            domain = self.boot_with_dimm(64)

    def test_the_limits_of_the_parts_add_up_at_a_migration(self) -> None:
        self.start_cluster(hosts=2)
        self.boot_with_dimm(32, SWAP_RATE="20MiB")
        self.assertEqual(self.limits("web.mem0@0")["swap_rate_bytes"], 10 * MIB)
        self.cluster.command("vm", "set", "web.mem0@0", "--resident", "8MiB", "--max", "12MiB", "--quota", "32MiB")
        self.boot("web", *UUID, *RESUMING, *dimm(32), host=1, SWAP_RATE="20MiB")
        self.assertEqual(self.totals(1), {**self.totals(0), "swap_rate_bytes": 20})

    def test_a_snapshot_from_before_the_dimm_gets_none_of_its_limits(self) -> None:
        self.start_cluster()
        domain = self.boot_with_dimm(32)
        before = self.limits("web@0")
        self.cluster.command("vm", "set", "web.mem0@0", "--resident", "32MiB", "--min", "32MiB", "--weight", 9)
        domain.quit()
        self.boot("web", *UUID, *RESUMING)
        self.assertEqual(self.limits("web@0"), before)


if __name__ == "__main__":
    unittest.main()
