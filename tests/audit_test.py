"""A minute of the black-box audit, and proof that its checker notices doctored histories.

The whole audit is tests/audit/run.py.
"""

import subprocess
import sys
import unittest
from errno import EIO, ENOSPC
from pathlib import Path

AUDIT = Path(__file__).resolve().parent / "audit"
sys.path.insert(0, str(AUDIT))

import stamps
from check import check
from history import History, Request


class Audit(unittest.TestCase):
    def test_promises_hold_through_each_kind_of_fault(self):
        result = subprocess.run([sys.executable, AUDIT / "run.py", "short"], capture_output=True, text=True)
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)


def write(author, start, end, error=0, first=0, count=8, op="write"):
    return Request(author, "vm", op, first, count, start, end, error)


def read(saw, start, end, error=0):
    return Request(99, "vm", "read", 0, 8, start, end, error, saw if isinstance(saw, list) else [[saw, 8]])


def fault(do, target, start, end, **more):
    return {"do": do, "target": target, "start": start, "end": end, **more}


def status(at, granted=0, used=0, quota=8192, single=0):
    vm = dict(name="vm", host="host/0", size_bytes=8192, quota_bytes=quota, used_bytes=used, local_bytes=used, pool_bytes=0)
    pool = dict(capacity_bytes=100, granted_bytes=granted, used_bytes=0, single_copy_bytes=single)
    return at, at + 0.1, dict(healthy=True, problems=[], pool=pool, vms=[vm])


class DoctoredHistories(unittest.TestCase):
    """Each history begins with write 1, acknowledged and read back by second 4."""

    def verdict(self, *requests, faults=(), samples=(status(0),)):
        history = History([write(1, 1, 2), read(1, 3, 4), *requests], list(samples), {"vm": samples[-1][2]["vms"][0]})
        return " ".join(sorted({kind for kind, _ in check(history, list(faults))}))

    def test_old_contents(self):
        self.assertEqual(self.verdict(write(2, 5, 8), read(1, 6, 7)), "")
        self.assertEqual(self.verdict(write(2, 5, 6), read(1, 7, 8)), "stale")
        self.assertEqual(self.verdict(write(2, 5, 20), read(2, 6, 7), read(1, 8, 9)), "stale")
        self.assertEqual(self.verdict(write(2, 5, 6, op="trim"), read(1, 7, 8)), "stale")

    def test_no_fault_excuses_old_contents_or_zeros(self):
        for saw in 0, 1:
            self.assertEqual(self.verdict(write(2, 5, 6), read(saw, 9, 10), faults=[fault("wipe", "host/0", 7, 8)]), "stale")

    def test_foreign_contents(self):
        page = stamps.contents(1, 0, 8)
        self.assertEqual(self.verdict(read(stamps.authors(page, 0), 5, 6)), "")
        for doctored in page[:-1] + bytes([page[-1] ^ 1]), stamps.contents(1, 8, 8), stamps.contents(7, 0, 8):
            self.assertEqual(self.verdict(read(stamps.authors(doctored, 0), 5, 6)), "wrong")

    def test_torn_pages_and_lost_parts(self):
        self.assertEqual(self.verdict(write(2, 5, 8), read([[2, 4], [1, 4]], 6, 7)), "stale")
        halves = write(2, 5, 6, count=4), write(3, 5, 6, first=4, count=4)
        self.assertEqual(self.verdict(*halves, read([[2, 4], [3, 4]], 7, 8)), "")
        self.assertEqual(self.verdict(*halves, read([[1, 4], [3, 4]], 7, 8)), "stale")

    def test_unanswered_writes(self):
        for saw in 1, 2:
            self.assertEqual(self.verdict(write(2, 5, 6, None), read(saw, 7, 8)), "")
        self.assertEqual(self.verdict(write(2, 5, 6, None), read(1, 7, 8), read(2, 9, 10)), "stale")

    def test_refusals(self):
        cut, tight = [fault("cut", "host/0", 5, 20)], [status(0, quota=4096)]
        self.assertEqual(self.verdict(write(2, 5, 15, ENOSPC), faults=cut), "")
        self.assertEqual(self.verdict(write(2, 5, 15, ENOSPC), read(2, 21, 22), faults=cut), "stale")
        self.assertEqual(self.verdict(write(2, 5, 6, ENOSPC), faults=cut), "refused")
        self.assertEqual(self.verdict(write(2, 5, 15, ENOSPC), faults=[fault("kill", "pool/0", 5, 20)]), "refused")
        self.assertEqual(self.verdict(write(2, 5, 6, ENOSPC, first=8), samples=tight), "")
        self.assertEqual(self.verdict(write(2, 5, 6, ENOSPC), samples=tight), "refused")

    def test_losses(self):
        gone, wipe = read(None, 30, 31, EIO), fault("wipe", "host/0", 5, 6)
        pool_disks = [fault("wipe", "pool/0", 5, 6), fault("wipe", "pool/1", 20, 21)]
        self.assertEqual(self.verdict(gone, faults=[wipe]), "")
        self.assertEqual(self.verdict(gone, faults=pool_disks, samples=[status(10, single=1)]), "")
        self.assertEqual(self.verdict(gone, faults=pool_disks, samples=[status(10)]), "lost")
        self.assertEqual(self.verdict(gone, faults=[fault("power", "host/0", 5, 6), fault("wipe", "host/1", 5, 6)]), "lost")
        self.assertEqual(self.verdict(write(2, 7, 8), gone, faults=[wipe]), "lost")
        self.assertEqual(self.verdict(gone, faults=[{**wipe, "spares": {"vm": 1}}]), "lost")

    def test_waits(self):
        self.assertEqual(self.verdict(read(1, 5, 50), faults=[fault("pause", "host/0", 5, 45)]), "")
        self.assertEqual(self.verdict(read(1, 5, 50), faults=[fault("kill", "etcd/0", 5, 45)]), "no progress")

    def test_status(self):
        self.assertEqual(self.verdict(samples=[status(0, granted=101)]), "over capacity")
        self.assertEqual(self.verdict(samples=[status(0, used=12288)]), "over quota")
        self.assertEqual(self.verdict(samples=[status(7)], faults=[fault("kill", "pool/0", 5, 9)]), "false health")
