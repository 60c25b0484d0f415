"""Where a guest still loses its preset or its opt-out, or gets another guest's limits.

A target that does not hear from the source in time falls back on its own preset. That hides some of these bugs, which therefore count as races.
"""

import json
import os
import unittest
from unittest import mock

from tests.harness.idle_qemu import QEMU, IdleQemu
from tests.harness.known_bugs import known_bug
from tests.harness.processes import is_running, wait_until
from tests.hypervisors.proxmox_test import MIB, ProxmoxTest, uuid_of


class LostPresets(ProxmoxTest):
    def preset_target(self, *options: str) -> None:
        self.cluster.command("vm", "preset", uuid_of(100), "--host", 1, *options)

    def mib(self, vm: str, limit: str) -> float:
        return float(self.cluster.vm(vm)[f"{limit}_bytes"] / MIB)

    @known_bug("R1", "^48.0 != 96 : it fell back on its variable")
    def test_a_guest_keeps_its_preset_on_a_target_without_one(self) -> None:
        self.enterContext(mock.patch.dict(os.environ, TIERSWAP_RESIDENT="48MiB"))
        self.preset(100, "--resident", "96MiB")
        guest = self.start(100)
        self.assertEqual(self.mib("pve-100@0", "resident_limit"), 96)
        self.migrate(guest, 100)
        self.assertEqual(self.mib("pve-100@1", "resident_limit"), 96, "it fell back on its variable")

    @known_bug("R1", "^48.0 != 96 : the target's preset was ignored", is_race=True)
    def test_the_targets_preset_counts_although_the_source_has_the_same(self) -> None:
        self.preset(100, "--resident", "96MiB")
        self.preset_target("--resident", "96MiB")
        guest = self.start(100)
        self.cluster.command("vm", "set", "pve-100@0", "--resident", "48MiB", "--quota", "128MiB")
        self.migrate(guest, 100)
        self.assertEqual(self.mib("pve-100@1", "resident_limit"), 96, "the target's preset was ignored")

    @known_bug("R1", "^3.0 != 0 : the target's preset was ignored", is_race=True)
    def test_the_targets_preset_lifts_a_swap_rate(self) -> None:
        self.preset_target("--swap-rate", "0")
        guest = self.start(100)
        self.cluster.command("vm", "set", "pve-100@0", "--swap-rate", "3MiB")
        self.migrate(guest, 100)
        self.assertEqual(self.mib("pve-100@1", "swap_rate"), 0, "the target's preset was ignored")

    @known_bug("R1", "it has lost its opt-out")
    def test_an_opt_out_that_a_guest_brought_along_outlasts_a_save(self) -> None:
        self.preset(100, "--unpaged")
        source, image = self.start(100), self.scratch / "saved"
        moved = self.migrate(source, 100)
        if "libtierswap" in moved.read("maps"):
            self.skipTest("the source's daemon did not answer in time")
        moved.monitor("migrate", uri=f"exec:cat >{image}.part && mv {image}.part {image}")
        wait_until(image.exists, "the save")
        for guest in source, moved:
            guest.__exit__()
        wait_until(lambda: not is_running(source.pid) and not is_running(moved.pid), "both QEMUs to end")
        (self.scratch / "100-1").rename(self.scratch / "before-the-save")
        restored = self.start(100, "-incoming", f"exec:cat {image}", host=1)
        self.assertFalse("libtierswap" in restored.read("maps"), "it has lost its opt-out")

    @known_bug("R1", "^200.0 != 3 : its variable overrode its preset")
    def test_a_preset_limits_a_swap_disk(self) -> None:
        server = {"type": "unix", "path": self.cluster.add_vm("swap").partition("socket=")[2]}
        disk = {"driver": "nbd", "node-name": "swap", "server": server, "export": f"tierswap=swap,size={16 * MIB},quota={16 * MIB}", "discard": "unmap"}
        self.preset(100, "--swap-rate", "3MiB")
        as_libvirt = "-name", "guest=web", "-uuid", uuid_of(100), "-chardev", "null,id=charmonitor"
        command = [self.kvm, *as_libvirt, "-m", 64, "-blockdev", json.dumps(disk), "-device", "virtio-blk-pci,drive=swap"]
        self.enterContext(IdleQemu(self.cluster, command, SWAP_RATE="200MiB")).monitor("query-status")
        self.assertEqual(self.mib("swap", "swap_rate"), 3, "its variable overrode its preset")

    @known_bug("R1", "^3.0 != 0 : it has the limits of its copy", is_race=True)
    def test_a_guest_from_a_stock_host_gets_nothing_from_a_copy_with_its_uuid(self) -> None:
        identity, uri = ("-smbios", f"type=1,uuid={uuid_of(100)}"), f"unix:{self.scratch}/stream"
        self.start(101, *identity, host=1)
        self.cluster.command("vm", "set", "pve-101@1", "--swap-rate", "3MiB")
        source = self.enterContext(IdleQemu(self.cluster, [QEMU, *identity, "-m", "128,slots=4,maxmem=1G", "-machine", "pc"]))
        target = self.start(100, "-incoming", uri)
        source.monitor("migrate", uri=uri)
        wait_until(lambda: target.monitor("query-status")["status"] != "inmigrate", "the guest to arrive")
        self.assertEqual(self.mib("pve-100@0", "swap_rate"), 0, "it has the limits of its copy")


if __name__ == "__main__":
    unittest.main()
