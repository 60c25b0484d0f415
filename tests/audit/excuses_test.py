"""A fault excuses only this page, this tier and this moment. Each case pairs a right history with one that is doctored."""

import unittest
from collections.abc import Iterable
from errno import EIO, ENOSPC

from tests.audit.audit_test import fault, read, status, verdict, write
from tests.audit.history import Request
from tests.audit.stamps import PAGE

EIGHT = [f"pool/{n}" for n in range(8)]


def failed_reads(pages: Iterable[int], at: float = 30, length: int = 1) -> list[Request]:
    return [Request(99, "vm", "read", 8 * page, 8 * length, at, at + 1, EIO) for page in pages]


def placed(at: float, local: int, pool: int) -> tuple:
    sample = status(at, used=(local + pool) * PAGE, quota=(local + pool) * PAGE)
    sample[2]["vms"][0].update(size_bytes=(local + pool) * PAGE, local_bytes=local * PAGE, pool_bytes=pool * PAGE)
    return sample


class Errors(unittest.TestCase):
    def test_a_misread_must_hide_every_copy(self) -> None:
        for targets, broken in ("host/0", ""), ("pool/0 pool/1", ""), ("host/1", "lost"), ("pool/0", "lost"), ("etcd/0 etcd/1", "lost"):
            self.assertEqual(verdict(*failed_reads([0]), faults=[fault("misread", name, 5, 35) for name in targets.split()]), broken, targets)
        in_turn = [fault("misread", "pool/0", 5, 30.4), fault("misread", "pool/1", 30.6, 35)]
        self.assertEqual(verdict(*failed_reads([0]), faults=in_turn), "lost")

    def test_a_misread_fails_no_write_of_a_whole_page(self) -> None:
        for count, broken in (4, ""), (8, "lost"):
            self.assertEqual(verdict(write(2, 30, 32, EIO, count=count), faults=[fault("misread", "host/0", 5, 35)]), broken)

    def test_a_page_that_has_outlived_its_hosts_disk_is_not_lost_later(self) -> None:
        for do, broken in ("wipe", "lost"), ("rollback", "lost"), ("corrupt", ""):
            self.assertEqual(verdict(read(1, 10, 11), *failed_reads([0], 1000), faults=[fault(do, "host/0", 5, 6)]), broken)

    def test_damage_costs_no_more_than_it_can_hold(self) -> None:
        def after(failures: list[Request], *faults: dict) -> str:
            return verdict(*failures, faults=faults, samples=[placed(0, 1000, 0)])

        block = fault("corrupt", "host/0", 5, 6)
        self.assertEqual(after(failed_reads(range(12)), block), "")
        self.assertEqual(after(failed_reads(range(13)), block), "lost")
        self.assertEqual(after(failed_reads(range(100)), {**block, "pages": 100}), "")
        self.assertEqual(after(failed_reads(range(24), length=2), block), "")
        self.assertEqual(after(failed_reads(range(0, 26, 2), length=2), block), "lost")
        self.assertEqual(after(failed_reads(range(13)), block, fault("corrupt", "host/0", 40, 41)), "lost")

    def test_damage_to_a_host_costs_no_pool_page(self) -> None:
        for local, broken in (2, ""), (1, "lost"):
            self.assertEqual(verdict(*failed_reads(range(2)), faults=[fault("corrupt", "host/0", 20, 21)], samples=[placed(10, local, 5)]), broken)

    def test_lost_pool_disks_cost_no_local_page(self) -> None:
        wipes = [fault("wipe", name, 5, 6) for name in EIGHT[:2]]
        for pool, broken in (2, ""), (1, "lost"):
            self.assertEqual(verdict(*failed_reads(range(2)), faults=wipes, samples=[placed(20, 5, pool)]), broken)


class Refusals(unittest.TestCase):
    def test_the_vm_must_have_been_at_its_quota(self) -> None:
        refused, tight = write(3, 7, 7.1, ENOSPC, first=8), [status(0, quota=PAGE)]
        self.assertEqual(verdict(refused, samples=tight), "")
        self.assertEqual(verdict(write(2, 5, 6, op="trim"), refused, samples=tight), "refused")
        self.assertEqual(verdict(write(2, 5, 8, op="trim"), refused, samples=tight), "")

    def test_an_overbooked_pool_must_be_full(self) -> None:
        for used, broken in (90, ""), (0, "refused"):
            sample = status(10)
            sample[2]["pool"]["used_bytes"] = used
            self.assertEqual(verdict(write(2, 5, 15, ENOSPC), faults=[fault("overbook", "pool/0", 0, 20)], samples=[sample]), broken)

    def test_two_nodes_must_be_away_together_until_the_end(self) -> None:
        for first, second, broken in (((5, 14), (5, 12), ""), ((0.1, 0.5), (6, 6.5), "refused"),
                                      ((5, 7), (5, 7), "refused"), ((13, 20), (13, 20), "refused")):
            self.assertEqual(verdict(write(2, 5, 15, ENOSPC), faults=[fault("kill", "pool/0", *first), fault("kill", "pool/1", *second)]), broken)

    def test_bad_blocks_are_no_reason(self) -> None:
        self.assertEqual(verdict(write(2, 5, 15, ENOSPC), faults=[fault("corrupt", name, 5, 20) for name in EIGHT[:2]]), "refused")

    def test_a_witness_that_could_be_replaced_is_no_reason(self) -> None:
        for nodes, died, broken in (8, 5, "refused"), (5, 5, "refused"), (4, 5, ""), (8, 95, ""):
            faults = [fault("kill", f"etcd/{n}", 100, 200, pool=EIGHT[:nodes]) for n in range(2)]
            faults += [fault("kill", name, died, 200, pool=EIGHT[:nodes]) for name in EIGHT[:2]]
            self.assertEqual(verdict(write(2, 150, 160, ENOSPC), faults=faults), broken, (nodes, died))
            self.assertEqual(verdict(write(2, 150, 160, ENOSPC), faults=[*faults, fault("kill", "host/0", 4.5, 99)]), "")


class Waits(unittest.TestCase):
    def test_two_nodes_must_be_away_together(self) -> None:
        first = fault("kill", "pool/0", 5, 100)
        self.assertEqual(verdict(read(1, 5, 105), faults=[first, fault("kill", "pool/1", 10, 200)]), "")
        self.assertEqual(verdict(read(1, 5, 205), faults=[first, fault("kill", "pool/1", 10, 200)]), "no progress")
        self.assertEqual(verdict(read(1, 5, 205), faults=[first, fault("kill", "pool/1", 110, 200)]), "no progress")

    def test_a_disk_does_not_wait_for_its_hosts_bad_blocks(self) -> None:
        self.assertEqual(verdict(read(1, 5, 100), faults=[fault("corrupt", "host/0", 5, 100)]), "no progress")


if __name__ == "__main__":
    unittest.main()
