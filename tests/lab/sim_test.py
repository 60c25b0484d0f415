"""`tierswap sim`, as a user runs it. Its thousand seeds are a stage of their own in `make test`."""

import re
import unittest

from tests.harness.processes import tierswap


class Sim(unittest.TestCase):
    def test_seeds_give_the_same_runs_however_many_run_at_once(self):
        runs = [tierswap("sim", "--seeds", "1..40", "--paths", "--jobs", jobs).stdout for jobs in (2, 5)]
        self.assertIn("40 seeds passed", runs[0])
        self.assertEqual(runs[0], runs[1])

    def test_a_verbose_replay_is_the_same_run_request_for_request(self):
        quiet = tierswap("sim", "--seeds", "7")
        first, second = (tierswap("sim", "--seeds", "7..7", "-vv") for _ in range(2))
        self.assertEqual(first.stdout, quiet.stdout)
        self.assertIn("fault: ", first.stderr)
        self.assertEqual(first.stderr, second.stderr)

    def test_every_seed_can_restore_etcd_beside_lost_disks(self):
        paths = tierswap("sim", "--seeds", "1..20", "--mixed", "--paths").stdout
        self.assertRegex(paths, r"\b[1-9]\d seeds  sim: etcd goes back beside lost disks")

    def test_a_duplicated_host_that_loses_its_disk_amid_restores_keeps_its_pool_pages(self):
        done = tierswap("sim", "--seeds", "190", "--mixed", check=False)
        self.assertEqual(done.returncode, 0, done.stdout)

    def test_different_seeds_give_different_runs(self):
        self.assertNotEqual(tierswap("sim", "--seeds", "1").stdout, tierswap("sim", "--seeds", "2").stdout)

    def test_every_kind_of_request_meets_every_phase_of_a_move(self):
        counts = re.findall(r"(\d+) seeds  move: ", tierswap("sim", "--seeds", "1..200", "--paths").stdout)
        self.assertEqual(len(counts), 12)
        self.assertNotIn("0", counts)

    def test_drawn_scenarios_refuse_nothing_while_room_remains(self):
        self.assertIn("6 scenarios passed", tierswap("sim", "space", "--seeds", "1..6", "--fullness", "0.85").stdout)

    def test_a_host_that_refills_its_gaps_leaves_room_for_others_in_a_full_pool(self):
        self.assertRegex(tierswap("sim", "space", "--seeds", "1108").stdout, "95% full, 3 x .*: refused 0,")

    def test_a_bad_range_says_how_to_write_one(self):
        for seeds in ("9..1", "1..", "x", "1...4"):
            done = tierswap("sim", "--seeds", seeds, check=False)
            self.assertNotEqual(done.returncode, 0)
            self.assertIn("1..1000", done.stderr)


if __name__ == "__main__":
    unittest.main()
