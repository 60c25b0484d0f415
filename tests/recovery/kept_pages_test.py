"""Keeping a paged guest's pages on an old disk must cost no page that is current."""

import contextlib
import mmap
import random
import threading
import unittest
from collections.abc import Iterator
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.memory_guest import PAGE, MemoryGuest
from tests.harness.nbd_client import READ, NbdClient
from tests.harness.node import copy_folder
from tests.harness.processes import wait_until

HOST = "host/0"
MIB = 1 << 20
PAGES, RESIDENT, CHANGED = 1024, 256, 256
NEIGHBOUR_MIB = 16
SAMPLE = 32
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

    def save(self, version: int, first: int = 0, used: int = CHANGED) -> None:
        for page in range(first, CHANGED):
            self.guest.write(page, contents(page, version))

        def push_out() -> bool:
            for page in 3 * list(range(CHANGED, PAGES)):
                self.guest.write(page, b"x" * PAGE)
            self.guest.free(CHANGED, PAGES - CHANGED)
            return self.guest.resident_pages() == 0

        wait_until(push_out, "the guest to swap its pages out")
        wait_until(lambda: self.cluster.vm("web")["used_bytes"] == used * PAGE, "its other pages to be freed")

    def push_to_the_pool(self) -> None:
        def push() -> bool:
            with NbdClient(self.neighbour) as disk:
                for at in range(NEIGHBOUR_MIB):
                    self.assertEqual(disk.write(at * MIB, random.randbytes(MIB)), 0)
            return self.cluster.vm("web")["local_bytes"] == 0

        wait_until(push, "the guest's pages to move to the pool")

    def damage_pool_copies(self, snapshot: str) -> None:
        """Of the records on that copy of the host's disk. A record keeps its bytes when it moves."""
        local = Path(snapshot, "nvm0").read_bytes()
        blocks = [block for at in range(0, len(local), PAGE) if (block := local[at:at + PAGE]).count(0) < PAGE // 32]
        samples = {block[at:at + SAMPLE] for block in blocks for at in range(PAGE - SAMPLE)} - {bytes(SAMPLE)}
        pool = [name for name in self.cluster.nodes if name.startswith("pool/")]
        self.cluster.kill(*pool)
        for name in pool:
            with (self.cluster.node(name).data / "nvm0").open("r+b") as file, mmap.mmap(file.fileno(), 0) as disk:
                for at in range(0, len(disk), PAGE // 4):
                    if disk[at:at + SAMPLE] in samples:
                        disk[at] ^= 1
        self.cluster.restart(*pool)

    @contextlib.contextmanager
    def on_the_old_disk(self) -> Iterator[None]:
        cluster, right = self.cluster, self.cluster.scratch / "right"
        cluster.crash(HOST, lambda name: copy_folder(cluster.node(name).data, right), lambda name: cluster.roll_back(name, self.old))
        yield
        cluster.crash(HOST, lambda name: cluster.roll_back(name, right))

    def expect_version(self, version: int, first: int = 0) -> None:
        pages, found = range(first, CHANGED), []
        reader = threading.Thread(target=lambda: found.extend(map(self.guest.read, pages)), daemon=True)
        reader.start()
        wait_until(lambda: self.guest.stopped or not reader.is_alive(), "the guest to read its pages")
        self.assertIsNone(self.guest.stopped)
        self.assertTrue(found == [contents(page, version) for page in pages], "a page reads wrong")

    def expect_to_serve_without_an_order(self) -> None:
        def serves() -> bool:
            status = self.cluster.status()
            self.assertNotIn("discard-pages", str(status["problems"]))
            return bool(status["vms"])

        wait_until(serves, "the recovery to end")
        self.cluster.served_vms()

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
        self.expect_version(2)

    def test_the_right_disk_keeps_its_pages_after_a_neighbour_wrote_on_the_old_one(self) -> None:
        with self.on_the_old_disk():
            self.push_to_the_pool()
        self.expect_version(2)

    def test_also_if_another_run_of_the_daemon_has_saved_them(self) -> None:
        self.cluster.crash(HOST)
        self.save(3)  # An unchanged page would keep its version.
        self.save(2)
        with self.on_the_old_disk():
            self.push_to_the_pool()
        self.expect_version(2)

    def test_a_start_on_the_old_disk_that_changes_nothing_costs_a_swap_disk_nothing(self) -> None:
        with NbdClient(self.neighbour) as disk:
            self.assertEqual(disk.write(0, contents(0, 3)), 0)
        with self.on_the_old_disk():
            pass
        with NbdClient(self.neighbour) as disk:
            self.assertEqual(disk.ask(READ, 0, PAGE), 0, "the swap disk's page is lost")
            self.assertTrue(disk.receive(PAGE) == contents(0, 3), "a page reads wrong")

    def test_damaged_pool_pages_cost_no_local_page(self) -> None:
        cluster, damaged = self.cluster, 8
        records = cluster.snapshot(HOST)
        self.push_to_the_pool()
        self.save(3, first=damaged)
        old = cluster.snapshot(HOST)
        cluster.add_vm("later", size=MIB)
        cluster.kill(HOST)
        self.damage_pool_copies(records)
        cluster.roll_back(HOST, old)
        cluster.restart(HOST)
        cluster.served_vms()
        self.expect_version(3, first=damaged)

    def test_damaged_pool_copies_displace_no_local_one(self) -> None:
        cluster = self.cluster
        old = cluster.snapshot(HOST)
        self.push_to_the_pool()
        cluster.kill(HOST)
        self.damage_pool_copies(old)
        cluster.roll_back(HOST, old)
        cluster.restart(HOST)
        cluster.served_vms()
        self.assertEqual(cluster.vm("web")["local_bytes"], CHANGED * PAGE, "the intact copies are given up")
        self.expect_version(2)

    def test_damage_to_the_first_later_pool_pages_needs_no_order(self) -> None:
        cluster, damaged = self.cluster, CHANGED - 1
        self.guest.free(0, damaged - 6)
        self.guest.free(damaged, 1)
        wait_until(lambda: cluster.vm("web")["used_bytes"] == 6 * PAGE, "most pages to be freed")
        records = cluster.snapshot(HOST)
        self.save(3, first=damaged, used=7)
        self.push_to_the_pool()
        cluster.kill(HOST)
        self.damage_pool_copies(records)
        cluster.roll_back(HOST, self.old)
        cluster.restart(HOST)
        self.expect_to_serve_without_an_order()
        self.expect_version(3, first=damaged)

    def test_later_pool_pages_that_are_all_damaged_stay_and_need_no_order(self) -> None:
        cluster = self.cluster
        records = cluster.snapshot(HOST)
        self.push_to_the_pool()
        cluster.kill(HOST)
        self.damage_pool_copies(records)
        cluster.roll_back(HOST, self.old)
        cluster.restart(HOST)
        self.expect_to_serve_without_an_order()
        self.assertEqual(cluster.vm("web")["pool_bytes"], CHANGED * PAGE)

    def test_a_lower_quota_costs_no_page_that_the_guest_needs(self) -> None:
        cluster, quota = self.cluster, (PAGES - RESIDENT // 2) * PAGE
        for page in range(CHANGED, PAGES):
            self.guest.write(page, contents(page, 2))

        def read_pages_back() -> bool:
            for page in range(CHANGED, PAGES):
                self.guest.read(page)
            return cluster.vm("web")["used_bytes"] == PAGES * PAGE

        wait_until(read_pages_back, "the resident pages to have stored copies")
        old = cluster.snapshot(HOST)
        cluster.command("vm", "set", "web", "--quota", quota)
        cluster.crash(HOST, lambda name: cluster.roll_back(name, old))
        self.expect_version(2)


class FullOldDisk(unittest.TestCase):
    def test_a_larger_nvm_keeps_its_pages_beside_a_far_larger_index(self) -> None:
        cluster = self.enterContext(Cluster(etcd_nodes=1, sharing="none", host_nvm="8MiB", host_dram="0", pool_node_nvm="256MiB"))
        pages, later_mib = 2 * PAGES, 160
        cluster.add_vm("web", size=pages * PAGE)
        guest = self.enterContext(contextlib.closing(MemoryGuest(cluster.vm("web")["memory_socket"], pages, RESIDENT)))
        for page in range(pages):
            guest.write(page, contents(page, 1))
        old = cluster.snapshot(HOST)
        guest.free(0, pages)  # Or their pool copies would displace the old disk's.
        with NbdClient(cluster.add_vm("later", size=later_mib * MIB)) as disk:
            for at in range(later_mib):
                self.assertEqual(disk.write(at * MIB, random.randbytes(PAGE // 8).ljust(PAGE) * (MIB // PAGE)), 0)
        cluster.kill(HOST)
        cluster.roll_back(HOST, old)
        cluster.restart(HOST)

        def says(words: str) -> bool:
            said = cluster.command("status", check=False).stdout
            self.assertNotIn("cannot keep", cluster.node(HOST).log.read_text())
            return words in said

        wait_until(lambda: says("with a larger `nvm`"), cluster.logs)
        cluster.crash(HOST, lambda name: cluster.node(name).configure(nvm="16MiB"))
        self.assertFalse(says("HOST_RECOVERING"))


if __name__ == "__main__":
    unittest.main()
