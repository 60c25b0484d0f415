"""Memory that is plugged into a running domain is paged and counted, or refused."""

import unittest

from tests.harness.processes import wait_until
from tests.hypervisors.libvirt_test import MIB, RESIDENT, PagedRamTest

NODE = "<maxMemory slots='4' unit='GiB'>64</maxMemory><cpu><numa><cell id='0' cpus='0-1' memory='256' unit='MiB'/></numa></cpu>"
DIMM = "<memory model='dimm'><target><size unit='MiB'>{}</size><node>0</node></target></memory>"


class PluggedMemoryTest(PagedRamTest):
    hosts = 2
    options = {"sharing": "none"}

    def test_a_dimm_has_a_vm_until_it_is_unplugged_or_the_guest_moves(self) -> None:
        first, second = self.machines
        first.define("web", 256, self.emulator + "<video><model type='vga' vram='65536'/></video>", NODE + RESIDENT)
        guest = first.boot("web")
        self.assertEqual(list(self.vms()), ["web@0"])
        self.assertNotEqual(first.virsh("attach-device", "web", "/dev/stdin", input=DIMM.format(32768), check=False).returncode, 0)
        self.assertIn("cannot page another 32 GiB", first.log_of("web"))

        def plug_in() -> None:
            first.virsh("attach-device", "web", "/dev/stdin", input=DIMM.format(128))
            guest.shell("until grep -q offline /sys/devices/system/memory/*/state; do sleep 1; done; "
                        "echo online_movable >$(grep -l offline /sys/devices/system/memory/*/state)")

        plug_in()
        self.assertEqual(self.cluster.vm("web.mem0@0")["resident_limit_bytes"], 48 * MIB)
        first.virsh("detach-device", "web", "/dev/stdin", input=DIMM.format(128))
        wait_until(lambda: list(self.vms()) == ["web@0"], "the DIMM's VM to be removed")

        plug_in()
        self.fill(guest, 220)
        self.assertGreater(self.cluster.vm("web.mem1@0")["used_bytes"], 32 * MIB)
        self.check_round(guest, self.crash_host)
        self.migrate(first, second)
        self.check_round(second.console("web"))
        wait_until(lambda: list(self.vms()) == ["web@1"], "the source's VMs to be removed")
        self.assertEqual(self.cluster.vm("web@1")["resident_limit_bytes"], 144 * MIB)


if __name__ == "__main__":
    unittest.main()
