"""Two minutes of the black-box audit, and proof that its checker notices doctored histories.

`make audit` runs the whole audit.
"""

import ast
import math
import os
import subprocess
import unittest
from errno import EIO, ENOSPC
from pathlib import Path

from tests.audit import lanes, run, stamps
from tests.audit.check import check
from tests.audit.history import Access, History, Life, Limit, Request
from tests.harness.processes import module_command

AUDIT = Path(__file__).resolve().parent


class Audit(unittest.TestCase):
    def play(self, scenario):
        result = subprocess.run([*module_command("tests.audit.run"), scenario], capture_output=True, text=True)
        if result.returncode == run.SKIPPED:
            self.skipTest(result.stdout.splitlines()[0])
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)

    def test_promises_hold_through_each_kind_of_fault(self):
        self.play("short")

    def test_guests_that_race_their_pager_lose_no_store(self):
        self.play("hammered")

    def test_frees_that_overlap_stop_no_guest(self):
        self.play("overlapping_frees")

    def test_madv_dontneed_frees_nothing(self):
        self.play("unmapped_pages")


class Runner(unittest.TestCase):
    def test_every_scenario_is_found_under_a_name_of_its_own(self):
        written = [function.name for file in AUDIT.glob("*.py") if file.stem != "stages"
                   for function in ast.parse(file.read_text()).body
                   if isinstance(function, ast.FunctionDef)
                   and (ast.unparse(function.args) == "rig" or "(rig: Rig) -> None:" in ast.unparse(function))]
        self.assertCountEqual(run.SCENARIOS, written)

    def test_a_scenario_that_cannot_be_played_is_not_passed(self):
        without_nft = {**os.environ, "PATH": "/usr/bin"}
        result = subprocess.run([*module_command("tests.audit.run"), "partitions"], env=without_nft, capture_output=True, text=True)
        self.assertEqual(result.returncode, run.SKIPPED)
        self.assertEqual(result.stdout.splitlines()[-2:], ["skipped: partitions", "0 passed, 0 failed, 1 skipped"])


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


def verdict(*requests, faults=(), samples=(status(0),)):
    """Each history begins with write 1, acknowledged and read back by second 4."""
    history = History([write(1, 1, 2), read(1, 3, 4), *requests], list(samples), {"vm": samples[-1][2]["vms"][0]})
    return " ".join(sorted({kind for kind, _ in check(history, list(faults))}))


