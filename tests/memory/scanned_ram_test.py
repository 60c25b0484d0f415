"""A file scanner maps a paged guest's RAM through /proc, and reads all of it."""

import mmap
import os
import random
import unittest

from tests.harness.cluster import Cluster
from tests.harness.memory_guest import PAGE, MemoryGuest
from tests.harness.processes import wait_until

PAGES, RESIDENT = 4096, 512


def contents(page: int) -> bytes:
    return random.Random(page).randbytes(PAGE)


class ScannedRam(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(sharing="none", etcd_nodes=1, pool_nodes=0))
        self.cluster.add_vm("guest", size=PAGES * PAGE)
        self.guest = MemoryGuest(self.cluster.vm("guest")["memory_socket"], PAGES, RESIDENT, is_patient=True)
        self.addCleanup(self.guest.close)
        for page in range(PAGES):
            self.guest.write(page, contents(page))

    def scan(self) -> None:
        with open(f"/proc/{os.getpid()}/fd/{self.guest.memory}", "rb") as file, mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as view:
            self.assertEqual(view.find(b"no such signature"), -1)

    def assert_whole_and_within_its_limit(self) -> None:
        self.assertEqual([page for page in range(PAGES) if self.guest.read(page) != contents(page)][:5], [])
        wait_until(lambda: self.guest.resident_pages() <= RESIDENT, "the guest to be within its limit")
        self.assertIsNone(self.guest.stopped)

    def test_the_guest_keeps_every_page(self) -> None:
        self.scan()
        self.assert_whole_and_within_its_limit()

    def test_also_if_its_daemon_is_down_meanwhile(self) -> None:
        self.cluster.kill("host/0")
        self.scan()
        self.assertEqual(self.guest.resident_pages(), PAGES)
        self.cluster.restart("host/0")
        self.assert_whole_and_within_its_limit()


if __name__ == "__main__":
    unittest.main()
