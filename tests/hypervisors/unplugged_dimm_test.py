"""A pager whose guest has let go of its memory stops, although it has reads under way."""

import os
import subprocess
import unittest
from pathlib import Path

from tests.harness.bare_guests import MIB, BareGuest, BareGuestTest
from tests.harness.idle_qemu import QEMU
from tests.harness.processes import TIERSWAP, wait_until

DIMM_ADDRESS, DIMM_MIB = 1 << 32, 32


class Pc(BareGuest):
    MACHINE = "-machine", "pc", "-cpu", "qemu64"

    def fill_dimm(self) -> None:
        self._access(f"memset {DIMM_ADDRESS} {DIMM_MIB * MIB} 0xaa")

    def eject_dimm(self) -> None:
        """As a guest's kernel does, through ACPI's registers."""
        self.monitor("device_del", id="/machine/peripheral-anon/device[0]")
        self._access("outl 0xa00 0")
        self._access("outb 0xa14 8")
        wait_until(lambda: "return" in self.ask("object-del", id="dimm"), "the back end to go")
        wait_until(lambda: self.paged_bytes() == 32 * MIB, "its memory to go")


def paged_ranges(guest: BareGuest) -> list[range]:
    lines = [line for line in Path(f"/proc/{guest.pid()}/maps").read_text().splitlines() if "tierswap-guest" in line]
    return [range(*(int(bound, 16) for bound in line.split()[0].split("-"))) for line in lines]


class UnpluggedDimm(BareGuestTest):
    def test_its_pages_do_not_reach_the_next_one(self) -> None:
        self.start_cluster(hosts=1, sharing="none")
        self.restart_host(nvm_read_us=100_000)
        self.cluster.add_vm("web", size="32MiB")
        guest = Pc(self.cluster, [*self.launcher("web", 4), QEMU, "-m", "32,slots=2,maxmem=1G"])
        self.enterContext(guest)
        self.assertTrue(guest.plug_dimm(DIMM_MIB))
        guest.fill_dimm()
        old = "web.mem0@0"
        before = self.cluster.vm(old)["resident_bytes"]
        unpaging = self.enterContext(subprocess.Popen([TIERSWAP, "vm", "unpage", old, "--cluster", self.cluster.dir], stderr=subprocess.DEVNULL))
        self.addCleanup(unpaging.kill)
        wait_until(lambda: all(vm["resident_bytes"] > before + MIB for vm in self.cluster.served_vms() if vm["name"] == old), "pages to come back")
        guest.eject_dimm()
        self.assertTrue(guest.plug_dimm(DIMM_MIB))
        wait_until(lambda: old not in [vm["name"] for vm in self.cluster.served_vms()], "the first DIMM's VM to go")
        self.assertFalse(any(guest.read(DIMM_MIB * MIB, DIMM_ADDRESS)), "a page that was never written has contents")

    def test_no_address_is_used_twice_even_when_they_run_out(self) -> None:
        self.start_cluster(hosts=1, sharing="none")
        self.cluster.add_vm("web", size="32MiB")
        guest = self.enterContext(BareGuest(self.cluster, [*self.launcher("web", 32), QEMU, "-m", "32,slots=1,maxmem=33M"]))
        guest.write(page := os.urandom(4096))

        def plugs(mib: int) -> bool:
            return "return" in guest.ask("object-add", id="dimm", size=mib * MIB, **{"qom-type": "memory-backend-ram"})

        used = paged_ranges(guest)
        for _ in range(3):
            wait_until(lambda: plugs(DIMM_MIB), "the host to take a DIMM")
            [new] = [each for each in paged_ranges(guest) if each != used[0]]
            self.assertFalse([old for old in used if old.start < new.stop and new.start < old.stop])
            used.append(new)
            guest.monitor("object-del", id="dimm")
            wait_until(lambda: guest.paged_bytes() == 32 * MIB, "its memory to go")
        self.assertFalse(plugs(33 * 1024 - 2 * DIMM_MIB), "only the first DIMM could have had so many")
        self.assertEqual(guest.read(len(page)), page)
        self.assertIn("earlier DIMMs have used up the addresses", guest.quit())


if __name__ == "__main__":
    unittest.main()