class DoctoredHistories(unittest.TestCase):
    verdict = staticmethod(verdict)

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
        late = write(2, 5, math.inf, None), read(1, 7, 8), read(2, 9, 10)
        self.assertEqual(self.verdict(*late, faults=[fault("power", "host/0", 5.5, 6)]), "stale")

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

    def test_a_refusal_needs_fewer_than_two_pool_nodes_in_reach(self):
        refused, four = write(2, 5, 15, ENOSPC), [f"pool/{n}" for n in range(4)]
        outages = [fault("kill", name, 5, 20, pool=four) for name in four]
        self.assertEqual(self.verdict(refused, faults=outages[:3]), "")
        self.assertEqual(self.verdict(refused, faults=outages[:2]), "refused")
        self.assertEqual(self.verdict(refused, faults=[fault("cut", "host/0", 5, 20, others="etcd/*")]), "refused")
        self.assertEqual(self.verdict(refused, faults=[fault("cut", "host/1", 5, 20)]), "refused")

    def test_or_etcd_to_be_down_while_fewer_than_three_witnesses_are_in_reach(self):
        refused, four = write(2, 5, 15, ENOSPC), [f"pool/{n}" for n in range(4)]
        etcd = [fault("kill", f"etcd/{n}", 5, 45, pool=four[:3]) for n in range(2)]
        node = fault("kill", "pool/0", 5, 45, pool=four[:3])
        self.assertEqual(self.verdict(refused, faults=[*etcd, {**node, "pool": four}]), "refused")
        self.assertEqual(self.verdict(refused, faults=[*etcd, node]), "")
        self.assertEqual(self.verdict(write(2, 5, 46), faults=[*etcd, node]), "")
        self.assertEqual(self.verdict(read(1, 5, 46), faults=[*etcd, node]), "no progress")
        self.assertEqual(self.verdict(refused, faults=[*etcd, {**node, "do": "cut", "others": "host/*"}]), "")
        for no_reason in etcd, [etcd[0], node], [*etcd, {**node, "do": "cut", "others": "pool/*"}]:
            self.assertEqual(self.verdict(refused, faults=no_reason), "refused")

    def test_damage_that_was_undone_excuses_nothing_afterwards(self):
        gone = read(None, 30, 31, EIO)
        self.assertEqual(self.verdict(gone, faults=[fault("misread", "host/0", 5, 35)]), "")
        self.assertEqual(self.verdict(gone, faults=[fault("misread", "host/0", 5, 25)]), "lost")

    def test_pool_pages_outlive_the_disk_of_their_host(self):
        gone, wipe, in_pool = read(None, 30, 31, EIO), fault("wipe", "host/0", 20, 21), status(10, used=8192)
        in_pool[2]["vms"][0].update(local_bytes=0, pool_bytes=8192)
        self.assertEqual(self.verdict(gone, faults=[wipe], samples=[in_pool]), "lost")
        self.assertEqual(self.verdict(write(2, 15, 16), gone, faults=[wipe], samples=[in_pool]), "")
        self.assertEqual(self.verdict(write(2, 25, 26), read(2, 27, 28), faults=[{**wipe, "spares": {"vm": 1}}]), "lost")

    def test_no_outage_casts_doubt_on_a_count_of_pool_pages(self):
        gone, wipe, in_pool = read(None, 30, 31, EIO), fault("wipe", "host/0", 20, 21), status(10, used=8192)
        in_pool[2]["vms"][0].update(local_bytes=0, pool_bytes=8192)
        in_pool[2]["healthy"] = False
        for targets in "host/0", "pool/0 pool/1", "pool/0", "host/1", "etcd/0":
            cuts = [fault("cut", target, 9, 19) for target in targets.split()]
            self.assertEqual(self.verdict(gone, faults=[*cuts, wipe], samples=[in_pool]), "lost", targets)
        from_etcd = fault("cut", "host/0", 9, 19, others="etcd/*")
        self.assertEqual(self.verdict(gone, faults=[from_etcd, wipe], samples=[in_pool]), "lost")

    def test_a_read_from_before_the_disk_was_lost_does_not_count_as_spared(self):
        self.assertEqual(self.verdict(read(1, 20.1, 20.2), faults=[fault("wipe", "host/0", 20, 21, spares={"vm": 1})]), "lost")

    def test_waits(self):
        for elsewhere in "host/1", "pool/0":
            self.assertEqual(self.verdict(read(1, 5, 50), faults=[fault("kill", elsewhere, 5, 45)]), "no progress")
        self.assertEqual(self.verdict(read(1, 5, 50), faults=[fault("pause", "host/0", 5, 45)]), "")
        self.assertEqual(self.verdict(read(1, 5, 50), faults=[fault("kill", "etcd/0", 5, 45)]), "no progress")

    def test_status(self):
        self.assertEqual(self.verdict(samples=[status(0, granted=101)]), "over capacity")
        self.assertEqual(self.verdict(samples=[status(0, used=12288)]), "over quota")
        self.assertEqual(self.verdict(samples=[status(7)], faults=[fault("kill", "pool/0", 5, 9)]), "false health")


def store(value, start, end):
    return Access(0, "store", 0, [7], start, end, value)


def load(body, start, end, word=0):
    return Access(0, "load", 0, [7], start, end, words=[word], bodies=[body])


def hammer(found, value, start, end, slip=None):
    return Access(0, "hammer", 0, [7], start, end, value, words=[found], slips=[] if slip is None else [(7, slip)])


def free(start, end):
    return Access(0, "free", 1, [7], start, end)


