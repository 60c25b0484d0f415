"""A fault excuses only what it can cost. Each case pairs a right history with one that is doctored."""

import unittest
from errno import EIO, ENOSPC

from tests.campaign.campaign_test import ETCD, POOL, broken, event, loss, read, spans, write
from tests.campaign.conditions import Conditions
from tests.campaign.history import NEVER, READ, TRIM, History, Request
from tests.campaign.orders import calls_for

EIGHT = [f"pool/{n}" for n in range(8)]


class Losses(unittest.TestCase):
    def test_each_separate_failed_range_costs_a_page(self) -> None:
        for step, promise in (1, ""), (2, "P37"):
            errors = [Request(100 + n, 0, READ, 8 * step * n, 16, 30, 31, EIO) for n in range(28)]
            self.assertEqual(broken(*errors, events=[loss(5, pages=14)], pages=100, quota=100), promise)

    def test_a_read_since_the_count_exempts_only_its_own_page(self) -> None:
        for lost, promise in (1, ""), (2, "P28"):
            errors = [read(None, 30, 31, EIO, page) for page in range(lost)]
            self.assertEqual(broken(read(1, 12, 13), *errors, events=[loss(20, in_pool={0: (10, 4)})]), promise)

    def test_a_free_page_is_none_of_those_in_the_pool(self) -> None:
        for in_pool, promise in (2, ""), (3, "P28"):
            self.assertEqual(broken(write(2, 5, 6, page=3, kind=TRIM), read(None, 30, 31, EIO), events=[loss(20, in_pool={0: (10, in_pool)})]), promise)


class Waits(unittest.TestCase):
    def test_a_witness_that_could_be_replaced_is_no_reason_to_refuse(self) -> None:
        for nodes, died, promise in (8, 5, "P16"), (5, 5, "P16"), (4, 5, ""), (8, 95, ""):
            faults = spans("down", ETCD, 100, 200) + spans("down", EIGHT[:2], died, 200)
            self.assertEqual(broken(write(2, 150, 160, ENOSPC), faults=faults, pool=EIGHT[:nodes]), promise, (nodes, died))
            self.assertEqual(broken(write(2, 150, 160, ENOSPC), faults=faults + spans("down", ["host/0"], 5, 99), pool=EIGHT[:nodes]), "")

    def test_a_slow_node_excuses_no_more_than_a_dead_one(self) -> None:
        slow = spans("slow", POOL[:1], 5, 95)
        self.assertEqual(broken(read(1, 5, 95), faults=slow), "P24")
        self.assertEqual(broken(read(1, 5, 95), faults=slow + spans("down", POOL[1:2], 5, 95)), "")
        self.assertEqual(broken(read(1, 5, 95), faults=spans("slow", ["host/0"], 5, 95)), "")

    def test_a_dead_node_has_last_copies_only_if_another_was_harmed(self) -> None:
        for kind in "pool damage", "pool harm":
            for node, promise in ("pool/1", ""), ("pool/0", "P24"):
                self.assertEqual(broken(read(1, 5, 95), faults=spans("down", POOL[:1], 5, 95), events=[event(1, kind, node)]), promise)

    def test_and_only_until_the_scrub_has_passed(self) -> None:
        wait, dead, damage = read(1, 200, 290), spans("down", POOL[:1], 200, 290), event(1, "pool damage", "pool/1")
        self.assertEqual(broken(wait, faults=dead, events=[damage], end=300), "P24")
        self.assertEqual(broken(wait, faults=dead + spans("down", POOL[1:2], 50, 150), events=[damage], end=300), "")

    def test_no_read_is_answered_without_a_lease(self) -> None:
        for silent, sent, promise in (ETCD + POOL, 36, "P134"), (ETCD + POOL, 34, ""), (ETCD + POOL[:1], 36, ""), (POOL, 36, ""):
            self.assertEqual(broken(read(1, sent, 37), faults=spans("surely cut", silent, other="host/0")), promise)

    def test_only_a_new_boot_makes_a_host_wait_for_its_lease(self) -> None:
        start, boot = event(6, "start", "host/0"), event(5.5, "boot id", "host/0")
        for events, serves, promise in ([start], 8, ""), ([start], 40, "P24"), ([boot, start], 40, ""), ([boot, start], 8, "P116"), ([boot, start], 75, "P24"):
            self.assertEqual(broken(faults=spans("down", ["host/0"], 5, serves), events=events), promise)
        self.assertEqual(broken(faults=spans("down", ["host/0", *ETCD], 5, 75), events=[start]), "")


class Orders(unittest.TestCase):
    """The host is down from second 60, and asks at 90."""

    def is_due(self, order: str, *events: dict, cold_start: float | None = None) -> bool:
        faults = spans("down", ["host/0"], 60, NEVER) + (spans("down", ETCD, cold_start - 1, cold_start + 5) if cold_start else [])
        boots = [event(cold_start, "boot", member) for member in ETCD if cold_start]
        history = History(dict(hosts=[]), spans=spans("member", POOL, 0, NEVER) + faults, events=[*boots, *events])
        return calls_for(Conditions(history), order, "host/0", 90)

    def test_a_catalog_needs_one_only_after_a_lost_disk_in_a_new_era(self) -> None:
        self.assertTrue(self.is_due("trust-catalog", loss(61), cold_start=61))
        self.assertFalse(self.is_due("trust-catalog", loss(61)))
        self.assertFalse(self.is_due("trust-catalog", loss(61), cold_start=10))
        self.assertFalse(self.is_due("trust-catalog", loss(10), cold_start=61))
        self.assertFalse(self.is_due("trust-catalog", loss(61, "host/1"), cold_start=61))

    def test_a_disk_only_after_a_reboot_beside_a_restore(self) -> None:
        reboot, old_member = event(61, "boot", "host/0"), event(61, "etcd loss", "etcd/0")
        self.assertTrue(self.is_due("trust-disk", reboot, old_member, cold_start=61))
        self.assertFalse(self.is_due("trust-disk", reboot, cold_start=61))
        self.assertFalse(self.is_due("trust-disk", reboot, old_member))
        self.assertFalse(self.is_due("trust-disk", old_member, cold_start=61))

    def test_pages_are_given_up_only_after_harm_to_both_copies(self) -> None:
        self.assertTrue(self.is_due("discard-pages", loss(61), loss(61, None)))
        self.assertFalse(self.is_due("discard-pages", loss(61), cold_start=61))


if __name__ == "__main__":
    unittest.main()
