"""A pager whose guest has let go of its memory stops, although it has reads under way."""

import subprocess
import unittest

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


if __name__ == "__main__":
    unittest.main()
