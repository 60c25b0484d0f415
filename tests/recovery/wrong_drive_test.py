"""A start on the wrong drive loses nothing and stops no guest, as long as nobody writes."""

import contextlib
import random
import threading
import unittest

from tests.harness.cluster import Cluster
from tests.harness.idle_qemu import QEMU, IdleQemu
from tests.harness.memory_guest import PAGE, MemoryGuest
from tests.harness.nbd_client import NbdClient
from tests.harness.processes import TIERSWAP, wait_until

HOST = "host/0"
PAGES, RESIDENT = 2048, 256


def contents(page: int) -> bytes:
    return random.Random(page).randbytes(PAGE)


class WrongDrive(unittest.TestCase):
    """The old drive has all of the guest's pages. Only the right one has the swap disk's."""

    def setUp(self) -> None:
        self.cluster = cluster = self.enterContext(Cluster(pool_nodes=0, etcd_nodes=1, host_nvm="64MiB", host_dram="0", sharing="none"))
        self.uri = cluster.add_vm("disk", size=PAGES * PAGE)
        cluster.add_vm("web", size=PAGES * PAGE)
        self.guest = self.enterContext(contextlib.closing(MemoryGuest(cluster.vm("web")["memory_socket"], PAGES, RESIDENT)))
        for page in range(PAGES):
            self.guest.write(page, contents(page))
        self.old = cluster.snapshot(HOST)
        with NbdClient(self.uri) as disk:
            self.assertEqual(disk.write(0, contents(PAGES)), 0)
        cluster.kill(HOST)
        self.right = cluster.node(HOST).data.rename(cluster.scratch / "right")
        cluster.node(HOST).data.mkdir(0o700)

    def assert_whole_on_the_right_drive(self) -> None:
        self.cluster.crash(HOST, lambda name: self.cluster.roll_back(name, self.right))
        with NbdClient(self.uri) as disk:
            self.assertTrue(disk.read(0, PAGE) == contents(PAGES))
        self.assertFalse(self.guest.stopped)
        self.assertEqual([page for page in range(PAGES) if self.guest.read(page) != contents(page)], [])

    def test_a_guest_that_reads_does_not_make_it_final(self) -> None:
        self.cluster.roll_back(HOST, self.old)
        self.cluster.restart(HOST)
        for page in range(PAGES // 2):
            self.assertTrue(self.guest.read(page) == contents(page))
        self.assert_whole_on_the_right_drive()

    def test_a_guest_waits_for_a_page_that_it_lacks(self) -> None:
        reader = threading.Thread(target=self.guest.read, args=[self.guest.first_absent_page()], daemon=True)
        reader.start()
        self.cluster.restart(HOST)
        wait_until(lambda: self.guest.stopped or "PAGE_UNREADABLE" in str(self.cluster.status()["problems"]), self.cluster.logs)
        self.assertFalse(self.guest.stopped)
        self.assert_whole_on_the_right_drive()
        reader.join()


class Unpaging(unittest.TestCase):
    """The host is on an old drive, which has all of a QEMU's pages. Only the right one has the swap disk's."""

    def setUp(self) -> None:
        self.cluster = cluster = self.enterContext(Cluster(pool_nodes=0, etcd_nodes=1, host_nvm="128MiB", host_dram="0", sharing="none"))
        self.uri = cluster.add_vm("disk", size=PAGES * PAGE)
        cluster.add_vm("web", size="32MiB")
        image = cluster.scratch / "image"
        image.write_bytes(b"".join(map(contents, range(PAGES))))
        self.qemu = self.enterContext(IdleQemu(cluster, [
            TIERSWAP, "run", "web", "--resident", "4MiB", "--", QEMU, "-m", 32, "-device", f"loader,file={image},addr=0x1000000,force-raw=on"]))
        self.assertGreater(self.qemu.paged_bytes(), 0)
        cluster.crash(HOST)  # A new pager leaves an idle guest's pages where they are.
        old = cluster.snapshot(HOST)
        with NbdClient(self.uri) as disk:
            self.assertEqual(disk.write(0, contents(PAGES)), 0)
        self.right = cluster.snapshot(HOST)
        cluster.crash(HOST, lambda name: cluster.roll_back(name, old))

    def test_it_is_refused_and_the_right_drive_stays_whole(self) -> None:
        order = self.cluster.command("vm", "unpage", "web", check=False)
        self.cluster.crash(HOST, lambda name: self.cluster.roll_back(name, self.right))
        with NbdClient(self.uri) as disk:
            self.assertTrue(disk.read(0, PAGE) == contents(PAGES))
        self.assertIn("old or empty drive", order.stderr)
        self.cluster.command("vm", "unpage", "web")

    def test_it_works_once_the_operator_has_changed_a_vm(self) -> None:
        self.cluster.command("vm", "set", "web", "--weight", 1)
        self.cluster.command("vm", "unpage", "web")
        self.assertEqual(self.qemu.monitor("query-status")["status"], "prelaunch")


if __name__ == "__main__":
    unittest.main()
