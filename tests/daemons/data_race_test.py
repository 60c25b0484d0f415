"""Runs the daemons under ThreadSanitizer, while guests race their faults and disks their requests against moves, frees, changes of limits and restarts."""

import contextlib
import random
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.memory_guest import PAGE, MemoryGuest
from tests.harness.nbd_client import READ, TRIM, WRITE, NbdClient, header
from tests.harness.processes import PATIENCE_S, TIERSWAP, run, wait_until

SANITIZED = Path(f"{Path(TIERSWAP).parent}-threads/tierswap")
PAGES, RESIDENT, THREADS = 4096, 1024, 2


class DataRaces(unittest.TestCase):
    def setUp(self):
        if "ThreadSanitizer" in (refusal := run(SANITIZED, "--version", check=False).stderr):
            self.skipTest(refusal)  # A container may forbid the address space that it needs.
        self.cluster = self.enterContext(Cluster(program=SANITIZED, etcd_nodes=1, host_dram="1MiB", host_nvm="8MiB", pool_node_nvm="64MiB"))
        self.done = threading.Event()
        self.accesses = 0

    def work(self, guest, pages):
        """Runs of pages in order are prefetched by the workers, and single pages are read by the fault thread."""
        dice, expected = random.Random(pages.start), dict.fromkeys(pages, bytes(PAGE))
        while not self.done.is_set():
            first = dice.randrange(len(pages))
            for page in pages[first:first + dice.choice([1] * 30 + [200])]:
                assert guest.read(page) == expected[page], f"page {page} is wrong"
                if (roll := dice.random()) < 0.4:
                    expected[page] = dice.randbytes(dice.randrange(1, PAGE)).ljust(PAGE, b"\0")
                    guest.write(page, expected[page])
                elif roll < 0.42:
                    expected[page] = bytes(PAGE)
                    guest.free(page)
                self.accesses += 1

    def assert_no_report(self):
        for log in self.cluster.dir.glob("logs/*.log"):
            _, found, report = log.read_text().partition("WARNING: ThreadSanitizer")
            self.assertFalse(found, f"{log.name}: {report[:6000]}")

    def test_there_are_none(self):
        guests = []
        for name in "vm0", "vm1":
            self.cluster.add_vm(name, size=PAGES * PAGE)
            guests.append(MemoryGuest(self.cluster.vm(name)["memory_socket"], PAGES, RESIDENT))
            self.addCleanup(guests[-1].close)
        share = PAGES // THREADS
        changes = [
            lambda: self.cluster.command("vm", "set", "vm0", "--resident", RESIDENT * PAGE // 2),
            lambda: self.cluster.crash("host/0"),
            lambda: self.cluster.crash("pool/0"),
            lambda: self.assertGreater(self.cluster.vm("vm0")["pool_bytes"], 0),
        ]
        with ThreadPoolExecutor(len(guests) * THREADS) as threads:
            workers = [threads.submit(self.work, guest, range(first, first + share)) for guest in guests for first in range(0, PAGES, share)]
            try:
                for change in changes:
                    for _ in range(12):
                        goal = self.accesses + PAGES // 4
                        wait_until(lambda: self.accesses > goal or any(worker.done() for worker in workers), self.cluster.logs)
                    change()
            finally:
                self.done.set()
            for worker in workers:
                worker.result(PATIENCE_S)
        self.cluster.command("vm", "rm", "vm0", "--force")
        self.assert_no_report()

    def use_disk(self, uri, seed):
        """All connections use the same pages, and each hangs up on a last request. Long ones go to the workers."""
        dice = random.Random(seed)
        with contextlib.suppress(ConnectionError, FileNotFoundError):
            while not self.done.is_set():
                with NbdClient(uri) as client:
                    for _ in range(20):
                        length = dice.choice([100, PAGE, PAGE, 64 * PAGE])
                        offset, data = dice.randrange(PAGES - 64) * PAGE, dice.randbytes(length)
                        assert client.write(offset, data) == 0
                        assert len(client.read(dice.randrange(PAGES - 64) * PAGE, length)) == length
                        self.accesses += 1
                    assert client.ask(TRIM, offset, 8 * PAGE) == 0
                    client.socket.sendall(header(READ, offset, 64 * PAGE) + header(WRITE, offset, length) + data)

    def test_swap_disks_have_none(self):
        uris = [self.cluster.add_vm(name, size=PAGES * PAGE) for name in ("vm0", "vm1")]
        changes = [
            lambda: self.cluster.crash("pool/0"),
            lambda: self.assertGreater(self.cluster.vm("vm0")["pool_bytes"], 0),
            lambda: self.cluster.command("vm", "rm", "vm0", "--force"),
        ]
        with ThreadPoolExecutor(len(uris) * THREADS) as threads:
            clients = [threads.submit(self.use_disk, uri, seed) for seed, uri in enumerate(uris * THREADS)]
            try:
                for change in changes:
                    for _ in range(4):
                        goal = self.accesses + 100
                        wait_until(lambda: self.accesses > goal or any(client.done() for client in clients), self.cluster.logs)
                    change()
            finally:
                self.done.set()
            for client in clients:
                client.result(PATIENCE_S)
        self.cluster.wait_healthy()
        self.assert_no_report()


if __name__ == "__main__":
    unittest.main()
