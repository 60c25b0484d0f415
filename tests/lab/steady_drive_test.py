"""`tierswap bench --steady-drive`: the nodes meet the stand-in's limits."""

import json
import tempfile
import unittest
from pathlib import Path
from typing import Any

from tests.harness.processes import ROOT, tierswap

POOL_RATE, UNDER_WAY = 512 << 10, 3 << 20

# Its guest would send the pool 75 MB at once. The run outlasts any pause of the machine.
FLOOD = f"""
duration_s = 31
warmup_s = 1
[cluster]
hosts = 1
pool_nodes = 2
etcd_nodes = 1
host_dram = "1MiB"
host_nvm = "32MiB"
pool_node_nvm = "256MiB"
[[guests]]
trace = "{ROOT}/workloads/traces/rush.csv.zst"
contents = "random"
memory = "96MiB"
resident = "8MiB"
start_s = 1
"""


class SteadyDrive(unittest.TestCase):
    def bench(self, scenario: str, *options: str) -> dict[str, Any]:
        scratch = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (scratch / "scenario.toml").write_text(scenario)
        done = tierswap("bench", scratch / "scenario.toml", "--steady-drive", "--json", scratch / "result.json", *options)
        self.assertIn("on stand-in drives", done.stdout)
        result: dict[str, Any] = json.loads((scratch / "result.json").read_text())
        self.assertEqual((result["wrong"], result["lost"], result["broken_promises"]), (0, 0, []))
        return result

    def test_each_node_goes_through_its_drive(self) -> None:
        drives = self.bench(FLOOD)["storm"]["load"]["drives"]
        self.assertGreater(drives["host"]["read_bytes_per_second"], 0)
        self.assertEqual(set(drives), {"host", "pool"})
        for drive in drives.values():
            self.assertGreater(drive["written_bytes_per_second"], 0)

    def test_a_limited_pool_takes_no_more_than_its_rate(self) -> None:
        result = self.bench(FLOOD, "--pool-rate", "512KiB")
        self.assertGreater(result["bytes"]["moved"], 0)
        # The report counts both copies.
        self.assertLessEqual(result["bytes"]["moved"], 2 * POOL_RATE * result["measured_seconds"] + UNDER_WAY)

    def test_a_limit_needs_the_steady_drive(self) -> None:
        done = tierswap("bench", ROOT / "workloads" / "smoke.toml", "--pool-rate", "1MiB", check=False)
        self.assertNotEqual(done.returncode, 0)
        self.assertIn("--steady-drive", done.stderr)
