"""A real Linux guest uses more memory than it has, through the death of daemons.

`make demo-vm` runs these too, so they say what they are doing.
"""

import os
import shlex
import threading
import time
import unittest
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.linux_guest import LinuxGuest, qemu_command
from tests.harness.memory_guest import can_have_huge_pages, mapped_huge
from tests.harness.processes import TIERSWAP, run, wait_until

MIB = 1 << 20


class ResidentWatch:
    """What the kernel says that a QEMU's paged RAM takes up, now and at most."""

    def __init__(self, pid):
        links = Path(f"/proc/{pid}/fd").iterdir()
        self._ram = next(link for link in links if "memfd:tierswap-guest" in os.readlink(link))
        self.peak = 0
        threading.Thread(target=self._watch, daemon=True).start()

    def now(self):
        return self._ram.stat().st_blocks * 512

    def _watch(self):
        try:
            while True:
                self.peak = max(self.peak, self.now())
                time.sleep(0.002)
        except OSError:
            pass  # QEMU has ended.


class GuestTest(unittest.TestCase):
    def setUp(self):
        self.began = time.monotonic()
        self.cluster = self.enterContext(Cluster(sharing="none", pool_nodes=3, host_nvm="32MiB", pool_node_nvm="256MiB"))

    def say(self, text):
        print(f"{time.monotonic() - self.began:5.1f} s  {text}", flush=True)

    def boot(self, ram_mib, options, launcher=()):
        self.guest = self.enterContext(LinuxGuest(self.cluster.scratch, ram_mib, options, launcher))
        self.say(self.guest.expect("is up"))

    def fill(self, mib):
        self.guest.type(f"churn {mib}")
        self.guest.expect("all right")
        self.say(f"the guest has written {mib} MiB")

    def check_round(self, meanwhile=lambda: None):
        self.guest.type("round")
        self.guest.expect("under way")
        meanwhile()
        self.guest.expect("all right")
        self.say("the guest has read every word back right")

    def expect_all_tiers(self):
        vm = self.cluster.vm("vm0")
        tiers = {tier: vm[f"{tier}_bytes"] for tier in ("dram", "local", "pool")}
        self.say("its pages: " + ", ".join(f"{size / MIB:.0f} MiB {tier}" for tier, size in tiers.items()))
        self.assertGreater(min(tiers.values()), 0, tiers)

    def crash_host(self):
        self.say("killing the host daemon, and starting it a second later")
        self.cluster.kill("host/0")
        time.sleep(1)
        self.cluster.restart("host/0")

    def kill_pool_node(self):
        self.say("killing a pool node, for good")
        self.cluster.kill("pool/1")


class SwapDiskTest(GuestTest):
    def test_a_guest_swaps_to_its_disk_through_faults(self):
        self.say("a guest with 160 MiB of RAM, and a tierswap disk to swap to")
        self.cluster.add_vm("vm0", size="256MiB")
        self.boot(160, shlex.split(self.cluster.command("vm", "show", "vm0", "--qemu").stdout))
        self.guest.shell("mkswap /dev/vda && swapon -d /dev/vda")
        self.fill(256)
        self.expect_all_tiers()
        self.check_round(self.crash_host)
        self.check_round(self.kill_pool_node)
        self.expect_all_tiers()

        self.guest.type("quit")
        self.guest.shell("swapoff /dev/vda && blkdiscard /dev/vda")
        self.assertEqual(self.cluster.vm("vm0")["used_bytes"], 0)
        self.assertEqual(self.guest.power_off(), 0)


class PagedRamTest(GuestTest):
    def setUp(self):
        super().setUp()
        self.cluster.add_vm("vm0", size="256MiB")
        self.launcher = [TIERSWAP, "run", "vm0", "--cluster", self.cluster.dir, "--resident", "160MiB", "--"]
        if "userfaultfd is not allowed" in (refusal := self.refusal_of("true")):
            self.say(f"leaving out the guest with paged RAM, which root could run. {refusal.strip()}")
            self.skipTest(refusal)

    def refusal_of(self, *command):
        done = run(*self.launcher, *command, check=False, input="")
        self.assertEqual(done.returncode, 1, done.stderr)
        return done.stderr

    @unittest.skipUnless(can_have_huge_pages(), "huge pages need root and Linux 6.6")
    def test_a_guest_gets_huge_pages_and_gives_them_up(self) -> None:
        self.say("a guest whose 256 MiB of RAM may all be resident")
        self.boot(256, [], self.launcher)
        self.cluster.command("vm", "set", "vm0", "--resident", "256MiB")
        self.fill(180)
        wait_until(lambda: mapped_huge(self.guest.pid()) >= 128 * MIB, "huge pages")
        self.say("over half of it is in huge pages; `vm set --resident 96MiB`")
        self.check_round(lambda: (self.cluster.command("vm", "set", "vm0", "--resident", "96MiB", "--no-wait"), self.crash_host()))
        resident = ResidentWatch(self.guest.pid())
        wait_until(lambda: resident.now() <= 96 * MIB, "the guest to shrink")
        self.check_round()

    def test_a_guests_ram_is_paged_through_faults(self):
        self.say("a guest with 256 MiB of RAM and no swap, held to 160 MiB by `tierswap run`")
        self.boot(256, ["-device", "virtio-balloon-pci"], self.launcher)
        resident = ResidentWatch(self.guest.pid())
        self.fill(180)
        self.expect_all_tiers()
        self.check_round(self.crash_host)
        self.check_round(self.kill_pool_node)
        self.say(f"its RAM took up {resident.peak / MIB:.1f} MiB at most")
        self.assertLessEqual(resident.peak, 160 * MIB)

        self.say("`vm set --resident 128MiB`")
        self.check_round(lambda: self.cluster.command("vm", "set", "vm0", "--resident", "128MiB"))
        wait_until(lambda: resident.now() <= 128 * MIB, "the guest to shrink")
        resident = ResidentWatch(self.guest.pid())
        self.assertIn("needs a quota", self.cluster.command("vm", "set", "vm0", "--quota", "127MiB", check=False).stderr)
        self.check_round(self.crash_host)
        self.assertLessEqual(resident.peak, 128 * MIB)

        self.guest.type("quit")
        self.expect_balloon_to_free(resident)
        self.assertEqual(self.guest.power_off(), 0)
        wait_until(lambda: self.cluster.vm("vm0")["used_bytes"] == 0, "its pages to be freed")

    def expect_balloon_to_free(self, resident):
        """The guest keeps 96 MiB, so no more than that can be resident, nor stored."""

        def held():
            return (resident.now(), self.cluster.vm("vm0")["used_bytes"])

        def describe():
            return "{:.0f} MiB resident and {:.0f} MiB stored".format(*(size / MIB for size in held()))

        self.say(f"with {describe()}, a balloon takes all but 96 MiB")
        self.assertGreater(min(held()), 96 * MIB)
        self.guest.monitor("balloon", value=96 * MIB)
        wait_until(lambda: self.guest.monitor("query-balloon")["actual"] == 96 * MIB, "the balloon")
        wait_until(lambda: max(held()) <= 96 * MIB, describe)
        self.say(f"that leaves {describe()}")

    def test_what_cannot_be_paged_is_refused(self):
        self.assertIn("mapped no guest RAM", self.refusal_of("true"))
        self.assertIn("cannot run", self.refusal_of("/no/such/program"))
        self.assertIn("does not fit VM vm0", self.refusal_of(*qemu_command(512)))


if __name__ == "__main__":
    unittest.main()
