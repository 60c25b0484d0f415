"""Damage to a node's NVM file: one bad block loses nothing, and worse is refused without a change."""

import errno
import os
import random
import threading
import time
import unittest
import zlib
from contextlib import suppress
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.nbd_client import PAGE, READ, NbdClient, header
from tests.harness.processes import RECOVERY_S, run, wait_until

SECTOR = 512
PAGES = 1024


def sectors_of(image):
    return [image[at:at + SECTOR] for at in range(0, len(image), SECTOR)]


class BadBlocks(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(Cluster(etcd_nodes=1, host_nvm="64MiB", pool_node_nvm="64MiB"))
        self.uri = self.cluster.add_vm("vm0")
        self.file = self.file_of("host/0")
        self.contents = {}
        self.write(range(PAGES))

    def file_of(self, name):
        return max(Path(self.cluster.nodes[name]["data"]).iterdir(), key=lambda file: file.stat().st_size)

    def write(self, pages):
        with NbdClient(self.uri, RECOVERY_S) as disk:
            for page in pages:
                self.contents[page] = os.urandom(PAGE)
                self.assertEqual(disk.write(page * PAGE, self.contents[page]), 0)

    def write_and_find_frame(self, page):
        """Returns the offsets of the two copies of a frame that the write added to the journal."""
        before = sectors_of(self.file.read_bytes())
        self.write([page])
        first_seen = {}
        for number, sector in enumerate(sectors_of(self.file.read_bytes())):
            if sector != before[number] and not sector.startswith(b"tierswap"):
                if (number - first_seen.setdefault(sector, number)) * SECTOR >= PAGE:
                    return first_seen[sector] * SECTOR, number * SECTOR
        self.fail("the write left no frame with a copy in another block")

    def spoil(self, offset, damage, file=None):
        with (file or self.file).open("r+b") as disk:
            disk.seek(offset)
            disk.write(damage)

    def connect(self):
        with suppress(OSError):
            return NbdClient(self.uri, RECOVERY_S)

    def expect_every_page_back(self):
        self.cluster.restart("host/0")
        with wait_until(self.connect, self.cluster.logs, RECOVERY_S) as disk:
            wrong = [page for page, contents in self.contents.items() if disk.read(page * PAGE, PAGE) != contents]
        self.assertEqual(wrong, [])

    def expect_refusal(self, name):
        before = self.file_of(name).read_bytes()
        done = run(*self.cluster.nodes[name]["argv"], check=False, timeout=RECOVERY_S)
        self.assertNotEqual(done.returncode, 0)
        self.assertRegex(done.stderr, "the NVM is damaged.*empty the data folder.*loses")
        self.assertTrue(self.file_of(name).read_bytes() == before)

    def test_one_bad_block_of_the_journal_loses_nothing(self):
        """With etcd down while the pages are written, only the journal knows of them after a reboot."""
        for reboot, copy, damage in (False, 0, os.urandom(PAGE)), (True, 0, os.urandom(PAGE)), (True, 1, bytes(PAGE)):
            if reboot:
                self.cluster.kill("etcd/0")
            frame = self.write_and_find_frame(0)[copy]
            self.write(range(1, 64))
            self.cluster.kill("host/0")
            self.spoil(frame - frame % PAGE, damage)
            if reboot:
                self.cluster.forget_uptime("host/0")
                self.cluster.restart("etcd/0")
            self.expect_every_page_back()

    def test_a_host_that_has_lost_both_copies_waits_for_its_operator(self):
        copies = self.write_and_find_frame(0)
        self.cluster.kill("host/0")
        whole = self.file.read_bytes()
        for frame in copies:
            self.spoil(frame - frame % PAGE, bytes(PAGE))
        self.expect_refusal("host/0")
        self.cluster.forget_uptime("host/0")
        self.expect_refusal("host/0")
        self.file.write_bytes(whole)
        self.expect_every_page_back()

    def test_one_bad_bit_after_a_power_loss_does_not_undo_the_last_commit(self):
        pages = range(16)
        for _ in range(3):
            before = self.file.read_bytes()
            self.contents.update((page, os.urandom(PAGE)) for page in pages)
            with NbdClient(self.uri, RECOVERY_S) as disk:
                self.assertEqual(disk.write(0, b"".join(self.contents[page] for page in pages)), 0)
                self.cluster.kill("host/0")
            self.cluster.forget_uptime("host/0")
            after = self.file.read_bytes()
            records = [at for at in range(0, len(after), PAGE)
                       if after[at:at + PAGE] != before[at:at + PAGE] and len(zlib.compress(after[at:at + PAGE])) >= PAGE]
            self.spoil(records[-1] + 2000, bytes([after[records[-1] + 2000] ^ 1]))
            self.cluster.restart("host/0")
            errors = []
            with wait_until(self.connect, self.cluster.logs, RECOVERY_S) as disk:
                for page in pages:
                    if error := disk.ask(READ, page * PAGE, PAGE):
                        errors.append(error)
                    else:
                        self.assertTrue(disk.receive(PAGE) == self.contents[page], f"page {page} has gone back")
            self.assertIn(errors, ([], [errno.EIO]))

    def test_a_used_disk_without_superblocks_is_not_taken_for_a_blank_one(self):
        for name in "pool/0", "host/0":
            self.cluster.kill(name)
            file = self.file_of(name)
            for offset in 0, PAGE, file.stat().st_size - PAGE:
                self.spoil(offset, bytes(PAGE), file)
            self.expect_refusal(name)
            self.cluster.wipe(name)
            self.cluster.restart(name)
            wait_until(lambda: name not in {problem["node"] for problem in self.cluster.status()["problems"]
                                            if problem["code"] != "PAGES_LOST"}, self.cluster.logs, RECOVERY_S)

    def test_the_last_superblock_is_enough(self):
        self.cluster.kill("host/0")
        self.spoil(0, os.urandom(2 * PAGE))
        self.expect_every_page_back()


class UnmendableSegments(unittest.TestCase):
    """Blocks of one pool node go bad while another loses its disk, so some records have no good copy."""

    PAGES = 8192

    def setUp(self):
        # A DRAM tier would serve some pages that have no copy left, and they would seem to be lost only later.
        self.cluster = self.enterContext(
            Cluster(etcd_nodes=1, pool_nodes=4, host_dram="0", host_nvm="8MiB", pool_node_nvm="32MiB"))
        self.uri = self.cluster.add_vm("vm0", size=self.PAGES * PAGE)
        self.contents = [os.urandom(PAGE) for _ in range(self.PAGES)]
        with NbdClient(self.uri) as disk:
            for page, contents in enumerate(self.contents):
                self.assertEqual(disk.write(page * PAGE, contents), 0)
        time.sleep(2)

    def spoil_records(self, name, blocks):
        with (Path(self.cluster.nodes[name]["data"]) / "nvm0").open("r+b") as disk:
            image = disk.read()
            # Only ciphertext does not compress.
            sealed = [at for at in range(2 * PAGE, len(image) - PAGE, PAGE)
                      if len(zlib.compress(image[at:at + PAGE])) >= PAGE]
            for at in random.Random(1).sample(sealed, blocks):
                disk.seek(at)
                disk.write(os.urandom(PAGE))

    def wait_for_two_copies(self):
        def has_two_copies():
            status = self.cluster.status()
            return status["healthy"] and status["pool"]["single_copy_bytes"] == 0

        time.sleep(6)  # Every node must first have noticed the restart.
        wait_until(has_two_copies, "two copies of everything", patience_s=40)

    def lost_pages(self):
        lost = set()
        with NbdClient(self.uri) as disk:
            # All at once, since each lost page is tried for 2 s.
            requests = b"".join(header(READ, page * PAGE, PAGE, cookie=page) for page in range(self.PAGES))
            threading.Thread(target=disk.socket.sendall, args=[requests]).start()
            for page, error in (disk.next_reply() for _ in range(self.PAGES)):
                if error:
                    self.assertEqual(error, errno.EIO)
                    lost.add(page)
                else:
                    self.assertTrue(disk.receive(PAGE) == self.contents[page], f"page {page} is wrong")
        return lost

    def test_the_good_records_beside_a_bad_one_outlast_every_disk_in_turn(self):
        self.cluster.kill("pool/0", "pool/1")
        self.cluster.wipe("pool/1")
        self.spoil_records("pool/0", 40)
        self.cluster.restart("pool/0", "pool/1")
        self.wait_for_two_copies()
        lost = self.lost_pages()
        self.assertTrue(0 < len(lost) <= 2 * 40, f"{len(lost)} pages are lost, and a block has parts of two")
        for name in "pool/0", "pool/2", "pool/3", "pool/1":
            self.cluster.kill(name)
            self.cluster.wipe(name)
            self.cluster.restart(name)
            self.wait_for_two_copies()
            self.assertEqual(self.lost_pages() - lost, set(), f"lost with the disk of {name}")


if __name__ == "__main__":
    unittest.main()
