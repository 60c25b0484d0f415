"""Guests that borrow the machine's free memory. It fills that memory, so it runs only in the emulated machine."""

import mmap
import os
import re
import subprocess
import sys
import unittest
from pathlib import Path

from tests.harness.bare_guests import MIB, BareGuest, BareGuestTest
from tests.harness.cluster import Cluster
from tests.harness.memory_guest import PAGE, MemoryGuest
from tests.harness.processes import wait_until

PAGES_PER_MIB = MIB // PAGE
ENTITLED_MIB = 32


def available_mib() -> int:
    return int(re.findall(r"MemAvailable:\s*(\d+)", Path("/proc/meminfo").read_text())[0]) // 1024


def kills() -> int:
    return int(re.findall(r"oom_kill (\d+)", Path("/proc/vmstat").read_text())[0])


def contents(page: int) -> bytes:
    return f"{page:8}".encode() * (PAGE // 8)


@unittest.skipUnless(Path("/job/command").exists(), "needs the emulated machine")
class MachineMemory(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(sharing="machine", etcd_nodes=1, pool_nodes=0, host_dram=0, host_nvm="512MiB", overbook=2))
        self.addCleanup(lambda: self.assertEqual(kills(), 0))

    def start_full_guest(self, name: str, mib: int, entitled_mib: int = ENTITLED_MIB) -> MemoryGuest:
        self.cluster.add_vm(name, size=mib * MIB)
        guest = MemoryGuest(self.cluster.vm(name)["memory_socket"], mib * PAGES_PER_MIB, entitled_mib * PAGES_PER_MIB)
        self.addCleanup(guest.close)
        for page in range(guest.pages):
            guest.write(page, contents(page))
        return guest

    def take(self, mib: int) -> None:
        """As an unpaged program does, at full speed."""
        self.enterContext(mmap.mmap(-1, mib * MIB, mmap.MAP_PRIVATE | mmap.MAP_POPULATE))

    def assert_intact(self, guest: MemoryGuest) -> None:
        self.assertEqual([page for page in range(0, guest.pages, 61) if guest.read(page) != contents(page)], [])

    def test_nothing_is_written_while_there_is_room_and_nothing_killed_when_there_is_none(self) -> None:
        self.take(available_mib() - 800)
        guest = self.start_full_guest("web", 384)
        self.assertEqual((guest.resident_pages(), self.cluster.vm("web")["used_bytes"]), (guest.pages, 0))

        # Bursts of half of the reserve take more than the machine had free, and the guest repays after each.
        for _ in range(4):
            self.take(128)
            wait_until(lambda: available_mib() > 224 or guest.resident_pages() <= ENTITLED_MIB * PAGES_PER_MIB, "the reserve to be restored")
        self.assertLess(guest.resident_pages(), guest.pages / 2)
        self.assert_intact(guest)

    def test_a_new_guest_gets_its_entitlement_from_a_borrower(self) -> None:
        self.take(available_mib() - 640)
        borrower = self.start_full_guest("borrower", 384)
        newcomer = self.start_full_guest("newcomer", 320, 320)
        # It may have grown faster than the borrower could repay, and then has evicted pages of its own.
        wait_until(lambda: any(newcomer.read(page) != contents(page) for page in range(newcomer.pages))
                   or newcomer.resident_pages() > 0.9 * newcomer.pages, "the newcomer to have its entitlement")
        self.assertLess(borrower.resident_pages(), borrower.pages / 2)
        self.assert_intact(borrower)
        self.assert_intact(newcomer)


@unittest.skipUnless(Path("/job/command").exists(), "needs the emulated machine")
class RunningOut(BareGuestTest):
    """Its guests are processes of their own. The machine has 720 MiB left for them, and no process holds the rest."""

    def setUp(self) -> None:
        self.start_cluster(sharing="machine", pool_nodes=0, host_nvm="512MiB", overbook=4)
        self.restart_host(shield=True)
        self.addCleanup(os.close, ballast := os.memfd_create("ballast"))
        os.posix_fallocate(ballast, 0, (available_mib() - 720) * MIB)

    def start(self, name: str, mib: int) -> BareGuest:
        guest = self.add_guest(name, mib, ENTITLED_MIB)
        guest.monitor("query-status")
        return guest

    def test_a_process_that_outgrows_the_machine_while_the_daemon_is_down_is_killed_and_no_guest(self) -> None:
        guest = self.start("web", 384)
        guest.fill(384 * MIB, 0xaa)
        self.cluster.kill("host/0")
        # Each of the four stays far smaller than the guest.
        grow = "import mmap, sys; held = mmap.mmap(-1, 160 << 20, mmap.MAP_PRIVATE | mmap.MAP_POPULATE); print(flush=True); sys.stdin.read()"
        before = kills()
        for _ in range(4):
            grower = self.enterContext(subprocess.Popen([sys.executable, "-c", grow], stdin=subprocess.PIPE, stdout=subprocess.PIPE))
            assert grower.stdout
            grower.stdout.readline()
        self.assertGreater(kills(), before)
        self.assertEqual(guest.failure(), "")

    def test_of_two_guests_that_have_touched_nothing_only_one_can_be_unpaged(self) -> None:
        first = self.start("first", 400)
        self.start("second", 400)
        self.cluster.command("vm", "unpage", "first")
        self.assertIn("so it stays paged", self.cluster.command("vm", "unpage", "second", check=False).stderr)
        self.cluster.command("vm", "rm", "first")
        self.restart_host()
        wait_until(lambda: self.cluster.vm("second")["resident_limit_bytes"] > 0, "the second to attach again")
        self.assertIn("so it stays paged", self.cluster.command("vm", "unpage", "second", check=False).stderr)
        first.quit()
        self.cluster.command("vm", "unpage", "second")


if __name__ == "__main__":
    unittest.main()
