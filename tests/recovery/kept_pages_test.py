"""Keeping a paged guest's pages on an old disk must cost no page that is current."""

import contextlib
import random
import threading
import unittest
from collections.abc import Iterator

from tests.harness.cluster import Cluster
from tests.harness.known_bugs import known_bug
from tests.harness.memory_guest import PAGE, MemoryGuest
from tests.harness.nbd_client import READ, NbdClient
from tests.harness.node import copy_folder
from tests.harness.processes import wait_until

HOST = "host/0"
MIB = 1 << 20
PAGES, RESIDENT, CHANGED = 1024, 256, 256
NEIGHBOUR_MIB = 16
SIZES = {"host_nvm": "8MiB", "host_dram": "0", "pool_node_nvm": "32MiB"}


def contents(page: int, version: int) -> bytes:
    return random.Random(version * PAGES + page).randbytes(PAGE)


class KeptPages(unittest.TestCase):
    """The old disk has version 1 of the guest's pages. The guest has saved version 2, and rests."""

    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(pool_nodes=4, etcd_nodes=1, sharing="none", **SIZES))
        self.neighbour = self.cluster.add_vm("neighbour", size=NEIGHBOUR_MIB * MIB)
        self.cluster.add_vm("web", size=PAGES * PAGE)
        self.guest = self.enterContext(contextlib.closing(MemoryGuest(self.cluster.vm("web")["memory_socket"], PAGES, RESIDENT)))
        self.save(1)
        self.old = self.cluster.snapshot(HOST)
        self.save(2)

    def save(self, version: int) -> None:
        for page in range(CHANGED):
            self.guest.write(page, contents(page, version))

        def push_out() -> bool:
            for page in 3 * list(range(CHANGED, PAGES)):
                self.guest.write(page, b"x" * PAGE)
            self.guest.free(CHANGED, PAGES - CHANGED)
            return self.guest.resident_pages() == 0

        wait_until(push_out, "the guest to swap its pages out")
        wait_until(lambda: self.cluster.vm("web")["used_bytes"] == CHANGED * PAGE, "its other pages to be freed")

    def push_to_the_pool(self) -> None:
        def push() -> bool:
            with NbdClient(self.neighbour) as disk:
                for at in range(NEIGHBOUR_MIB):
                    self.assertEqual(disk.write(at * MIB, random.randbytes(MIB)), 0)
            return self.cluster.vm("web")["local_bytes"] == 0

        wait_until(push, "the guest's pages to move to the pool")

    @contextlib.contextmanager
    def on_the_old_disk(self) -> Iterator[None]:
        cluster, right = self.cluster, self.cluster.scratch / "right"
        cluster.crash(HOST, lambda name: copy_folder(cluster.node(name).data, right), lambda name: cluster.roll_back(name, self.old))
        yield
        cluster.crash(HOST, lambda name: cluster.roll_back(name, right))

    def expect_version_2(self) -> None:
        found = []
        reader = threading.Thread(target=lambda: found.extend(map(self.guest.read, range(CHANGED))), daemon=True)
        reader.start()
        wait_until(lambda: self.guest.stopped or not reader.is_alive(), "the guest to read its pages")
        self.assertIsNone(self.guest.stopped)
        self.assertTrue(found == [contents(page, 2) for page in range(CHANGED)], "a page reads wrong")

    def test_a_recovery_that_begins_again_keeps_the_current_pool_pages(self) -> None:
        cluster = self.cluster
        self.push_to_the_pool()
        cluster.kill(HOST, "pool/0", "pool/1")
        cluster.roll_back(HOST, self.old)
        cluster.restart(HOST)
        wait_until(lambda: "to list its pages" in cluster.command("status").stdout, "the recovery to wait for the pool")
        cluster.kill(HOST)
        cluster.restart(HOST)
        cluster.restart("pool/0", "pool/1")
        cluster.wait_healthy()
        self.expect_version_2()

    def test_the_right_disk_keeps_its_pages_after_a_neighbour_wrote_on_the_old_one(self) -> None:
        with self.on_the_old_disk():
            self.push_to_the_pool()
        self.expect_version_2()

    @known_bug("N1971", "the copy that is left is not the one that the guest saved")
    def test_also_if_another_run_of_the_daemon_has_saved_them(self) -> None:
        self.cluster.crash(HOST)
        self.save(3)  # An unchanged page would keep its version.
        self.save(2)
        with self.on_the_old_disk():
            self.push_to_the_pool()
        self.expect_version_2()

    def test_a_start_on_the_old_disk_that_changes_nothing_costs_a_swap_disk_nothing(self) -> None:
        with NbdClient(self.neighbour) as disk:
            self.assertEqual(disk.write(0, contents(0, 3)), 0)
        with self.on_the_old_disk():
            pass
        with NbdClient(self.neighbour) as disk:
            self.assertEqual(disk.ask(READ, 0, PAGE), 0, "the swap disk's page is lost")
            self.assertTrue(disk.receive(PAGE) == contents(0, 3), "a page reads wrong")


if __name__ == "__main__":
    unittest.main()
