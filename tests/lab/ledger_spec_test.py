"""Checks lab/spec/ledger.pml with Spin: it holds with every rule, and fails without any one."""

import tempfile
import unittest

from tests.harness.processes import run
from tests.lab.spec_test import SPEC, rules_of

SMALL = (
    "NODES=0 STARTS=3 WRITES=3 RIVALS=1 ERA=1",
    "NODES=2 FAULTS=2 PROPOSALS=1 RESTARTS=1",
    "NODES=2 STARTS=2 MOVES=1 RIVALS=1",
    "NODES=2 STARTS=2 MOVES=2 MEMORY_GUEST=1",
    "NODES=3 FAULTS=2 IN_PIECES=1",
    "NODES=3 FAULTS=2 UNNOTICED=2 ONLY_EMPTY_DISKS=1",
    "NODES=3 FIRST_SET=3 PROPOSALS=1 FAULTS=1 ERA=2",
    "NODES=4 FAULTS=2 UNNOTICED=2 RIVALS=1",
    "NODES=4 FAULTS=3 ERA=3",
    "NODES=3 FIRST_SET=3 PROPOSALS=1 FAULTS=3 UNNOTICED=3 ERA=3 ONLY_EMPTY_DISKS=1",
    "NODES=2 STARTS=3 CUT_SHORT=1",
    "NODES=2 STARTS=2 ERA=4 CUT_SHORT=1",
    "NODES=3 FAULTS=1 UNNOTICED=1 RIVALS=1 ERA=2",
    "NODES=3 FAULTS=2 UNNOTICED=2 RIVALS=1 ONLY_EMPTY_DISKS=1",
    "NODES=3 FAULTS=1 UNNOTICED=1 DRAINS=1 IN_POOL=0",
    "NODES=3 FIRST_SET=3 ERA=3 WATCHED=1 IN_POOL=0",
    "NODES=3 FIRST_SET=3 FAULTS=1 UNNOTICED=1 RIVALS=1 ERA=2",
    "NODES=3 FAULTS=3 UNNOTICED=1 ALSO_NOTICED=1 ONLY_EMPTY_DISKS=1",
    "NODES=2 STARTS=2 CUT_SHORT=1 RIVALS=1 ERA=2",
    "NODES=0 WRITES=2 RESTARTS=1 RIVALS=1 ERA=2",
    "NODES=0 WRITES=2 RESTARTS=1 RIVALS=1 ERA=2 RECENT_COPY=1",
    "NODES=2 RIVALS=1 ERA=3",
    "NODES=3 FAULTS=1 DRAINS=1 RIVALS=1 ERA=2 ONLY_EMPTY_DISKS=1 IN_POOL=0",
)
LARGE = (
    "NODES=5 FIRST_SET=7 FAULTS=1 UNNOTICED=1 DRAINS=3 IN_POOL=0",
    "NODES=2 STARTS=3 IN_PIECES=1",
    "NODES=2 STARTS=2 MOVES=1 RIVALS=1 IN_PIECES=1",
    "NODES=2 STARTS=2 MOVES=1 WRITES=2 IN_POOL=0",
    "NODES=2 FAULTS=2 PROPOSALS=1 RIVALS=1 ERA=1",
    "NODES=3 MOVES=3 WRITES=2 RESTARTS=1",
    "NODES=3 FAULTS=2 STARTS=2",
    "NODES=3 FAULTS=3 COPIES=2",
    "NODES=3 STARTS=2 MOVES=1 COPIES=1",
    "NODES=3 FAULTS=2 RIVALS=1 ERA=2",
    "NODES=3 FIRST_SET=3 PROPOSALS=2 FAULTS=2 RESTARTS=1",
    "NODES=5 PROPOSALS=1 FAULTS=1",
    "NODES=2 STARTS=2 FAULTS=1 RIVALS=1 ERA=2",
    "NODES=5 PROPOSALS=1 RIVALS=1 ERA=2",
)
# An instance that needs the rule, where the default one does not.
NEEDED_BY = {
    "MAJORITY_OF_THE_SET": "IN_POOL=0",
    "DROP_ON_THREE": "FAULTS=2 UNNOTICED=2 ONLY_EMPTY_DISKS=1",
    "RECEIPT_NAMES_THE_BOOT": "FAULTS=1 RIVALS=1 IN_POOL=0",
    "DISK_LISTS_THE_DROPS": "RESTARTS=1",
    "BOTH_SETS_WHILE_IN_DOUBT": "NODES=5 PROPOSALS=1",
    "DISK_NOTES_THE_PROPOSAL": "NODES=5 PROPOSALS=1 RESTARTS=1",
    "WITNESS_REFUSES_EARLIER_EPOCHS": "RIVALS=1",
    "ROOT_REFUSES_EARLIER_EPOCHS": "RIVALS=1",
    "ONLY_THE_SAME_BOOT_VOUCHES": "FAULTS=1 UNNOTICED=1 IN_POOL=0",
    "ORDER_AFTER_A_LOST_MAJORITY": "FAULTS=2 IN_POOL=0",
    "CATALOG_REACHES_THE_FLOOR": "FAULTS=2 UNNOTICED=2 ONLY_EMPTY_DISKS=1",
    "ORDER_FOR_OTHER_LAST_WRITES": "NODES=0 STARTS=2",
    "RETURNING_DISK_TAKES_THE_CATALOG": "NODES=2 STARTS=2",
    "HEAD_BEFORE_SERVING": "NODES=0 STARTS=2",
    "CATALOG_BEFORE_SERVING": "NODES=2 STARTS=2 MOVES=1 IN_POOL=0",
    "LEASE_ENDS_BEFORE_THE_FIRST_HEAD": "RIVALS=1",
    "CATALOG_BEFORE_REUSE": "MOVES=1 IN_PIECES=1",
    "HEAD_BEFORE_REUSE": "MOVES=1 IN_PIECES=1",
    "GUEST_CHECKS_VERSION": "MEMORY_GUEST=1",
    "OLD_DISK_KEEPS_A_GUESTS_PAGES": "NODES=2 STARTS=2 MOVES=2 MEMORY_GUEST=1 IN_POOL=0",
    "ROLL_CALL_IN_A_NEW_ERA": "NODES=2 RIVALS=1 ERA=1",
    "START_HEARS_ALL_IN_A_NEW_ERA": "NODES=5 PROPOSALS=1 ERA=2",
    "ORDER_AFTER_THREE_LOSSES": "NODES=4 FAULTS=3 ONLY_EMPTY_DISKS=1",
    "BLIND_RECOVERY_NAMES_NO_CHANGE": "FAULTS=2 STARTS=2 IN_POOL=0 PROPOSALS=1",
    "FENCE_ON_TWO": "NODES=2 FAULTS=1 RIVALS=1 ERA=2",
    "RECOVERY_HEARS_ALL": "NODES=4 ERA=3 ONLY_EMPTY_DISKS=1",
    "ORDER_FOR_AN_UNSURE_PAIR": "FAULTS=2 ERA=3 ONLY_EMPTY_DISKS=1",
    "START_HEARS_THE_SET": "NODES=4 ERA=3",
    "ORDER_AFTER_A_LOST_PAIR": "NODES=4 FAULTS=2 ERA=3",
    "ORDER_AFTER_A_RESTORE": "ERA=1",
    "RETURNING_RECOVERED_DISK_IS_OLD": "NODES=2 STARTS=3 IN_PIECES=1",
    "ORDER_FOR_AN_UNNAMED_CATALOG": "NODES=2 STARTS=2 MOVES=1 IN_PIECES=1",
    "DISK_NOTES_THE_CATCH_UP": "NODES=2 STARTS=3 CUT_SHORT=1",
    "START_STAYS_IN_ITS_ERA": "ERA=4",
    "ROLL_CALL_NAMES_THE_BOOT": "FAULTS=1 UNNOTICED=1 RIVALS=1 ERA=2",
    "ORDER_FOR_A_FORGOTTEN_SET": "NODES=0 RIVALS=1 ERA=2",
    "ORDER_AFTER_A_COLD_START": "NODES=0 RIVALS=1 ERA=2 RECENT_COPY=1",
    "LAPSED_LEASE_NEEDS_THE_POOL": "NODES=2 RIVALS=1 ERA=3",
    "START_KEEPS_ITS_EPOCH": "NODES=2 RIVALS=1 ERA=3",
    "BEQUEST_SHOWS_A_LATER_FENCE": "FAULTS=1 DRAINS=1 RIVALS=1 ERA=2 ONLY_EMPTY_DISKS=1 IN_POOL=0",
    "LEASE_NAMES_THE_BOOT": "FAULTS=2 UNNOTICED=2 RIVALS=1 ONLY_EMPTY_DISKS=1",
    "DRAIN_HANDS_OVER_THE_HEAD": "FAULTS=1 UNNOTICED=1 DRAINS=1 IN_POOL=0",
    "START_READS_AGAIN_AFTER_A_DRAIN": "FAULTS=1 UNNOTICED=1 DRAINS=1 IN_POOL=0",
    "START_FINDS_THE_HANDED_HEAD": "NODES=5 FIRST_SET=7 FAULTS=1 UNNOTICED=1 DRAINS=1 IN_POOL=0",
    "START_HEARS_EVERY_NODE": "FIRST_SET=3 ERA=3 WATCHED=1 IN_POOL=0",
    "ORDER_BESIDE_A_LOST_MAJORITY": "FAULTS=3 UNNOTICED=1 ALSO_NOTICED=1 ONLY_EMPTY_DISKS=1",
}
REJECTED = (
    "TRY=ALL_NODES_BUT_ONE ERA=2 FAULTS=1 UNNOTICED=1 IN_POOL=0",
    "TRY=ONLY_THE_ROOTS_SET FIRST_SET=3 PROPOSALS=1 ERA=2 FAULTS=1 UNNOTICED=1 IN_POOL=0",
    "TRY=NO_ROLL_CALL_UNDER_A_LEASE NODES=2 STARTS=2 CUT_SHORT=1 RIVALS=1 ERA=2",
)
SLOW_RULES = {"BLIND_RECOVERY_NAMES_NO_CHANGE", "DISK_NOTES_THE_PROPOSAL"}
VIOLATION = "pan:1: assertion violated"


