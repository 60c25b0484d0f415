"""A memory guest whose stored pages read wrong waits for them, and is not stopped."""

import os
import random
import re
import threading
import unittest
import zlib
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.memory_guest import PAGE, MemoryGuest
from tests.harness.processes import wait_until

PAGES, RESIDENT = 1024, 256


def contents(page):
    return random.Random(page).randbytes(PAGE)


class UnreadablePageTest(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(Cluster(sharing="none", etcd_nodes=1, host_dram=0))
        self.cluster.add_vm("vm0", size=PAGES * PAGE)
        self.guest = MemoryGuest(self.cluster.vm("vm0")["memory_socket"], PAGES, RESIDENT)
        self.addCleanup(self.guest.close)
        for page in range(PAGES):
            self.guest.write(page, contents(page))

        # The first hundred blocks of ciphertext. A guest's later writes go elsewhere, since the disk is mostly empty.
        self.disk = self.enterContext(open(Path(self.cluster.nodes["host/0"]["data"]) / "nvm0", "r+b", buffering=0))
        image = self.disk.read()
        self.places = [at + PAGE // 2 for at in range(0, len(image), PAGE) if len(zlib.compress(image[at:at + PAGE])) >= PAGE][:100]
        self.flip_bits()
        self.right = []
        self.reader = threading.Thread(target=lambda: self.right.extend(self.guest.read(page) == contents(page) for page in range(PAGES)), daemon=True)
        self.reader.start()
        self.report = wait_until(lambda: self.guest.stopped or self.unreadable(), self.cluster.logs)
        self.assertIsNone(self.guest.stopped)

    def flip_bits(self):
        for at in self.places:
            os.pwrite(self.disk.fileno(), bytes([os.pread(self.disk.fileno(), 1, at)[0] ^ 1]), at)

    def unreadable(self):
        return " ".join(str(problem) for problem in self.cluster.status()["problems"] if problem["code"] == "PAGE_UNREADABLE")

    def test_it_has_all_its_memory_once_they_read_right_again(self):
        self.assertIn(f"vm0 waits for page {len(self.right)},", self.report)
        self.assertFalse(self.cluster.status()["healthy"])
        self.flip_bits()
        wait_until(lambda: not self.reader.is_alive(), self.cluster.logs)
        self.assertEqual(self.right, [True] * PAGES)
        self.assertEqual(self.unreadable(), "")

    def test_the_command_that_status_names_ends_the_wait(self):
        self.cluster.command(*re.search("`tierswap ([^`]*)`", self.report)[1].split())
        self.assertIn("removed", wait_until(lambda: self.guest.stopped, self.cluster.logs))


if __name__ == "__main__":
    unittest.main()
