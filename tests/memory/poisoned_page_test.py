"""A hardware memory error in what a guest shares with its daemon concerns that guest alone. A preloaded library plays the kernel's part."""

import os
import random
import threading
import unittest
from pathlib import Path
from unittest import mock

from tests.harness.cluster import Cluster
from tests.harness.memory_guest import PAGE, MemoryGuest
from tests.harness.processes import compile_c, wait_until

PAGES, RESIDENT = 1024, 128


def contents(page: int) -> bytes:
    return random.Random(page).randbytes(PAGE)


class PoisonedPageTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(sharing="none", etcd_nodes=1))
        self.poison_file = self.cluster.scratch / "poison"
        self.shim = compile_c("memory/poisoned_page.c", self.cluster.scratch / "poison.so", "-shared", "-fPIC")
        self.guest, self.neighbour = self.start_guest("vm0"), self.start_guest("vm1")
        self.restart_host()

    def start_guest(self, name: str) -> MemoryGuest:
        self.cluster.add_vm(name, size=PAGES * PAGE)
        guest = MemoryGuest(self.cluster.vm(name)["memory_socket"], PAGES, RESIDENT)
        self.addCleanup(guest.close)
        for page in range(PAGES):
            guest.write(page, contents(page))
        return guest

    def restart_host(self) -> None:
        self.cluster.kill("host/0")
        with mock.patch.dict(os.environ, LD_PRELOAD=str(self.shim), POISON=str(self.poison_file)):
            self.cluster.restart("host/0")

    def poison(self, memfd: int, page: int) -> None:
        self.poison_file.write_text(f"{os.fstat(memfd).st_ino} {page * PAGE}")

    def assert_reads(self, guest: MemoryGuest, pages: range) -> None:
        """A guest whose daemon has died would wait for ever, so it reads on a thread of its own."""
        right: list[bool] = []
        reader = threading.Thread(target=lambda: right.extend(guest.read(page) == contents(page) for page in pages), daemon=True)
        reader.start()
        wait_until(lambda: not reader.is_alive(), self.cluster.logs)
        self.assertEqual(right, [True] * len(pages))

    def test_a_page_of_its_memory_stays_where_it_is_and_all_others_are_paged(self) -> None:
        bad = PAGES // 2
        self.poison(self.guest.memory, bad)
        for _ in range(3):
            self.assert_reads(self.guest, range(PAGES))
        self.assertTrue(self.poison_file.read_text().endswith(" "), "the pager never met the page")
        self.assertEqual(os.lseek(self.guest.memory, bad * PAGE, os.SEEK_DATA), bad * PAGE)
        self.assertLessEqual(self.guest.resident_pages(), RESIDENT)
        log = Path(self.cluster.nodes["host/0"]["log"]).read_text()
        self.assertEqual(log.count(f"page {bad} of VM vm0 cannot be read"), 1)
        self.assert_reads(self.neighbour, range(PAGES))

    def test_a_page_of_its_notes_stops_it_before_the_next_daemon_touches_that(self) -> None:
        self.poison(self.guest.notes, 1)
        self.restart_host()
        self.assertIn("hardware memory error", wait_until(lambda: self.guest.stopped, self.cluster.logs))
        self.assert_reads(self.neighbour, range(PAGES))


if __name__ == "__main__":
    unittest.main()