class DoctoredLives(unittest.TestCase):
    """Each guest may hold 10 pages, and has stored 1 and read it back by second 4."""

    def verdict(self, *accesses, faults=(), limits=(), deaths=(), **more):
        life = Life("x", "vm", 10, 0, 0.5, 100, accesses=dict(enumerate([store(1, 1, 2), load(1, 3, 4), *accesses])), **more)
        history = History(lives={"x": life}, limits=limits, deaths=deaths)
        return " ".join(sorted({kind for kind, _ in check(history, list(faults))}))

    def test_old_contents_and_zeros(self):
        self.assertEqual(self.verdict(store(2, 5, 6), load(2, 9, 10)), "")
        for saw in 0, 1:
            self.assertEqual(self.verdict(store(2, 5, 6), load(saw, 9, 10), faults=[fault("wipe", "host/0", 7, 8)]), "stale")

    def test_foreign_contents(self):
        body = lanes.body(5, 1, 7, 0)
        self.assertEqual(self.verdict(load(lanes.author(5, body, 7, 0), 5, 6)), "")
        for doctored in body[:-1] + bytes([body[-1] ^ 1]), lanes.body(6, 1, 7, 0), lanes.body(5, 1, 8, 0), bytes(8) + body[8:]:
            self.assertEqual(self.verdict(load(lanes.author(5, doctored, 7, 0), 5, 6)), "wrong")

    def test_frees(self):
        self.assertEqual(self.verdict(free(5, 6), load(0, 7, 8)), "")
        self.assertEqual(self.verdict(free(5, 6), load(1, 7, 8)), "stale")
        self.assertEqual(self.verdict(free(5, 20), load(1, 6, 7), load(0, 8, 9)), "")
        self.assertEqual(self.verdict(free(5, 20), load(0, 6, 7), load(1, 8, 9)), "stale")
        self.assertEqual(self.verdict(free(5, 8), load(1, 6, 7), load(1, 9, 10)), "stale")

    def test_a_store_may_fall_only_to_a_free_that_it_raced(self):
        for saw in 0, 2, stamps.GARBAGE:
            self.assertEqual(self.verdict(free(5, 8), store(2, 6, 7), load(saw, 9, 10)), "")
        self.assertEqual(self.verdict(free(5, 8), store(2, 6, 7), load(2, 9, 10), load(0, 11, 12)), "stale")
        self.assertEqual(self.verdict(free(5, 6), hammer(0, 2, 6, 7), load(0, 8, 9, word=2)), "")
        self.assertEqual(self.verdict(free(5, 6), hammer(0, 2, 6, 7), load(0, 8, 9, word=0)), "stale")

    def test_stores_undone_within_a_burst(self):
        self.assertEqual(self.verdict(hammer(0, 2, 5, 8, slip=0), free(6, 7)), "")
        self.assertEqual(self.verdict(hammer(0, 2, 5, 8, slip=0)), "stale")
        self.assertEqual(self.verdict(hammer(0, 2, 5, 8, slip=9), free(6, 7)), "stale")

    def test_stops(self):
        stuck, lost, wipe = Access(0, "load", 0, [7], 95), "page 7 of VM vm is lost", [fault("wipe", "host/0", 5, 6)]
        self.assertEqual(self.verdict(stuck, stop=(96, lost), faults=wipe), "")
        self.assertEqual(self.verdict(stuck, stop=(96, lost), faults=[fault("kill", "host/0", 5, 6)]), "stopped")
        self.assertEqual(self.verdict(stuck, stop=(96, lost), faults=[fault("wipe", "host/0", 0, 0.4)]), "stopped")
        self.assertEqual(self.verdict(stuck, stop=(96, ""), faults=wipe), "stopped")
        self.assertEqual(self.verdict(stop=(96, lost), faults=wipe), "stopped")
        self.assertEqual(self.verdict(deaths=[(96, "vm", -7)], faults=wipe), "stopped")

    def test_waits(self):
        self.assertEqual(self.verdict(load(1, 5, 50), faults=[fault("kill", "host/0", 5, 45)]), "")
        self.assertEqual(self.verdict(store(2, 5, math.inf), faults=[fault("wipe", "host/0", 5, 6)]), "no progress")
        self.assertEqual(self.verdict(swept=False), "no progress")

    def test_limits(self):
        self.assertEqual(self.verdict(frames=[(5, 6, 10, 11)]), "over the limit")
        self.assertEqual(self.verdict(frames=[(5, 6, 10, 11)], limits=[Limit("vm", 11, 5.5, 7)]), "")
        shrinking, lower = [(7, 8, 9, 10), (8, 9, 4, 9)], [Limit("vm", 4, 5, 6)]
        self.assertEqual(self.verdict(frames=shrinking + [(9, 10, 4, 4)], limits=lower), "")
        self.assertEqual(self.verdict(frames=shrinking + [(9, 10, 4, 5)], limits=lower), "over the limit")

    def test_a_lost_disk_excuses_one_small_and_short_excess(self) -> None:
        wipe = [fault("wipe", "host/0", 5, 6)]
        self.assertEqual(self.verdict(frames=[(7, 8, 10, 90)], faults=wipe), "")
        self.assertEqual(self.verdict(frames=[(7, 8, 10, 11)], faults=[fault("rollback", "host/0", 5, 6)]), "")
        self.assertEqual(self.verdict(frames=[(49, 50, 10, 11)], faults=[*wipe, fault("kill", "host/0", 8, 48)]), "")
        for frames in [(7, 8, 10, 91)], [(3, 4, 10, 11)], [(49, 50, 10, 11)]:
            self.assertEqual(self.verdict(frames=frames, faults=wipe), "over the limit")
        for other in fault("kill", "host/0", 5, 6), fault("corrupt", "host/0", 5, 6), fault("wipe", "pool/0", 5, 6), fault("wipe", "host/0", 0, 0.4):
            self.assertEqual(self.verdict(frames=[(7, 8, 10, 11)], faults=[other]), "over the limit")

    def test_budgets(self):
        def verdict(*holdings, faults=()):
            history = History([write(1, 1, 2), read(1, 3, 4)], holdings=[(at, "host/0", *held) for at, *held in holdings])
            return " ".join(kind for kind, _ in check(history, list(faults)))

        self.assertEqual(verdict((1, 10, 10)), "")
        self.assertEqual(verdict((1, 11, 10), faults=[fault("kill", "host/0", 0, 2)]), "over budget")
        self.assertEqual(verdict((1, 10, 10), (2, 9, 6), (9, 6, 6)), "")
        self.assertEqual(verdict((1, 10, 10), (2, 11, 6)), "over budget")
        self.assertEqual(verdict((1, 10, 10), (9, 7, 6)), "over budget")
