"""Huge pages, while the daemon is killed or paused in the middle of making one."""

import mmap
import os
import re
import signal
import threading
import time
import unittest
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.memory_guest import HUGE_PAGE, PAGE, MemoryGuest, can_have_huge_pages, mapped_huge
from tests.harness.processes import PATIENCE_S, wait_until

PAGES = 8 * HUGE_PAGE // PAGE
FEW_PAGES = 256


def contents(page: int) -> bytes:
    return (page + 1).to_bytes(8, "little") * (PAGE // 8)


@unittest.skipUnless(can_have_huge_pages(), "huge pages need root and Linux 6.6")
class HugePageTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(sharing="none", etcd_nodes=1, pool_nodes=0))
        self.cluster.add_vm("vm0", size=PAGES * PAGE)
        self.guest = MemoryGuest(self.cluster.vm("vm0")["memory_socket"], PAGES, PAGES)
        self.addCleanup(self.guest.close)

    def fill(self) -> None:
        for page in range(PAGES):
            self.guest.write(page, contents(page))

    def unregistered_page(self) -> int | None:
        """The first page of the range that is being collapsed."""
        for start, flags in re.findall(r"(?ms)^(\w+)-\w+ .*?^VmFlags:(.*?)$", Path("/proc/self/smaps").read_text()):
            if 0 <= (page := (int(start, 16) - self.guest.address) // PAGE) < PAGES and "um" not in flags.split():
                return page
        return None

    def pause_during_a_collapse(self) -> int:
        inode, deadline = f" {os.fstat(self.guest.memory).st_ino} ", time.monotonic() + 3 * PATIENCE_S
        while time.monotonic() < deadline:
            self.guest.free(0, PAGES)
            self.fill()
            round_ends = time.monotonic() + 2
            while time.monotonic() < round_ends:
                if Path("/proc/self/maps").read_text().count(inode) > 1:
                    self.cluster.signal("host/0", signal.SIGSTOP)
                    time.sleep(0.2)
                    if (page := self.unregistered_page()) is not None:
                        return page
                    self.cluster.signal("host/0", signal.SIGCONT)
        self.fail("no collapse was caught")

    def shrink(self) -> None:
        self.cluster.command("vm", "set", "vm0", f"--resident={FEW_PAGES * PAGE}", "--no-wait")
        wait_until(lambda: self.guest.resident_pages() <= FEW_PAGES, "the guest to shrink")

    def wrong_pages(self) -> list[int]:
        return [page for page in range(PAGES) if self.guest.read(page) != contents(page)]

    def test_a_guest_with_memory_to_spare_gets_them_and_vm_show_says_so(self) -> None:
        others = mapped_huge(os.getpid())
        self.fill()
        wait_until(lambda: self.cluster.vm("vm0")["huge_bytes"] == PAGES * PAGE, "huge pages")
        self.assertEqual(mapped_huge(os.getpid()) - others, PAGES * PAGE)
        self.assertRegex(self.cluster.command("vm", "show", "vm0").stdout, r"huge pages 16(\.0)? ?MiB")
        self.assertEqual(self.wrong_pages(), [])

    def test_a_guest_that_forbids_them_is_paged_as_before(self) -> None:
        """Guests that 0.1.0 started do."""
        self.guest.advise(0, PAGES, mmap.MADV_NOHUGEPAGE)
        self.fill()
        wait_until(lambda: "huge pages none: they are turned off" in self.cluster.command("vm", "show", "vm0").stdout, "the reason")
        self.shrink()
        self.assertEqual(self.wrong_pages(), [])

    def test_the_next_daemon_pages_a_range_whose_collapse_was_cut_short(self) -> None:
        self.pause_during_a_collapse()
        self.cluster.crash("host/0")
        wait_until(lambda: self.cluster.vm("vm0")["resident_bytes"], "the guest to attach")
        self.shrink()
        self.assertEqual(self.wrong_pages(), [])

    def test_a_free_waits_for_a_collapse(self) -> None:
        freed = self.pause_during_a_collapse() + 7
        freeing = threading.Thread(target=self.guest.free, args=[freed])
        freeing.start()
        self.assertEqual(self.wrong_pages(), [])
        self.cluster.signal("host/0", signal.SIGCONT)
        freeing.join()
        self.assertEqual(self.guest.read(freed), bytes(PAGE))
        self.guest.write(freed, contents(freed))
        self.shrink()
        self.assertEqual(self.wrong_pages(), [])
