"""Checks the models in lab/spec with Spin: they hold with every rule, and fail without any one."""

import re
import tempfile
import unittest

from tests.harness.processes import ROOT, run

SPEC = ROOT / "lab" / "spec"
# One rule matters only to a second successor, and two only to a memory guest.
BOUNDS = {"CATALOG_BEFORE_SERVING": ["-DDAEMONS=3", "-DCATALOGS=1", "-DREFILLS=1"], "GUEST_CHECKS_VERSION": ["-DMEMORY_GUEST"],
          "CATALOG_OMITS_DEAD_SLOTS": ["-DMEMORY_GUEST"]}


def rules_of(model):
    text = (SPEC / model).read_text()
    return re.findall(r"#define (\w+) \d+", text[text.index("-DWITHOUT="):text.index("#ifndef WITHOUT")])


def search(model, *options):
    """Returns the verifier's report."""
    with tempfile.TemporaryDirectory() as folder:
        run("spin", *options, "-a", SPEC / model, cwd=folder)
        run("gcc", "-O1", "-w", "-DSAFETY", "-DCOLLAPSE", "-o", "pan", "pan.c", cwd=folder)
        return run("./pan", "-m100000", "-w23", cwd=folder, timeout=1200).stdout


class Models(unittest.TestCase):
    def expect_no_fault(self, model, *options):
        report = search(model, *options)
        self.assertIn("errors: 0", report)
        self.assertNotRegex(report, "too small|not completed")

    def test_local_reuse_keeps_every_live_record(self):
        self.expect_no_fault("local_reuse.pml")

    def test_pool_reuse_serves_no_stale_page_and_loses_no_settled_one(self):
        self.expect_no_fault("pool_reuse.pml")

    def test_a_guest_that_notes_its_versions_needs_no_catalog_before_an_overwrite(self) -> None:
        self.expect_no_fault("pool_reuse.pml", "-DMEMORY_GUEST")

    def test_a_catalog_that_comes_in_parts_is_the_one_that_was_made(self):
        self.expect_no_fault("catalog_parts.pml")

    def test_a_replaced_machine_answers_no_read_that_follows_its_successors_start(self):
        self.expect_no_fault("lease.pml")

    def test_yet_it_answers_while_its_successor_waits(self):
        self.assertIn("pan:1: assertion violated (successor!=", search("lease.pml", "-DREACH"))


class Rules(unittest.TestCase):
    def test_each_rule_is_needed(self):
        for model in "catalog_parts.pml", "lease.pml", "local_reuse.pml", "pool_reuse.pml":
            self.assertTrue(rules_of(model))
            for rule in rules_of(model):
                with self.subTest(rule):
                    self.assertIn("pan:1: assertion violated", search(model, f"-DWITHOUT={rule}", *BOUNDS.get(rule, [])))

    def test_reuse_needs_a_catalog_although_the_guest_notes_its_versions(self) -> None:
        self.assertIn("pan:1: assertion violated", search("pool_reuse.pml", "-DMEMORY_GUEST", "-DWITHOUT=CATALOG_BEFORE_REUSE"))


if __name__ == "__main__":
    unittest.main()
