"""Memory guests at their limits: at the quota, restarted at another size, and sharing a host's memory."""

import os
import random
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.memory_guest import PAGE, MemoryGuest
from tests.harness.nbd_client import NbdClient
from tests.harness.processes import PATIENCE_S, wait_until

MIB = 1 << 20


def contents(stamp):
    """It compresses to about a fifth."""
    return random.Random(stamp).randbytes(PAGE // 5).ljust(PAGE, b"\0")


def cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


class LimitTest(unittest.TestCase):
    def start_guest(self, name, mib, resident_mib):
        guest = MemoryGuest(self.cluster.vm(name)["memory_socket"], mib * MIB // PAGE, resident_mib * MIB // PAGE)
        wait_until(lambda: guest.admitted or guest.stopped, self.cluster.logs)
        self.assertIsNone(guest.stopped)
        return guest

    def start_filling(self, guest):
        """Writes each page, and reads it back. Returns a list that gets the wrong pages at the end."""
        outcome = []

        def fill():
            for page in range(guest.pages):
                guest.write(page, contents(page))
            outcome.append([page for page in range(guest.pages) if guest.read(page) != contents(page)])

        threading.Thread(target=fill, daemon=True).start()
        return outcome

    def expect_right(self, outcome):
        self.assertEqual(wait_until(lambda: outcome, self.cluster.logs, 3 * PATIENCE_S), [[]])


class Quota(LimitTest):
    def setUp(self):
        self.cluster = self.enterContext(Cluster(sharing="none", etcd_nodes=1, pool_nodes=2, host_dram="1MiB", host_nvm="8MiB", pool_node_nvm="256MiB"))

    def test_a_guest_that_restarts_smaller_gets_its_whole_quota(self):
        self.cluster.add_vm("vm0", size="64MiB", quota="25MiB")
        first = self.start_guest("vm0", 64, 40)
        self.expect_right(self.start_filling(first))
        first.close()
        second = self.start_guest("vm0", 32, 20)
        self.addCleanup(second.close)
        wait_until(lambda: self.cluster.vm("vm0")["used_bytes"] == 0, "the first guest's pages to be freed")
        self.expect_right(self.start_filling(second))

    def test_a_guest_that_waits_at_its_quota_leaves_the_daemon_to_others(self):
        self.cluster.add_vm("big", size="256MiB", quota="100MiB")
        neighbour = self.enterContext(NbdClient(self.cluster.add_vm("neighbour", size="1MiB")))
        guest = self.start_guest("big", 256, 160)
        self.addCleanup(guest.close)
        # Pages that come back keep their stored copies, which fill the quota. Most are in the pool.
        for page in range(guest.pages * 7 // 8):
            guest.write(page, contents(page))
        for page in range(guest.pages // 4):
            guest.read(page)
        self.assertEqual(neighbour.write(0, contents(1)), 0)

        pool = "pool/0", "pool/1"
        self.cluster.kill(*pool)
        untouched = range(guest.pages * 7 // 8, guest.pages)
        writer = threading.Thread(target=lambda: [guest.write(page, contents(page)) for page in untouched], daemon=True)
        writer.start()
        time.sleep(3)
        daemon = self.cluster.nodes["host/0"]["pid"]
        before = cpu_seconds(daemon)
        time.sleep(4)
        self.assertLess(cpu_seconds(daemon) - before, 2, "the daemon spins")
        self.assertTrue(writer.is_alive(), "the guest has not had to wait")
        self.assertEqual(neighbour.read(0, PAGE), contents(1))

        self.cluster.restart(*pool)
        writer.join(PATIENCE_S)
        self.assertFalse(writer.is_alive())
        self.assertEqual([page for page in range(guest.pages) if guest.read(page) != contents(page)], [])


class SharedMemory(LimitTest):
    """The host has its default setting, with which guests lend to each other and borrow from the DRAM tier."""

    def test_pages_are_right_and_the_budget_holds_through_kills(self):
        self.cluster = self.enterContext(Cluster(etcd_nodes=1, host_dram="1MiB"))
        guests = []
        for name in "vm0", "vm1":
            self.cluster.add_vm(name, size="16MiB")
            guests.append(self.start_guest(name, 16, 6))
            self.addCleanup(guests[-1].close)
        entitlement, budget = 6 * MIB // PAGE, (2 * 6 + 1) * MIB // PAGE
        expected = [{}, {}]
        dice = random.Random(1)

        def work(busy, done):
            """The other guest is idle, so that its count can only fall while the two are added."""
            guest, pages = guests[busy], expected[busy]
            while not done.is_set():
                page = dice.randrange(guest.pages * 3 // 4)
                assert guest.read(page) == pages.get(page, bytes(PAGE)), f"page {page} of guest {busy} is wrong"
                assert guest.resident_pages() + guests[1 - busy].resident_pages() <= budget
                if (roll := dice.random()) < 0.3:
                    pages[page] = contents(roll)
                    guest.write(page, pages[page])
                elif roll < 0.32:
                    pages.pop(page, None)
                    guest.free(page)

        with ThreadPoolExecutor() as threads:
            for busy in 0, 1, 0:
                done = threading.Event()
                worker = threads.submit(work, busy, done)
                try:
                    for _ in range(2):
                        self.cluster.crash("host/0")
                        wait_until(lambda: guests[busy].resident_pages() > entitlement + MIB // PAGE or worker.done(), "the busy guest to borrow")
                finally:
                    done.set()
                worker.result(PATIENCE_S)
        for guest, pages in zip(guests, expected):
            self.assertEqual([page for page in range(guest.pages) if guest.read(page) != pages.get(page, bytes(PAGE))], [])


if __name__ == "__main__":
    unittest.main()
