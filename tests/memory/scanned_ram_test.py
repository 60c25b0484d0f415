"""A file scanner maps a paged guest's RAM through /proc, and reads all of it."""

import mmap
import os
import random
import unittest
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.debugger import Debugger
from tests.harness.idle_qemu import EMULATOR, IdleQemu
from tests.harness.known_bugs import known_bug
from tests.harness.memory_guest import PAGE, MemoryGuest, libc
from tests.harness.processes import wait_until

PAGES, RESIDENT = 4096, 512
SYS_PIDFD_GETFD = 438


def contents(page: int) -> bytes:
    return random.Random(page).randbytes(PAGE)


def scan(path_or_descriptor: Path | str | int) -> None:
    with open(path_or_descriptor, "rb") as file, mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as view:
        assert view.find(b"no such signature") == -1


class ScannedRam(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(sharing="none", etcd_nodes=1, pool_nodes=0))
        self.cluster.add_vm("guest", size=PAGES * PAGE)
        self.guest = MemoryGuest(self.cluster.vm("guest")["memory_socket"], PAGES, RESIDENT, is_patient=True)
        self.addCleanup(self.guest.close)
        for page in range(PAGES):
            self.guest.write(page, contents(page))

    def scan(self) -> None:
        scan(f"/proc/{os.getpid()}/fd/{self.guest.memory}")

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


@unittest.skipUnless(os.geteuid() == 0, "only root's daemon can page a QEMU")
class ScannedQemu(unittest.TestCase):
    """Its RAM has a lease."""

    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(sharing="none", etcd_nodes=1, pool_nodes=0, host_nvm="64MiB"))
        qemu = self.enterContext(IdleQemu(self.cluster, [EMULATOR, "-name", "web", "-m", 16], RESIDENT="4MiB"))
        qemu.paged_bytes()
        self.pid, self.written = qemu.pid(), random.randbytes(PAGES * PAGE)
        self.debugger = Debugger(self.pid)
        self.debugger.write(0, self.written)
        self.ram = next(link for link in Path(f"/proc/{self.pid}/fd").iterdir() if "tierswap-guest" in os.readlink(link))

    def test_it_keeps_every_page_although_its_daemon_is_down_meanwhile(self) -> None:
        self.cluster.kill("host/0")
        scan(self.ram)
        self.cluster.restart("host/0")
        self.assertEqual(self.debugger.count_wrong_pages(0, self.written), 0)

    @known_bug("G1", "pages read as zeros")
    def test_also_if_a_debugger_takes_its_descriptor(self) -> None:
        self.cluster.kill("host/0")
        process = os.pidfd_open(self.pid)
        self.addCleanup(os.close, process)
        scan(libc.syscall(SYS_PIDFD_GETFD, process, int(self.ram.name), 0))
        with ThreadPoolExecutor() as thread:
            wrong = thread.submit(self.debugger.count_wrong_pages, 0, self.written)
            if not wait([wrong], timeout=20).done:  # It rightly waits for its daemon.
                self.cluster.restart("host/0")
        self.assertEqual(wrong.result(), 0, "pages read as zeros")


if __name__ == "__main__":
    unittest.main()
