"""`tierswap bench` reports a storm apart from the guests beside it."""

import json
from pathlib import Path

from tests.harness.processes import ROOT
from tests.lab import bench_test
from tests.measurements.storm_row import row

STORM = f"""
[[guests]]
trace = "{ROOT}/workloads/traces/rush.csv.zst"
memory = "64MiB"
resident = "16MiB"
start_s = 1
"""


class StormReport(bench_test.BenchTest):
    def storm(self) -> Path:
        scenario = self.scenario(4)
        scenario.write_text(scenario.read_text() + STORM)
        return scenario

    def test_the_phases_of_a_storm_add_up_to_its_stall(self) -> None:
        result = self.bench(self.storm(), "--rest", "1")
        self.assert_right(result)
        storm, stall = result["storm"], result["storm"]["stall"]
        self.assertEqual((storm["guests"], storm["bystanders"]["guests"], storm["unfinished"]), (2, 6, 2))
        self.assertAlmostEqual(stall["mean"], result["groups"][1]["stall"]["mean"])
        self.assertGreater(stall["mean"], 0)
        self.assertAlmostEqual(sum(stall["tenths"]) / 10, stall["mean"], delta=0.01 * stall["mean"] + 0.002)
        self.assertEqual(storm["bystanders"]["fault_us"], result["groups"][0]["fault_us"])
        self.assertGreater(storm["load"]["host_threads"]["worker"]["cores"], 0)
        self.assertGreater(result["rested_disk_bytes_per_second"], 0)
        self.assertIn("in their first second", self.done.stdout)
        self.assertIn("bad 0/0/", row(result))

    def test_guests_that_only_loop_are_no_storm(self) -> None:
        self.assertIsNone(self.bench(self.scenario(2))["storm"])

    def test_capped_hosts_have_the_default_sharing_and_hold_no_more_than_their_cap(self) -> None:
        result = self.bench(self.storm(), "--limits", "capped")
        self.assert_right(result)
        self.assertEqual(result["limits"], "capped")
        for host in result["hosts"]:
            self.assertTrue(host["budget_bytes"] / 2 < host["peak_bytes"] <= host["budget_bytes"], json.dumps(host))