def search(instance: str, optimisation: str = "-O0") -> str:
    """Returns the verifier's report. It keeps a hash of 64 bits for each state."""
    with tempfile.TemporaryDirectory() as folder:
        run("spin", *(f"-D{option}" for option in instance.split()), "-a", SPEC / "ledger.pml", cwd=folder)
        run("gcc", optimisation, "-w", "-DSAFETY", "-DNOREDUCE", "-DHC4", "-DMEMLIM=4000", "-o", "pan", "pan.c", cwd=folder)
        return run("./pan", "-n", "-w24", cwd=folder, timeout=3600).stdout


class LedgerTest(unittest.TestCase):
    def expect_no_fault(self, *instances: str) -> None:
        for instance in instances:
            with self.subTest(instance):
                report = search(instance, "-O1")
                self.assertIn("errors: 0", report)
                self.assertNotRegex(report, "too small|not completed")

    def expect_needed(self, rules: set[str]) -> None:
        for rule in sorted(rules):
            with self.subTest(rule):
                self.assertIn(VIOLATION, search(f"WITHOUT={rule} {NEEDED_BY.get(rule, '')}"))


class SmallLedgers(LedgerTest):
    def test_no_page_is_stale_or_lost(self) -> None:
        self.expect_no_fault(*SMALL)

    def test_each_rule_is_needed(self) -> None:
        rules = set(rules_of("ledger.pml"))
        self.assertLessEqual(set(NEEDED_BY), rules)
        self.expect_needed(rules - SLOW_RULES)

    def test_one_fault_of_a_pool_node_needs_no_order(self) -> None:
        self.expect_no_fault("NEVER=AN_ORDER FAULTS=1 PROPOSALS=1")

    def test_each_rejected_shorter_wait_gives_a_stale_page(self) -> None:
        for instance in REJECTED:
            with self.subTest(instance):
                self.assertIn(VIOLATION, search(instance))

    def test_it_is_not_safe_merely_by_waiting(self) -> None:
        for claim in ("AN_ORDER FAULTS=2", "AN_OVERWRITE_WITHOUT_THE_POOL", "A_DISK_THAT_COMES_BACK NODES=2 STARTS=2",
                      "A_RECOVERY_FROM_A_NEW_SET FIRST_SET=3 PROPOSALS=1 FAULTS=1"):
            with self.subTest(claim):
                self.assertIn(VIOLATION, search(f"NEVER={claim}"))


class LargeLedgers(LedgerTest):
    def test_no_page_is_stale_or_lost(self) -> None:
        self.expect_no_fault(*LARGE)

    def test_each_rule_is_needed(self) -> None:
        self.expect_needed(SLOW_RULES)


if __name__ == "__main__":
    unittest.main()
