"""A daemon dies just after a swap-out. That commit is damaged, and the rollback marker is deleted, beneath the running guest."""

import os
import random
import signal
import threading
import time
import unittest
import zlib

from tests.harness.cluster import Cluster
from tests.harness.memory_guest import PAGE, MemoryGuest
from tests.harness.processes import RECOVERY_S, wait_until

HOST, PAGES, RESIDENT = "host/0", 2048, 256


def contents(page: int) -> bytes:
    return random.Random(page).randbytes(PAGE)


class DamagedSwapOut(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(sharing="none", etcd_nodes=1, host_dram=0, host_nvm="64MiB"))
        self.cluster.add_vm("vm", size=PAGES * PAGE)
        self.guest = MemoryGuest(self.cluster.vm("vm")["memory_socket"], PAGES, RESIDENT, is_patient=True)
        self.addCleanup(self.guest.close)
        self.host = self.cluster.node(HOST)

    def stop_just_after_a_swap_out(self) -> int:
        """Returns how many pages the guest has written. It slows down, so that no other commit follows that one."""
        for page in range(PAGES):
            before = self.guest.resident_pages()
            self.guest.write(page, contents(page))
            if page >= PAGES // 2:
                time.sleep(0.5 if page == PAGES // 2 else 0.01)
            if page > PAGES // 2 and self.guest.resident_pages() < before:
                self.host.signal(signal.SIGSTOP)
                return page + 1
        self.fail("nothing was swapped out")

    def flip_bit(self, offset: int) -> None:
        with (self.host.data / "nvm0").open("r+b") as file:
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)

    def test_the_guest_keeps_its_pages(self) -> None:
        written = self.stop_just_after_a_swap_out()
        self.cluster.kill(HOST)
        image = (self.host.data / "nvm0").read_bytes()
        # Only ciphertext does not compress, and a new disk fills in order.
        last_record = next(at for at in reversed(range(0, len(image), 512)) if image[at] and len(zlib.compress(image[at:at + 512])) > 520
                           and image.count(image[at:at + 512]) == 1)
        self.flip_bit(last_record)
        for marker in self.host.configured_path("runtime").glob("witness0"):
            os.unlink(f"/dev/shm/{marker.read_text().strip()}")
        self.guest.admitted = False
        self.cluster.restart(HOST)
        wait_until(lambda: self.guest.admitted or self.guest.stopped, self.cluster.logs, RECOVERY_S)
        self.assertIsNone(self.guest.stopped)
        self.flip_bit(last_record)
        right: list[bool] = []
        threading.Thread(target=lambda: right.extend(self.guest.read(page) == contents(page) for page in range(written)), daemon=True).start()
        wait_until(lambda: len(right) == written or self.guest.stopped, self.cluster.logs)
        self.assertEqual((self.guest.stopped, right.count(True)), (None, written))


if __name__ == "__main__":
    unittest.main()
