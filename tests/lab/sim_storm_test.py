"""`tierswap sim storm`, on small clusters. Its times are simulated, so they are the same on any machine."""

import json
import unittest

from tests.harness.processes import tierswap


def storm(*options, hosts=5):
    small = ("--hosts", hosts, "--storm-hosts", 3, "--storm-vms", 87, "--pool-nodes", 4, "--seconds", 2)
    return json.loads(tierswap("sim", "storm", "--json", *small, *options).stdout)


class SimStorm(unittest.TestCase):
    def test_no_event_at_the_peak_refuses_a_page_or_costs_a_second(self):
        for event in ("power-loss", "crash", "add", "drain"):
            with self.subTest(event):
                found = storm("--event", event, "--pool-size", 2)
                self.assertEqual(found["refused"], 0)
                self.assertLess(found["swap_out_p999_ms"], 50)
                self.assertLess(found["swap_out_max_ms"], 1000)
                self.assertLess(found["bystander_fault_max_ms"], 1000)
                self.assertLess(found["grant_p99_ms"], 10)
                self.assertGreater(found["pages_checked"], 10000)
                self.assertEqual(found["etcd_conflicts"], 0)
                self.assertLess(found["unevenness_at_rest"], 1.2)

    def test_credit_returns_after_the_storm(self):
        found = storm("--event", "none", "--pool-size", 4)
        self.assertLess(found["advance_credit_at_rest_mib"], found["advance_credit_after_storm_mib"] / 2)

    def test_overload_slows_the_storm_and_spares_its_calm_neighbours(self):
        found = storm("--event", "none", "--intensity", 8)
        self.assertEqual(found["refused"], 0)
        self.assertGreater(found["guest_lateness_p50_ms"], 100)
        self.assertLess(found["swap_out_max_ms"], 1000)
        self.assertLess(found["neighbour_swap_out_p50_ms"], found["swap_out_p50_ms"] / 3)

    def test_a_host_costs_the_same_among_more_hosts(self):
        few, many = (storm("--event", "none", hosts=hosts) for hosts in (5, 20))
        self.assertEqual(many["calm_host_connections"], few["calm_host_connections"])
        self.assertLess(many["calm_host_memory_kib"], 1.2 * few["calm_host_memory_kib"])
        self.assertLess(many["etcd_calls_per_second"], 4 * few["etcd_calls_per_second"])

    def test_a_node_with_many_segments_restarts_and_finds_their_second_copies(self):
        report = tierswap("sim", "full-node", "--hosts", 10, "--segments", 10_000).stdout
        self.assertIn("Finding each second copy again", report)

    def test_an_impossible_storm_says_what_to_change(self):
        done = tierswap("sim", "storm", "--storm-vms", 3001, check=False)
        self.assertNotEqual(done.returncode, 0)
        self.assertIn("--storm-hosts", done.stderr)


if __name__ == "__main__":
    unittest.main()
