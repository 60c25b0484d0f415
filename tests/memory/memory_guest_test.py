"""What a memory guest sees when its host daemon is killed, duplicated, or loses its disk."""

import os
import random
import signal
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

from tests.harness.cluster import Cluster
from tests.harness.memory_guest import PAGE, MemoryGuest
from tests.harness.processes import PATIENCE_S, compile_c, run, wait_until

PAGES, RESIDENT = 1024, 256
ZEROS = bytes(PAGE)


def contents(stamp):
    return random.Random(stamp).randbytes(PAGE)


class MemoryGuestTest(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(Cluster(sharing="none", etcd_nodes=1))
        self.cluster.add_vm("vm0", size=PAGES * PAGE)
        self.socket = self.cluster.vm("vm0")["memory_socket"]
        self.guest = MemoryGuest(self.socket, PAGES, RESIDENT)
        self.addCleanup(lambda: self.guest.close())
        for page in range(PAGES):
            self.guest.write(page, contents(page))

    def assert_pages(self, expected):
        wrong = [page for page in range(PAGES) if self.guest.read(page) != expected(page)]
        self.assertEqual(wrong, [])

    def restart_host(self):
        self.cluster.kill("host/0")
        self.cluster.restart("host/0")

    def test_loads_stores_and_frees_outlive_daemons_killed_at_any_instant(self):
        expected = [contents(page) for page in range(PAGES)]
        done, steps = threading.Event(), [0]

        def work():
            dice = random.Random(1)
            while not done.is_set():
                page = dice.randrange(PAGES)
                assert self.guest.read(page) == expected[page], f"page {page} is wrong"
                assert self.guest.resident_pages() <= RESIDENT
                if (roll := dice.random()) < 0.5:
                    expected[page] = dice.randbytes(PAGE)
                    self.guest.write(page, expected[page])
                elif roll < 0.7:
                    page = dice.randrange(PAGES)
                    expected[page] = ZEROS
                    self.guest.free(page)
                steps[0] += 1

        with ThreadPoolExecutor() as threads:
            worker = threads.submit(work)
            try:
                for _ in range(12):
                    goal = steps[0] + 500
                    wait_until(lambda: steps[0] > goal or worker.done(), self.cluster.logs)
                    self.restart_host()
            finally:
                done.set()
            worker.result(PATIENCE_S)
        self.assert_pages(expected.__getitem__)

    def test_unmapped_pages_keep_their_contents_wherever_they_are(self):
        self.guest.unmap(0, PAGES)
        self.assert_pages(contents)
        self.cluster.kill("host/0")
        with ThreadPoolExecutor() as threads:
            unmapping = threads.submit(self.guest.unmap, 0, PAGES)
            self.cluster.restart("host/0")
            unmapping.result(PATIENCE_S)
        self.assert_pages(contents)
        for page in range(0, PAGES, 2):
            self.guest.free(page)
        self.assert_pages(lambda page: contents(page) if page % 2 else ZEROS)

    def test_it_waits_while_the_kernel_has_no_memory_for_a_page(self):
        failures = self.cluster.scratch / "failures"
        shim = compile_c("memory/short_of_memory.c", self.cluster.scratch / "short.so", "-shared", "-fPIC")
        with mock.patch.dict(os.environ, LD_PRELOAD=str(shim), NO_MEMORY=str(failures)):
            self.restart_host()
        failures.touch()
        read = []
        reader = threading.Thread(target=lambda: read.extend(self.guest.read(page) for page in range(PAGES)), daemon=True)
        reader.start()
        wait_until(lambda: self.guest.stopped or failures.stat().st_size >= 20, "several tries")
        failures.unlink()
        self.assertIsNone(self.guest.stopped)
        reader.join(5 * PATIENCE_S)
        self.assertTrue(read == [contents(page) for page in range(PAGES)], "a page is wrong or missing")

    def test_a_paused_daemon_is_never_replaced(self):
        self.cluster.signal("host/0", signal.SIGSTOP)
        try:
            duplicate = run(*self.cluster.nodes["host/0"]["argv"], check=False)
        finally:
            self.cluster.signal("host/0", signal.SIGCONT)
        self.assertIn("in use", duplicate.stderr)
        self.assert_pages(contents)

    def test_a_lost_page_stops_the_guest_instead_of_reading_as_zeros(self):
        self.cluster.kill("host/0")
        absent = self.guest.first_absent_page()
        self.cluster.wipe("host/0")
        self.cluster.restart("host/0")
        reader = threading.Thread(target=self.guest.read, args=[absent], daemon=True)
        reader.start()
        wait_until(lambda: "PAGE_UNREADABLE" in str(self.cluster.status()["problems"]), self.cluster.logs)
        self.cluster.add_vm("other")  # Until a change, the disk may come back.
        wait_until(lambda: self.guest.stopped, self.cluster.logs)
        self.assertIn(f"page {absent} of VM vm0 is lost", self.guest.stopped)
        time.sleep(0.2)
        self.assertTrue(reader.is_alive())

    def test_a_guest_that_left_while_the_daemon_was_down_leaves_nothing(self):
        self.cluster.kill("host/0")
        self.guest.close()
        self.cluster.restart("host/0")
        self.cluster.wait_healthy()
        wait_until(lambda: self.cluster.vm("vm0")["used_bytes"] == 0, "its pages to be freed")
        self.guest = MemoryGuest(self.socket, PAGES, RESIDENT)
        self.assert_pages(lambda page: ZEROS)

    def test_removing_the_vm_stops_its_guest(self):
        self.cluster.command("vm", "rm", "vm0", "--force")
        self.assertIn("removed", wait_until(lambda: self.guest.stopped, self.cluster.logs))


if __name__ == "__main__":
    unittest.main()
