"""`tierswap bench fleet`: emulated hosts on real pool nodes. No figure of speed is judged here."""

import json
import os
import signal
import subprocess
import tempfile
import time
import unittest
from pathlib import Path
from typing import Any

from tests.harness.processes import TIERSWAP, tierswap


class FleetTest(unittest.TestCase):
    seconds = 4

    def setUp(self) -> None:
        scratch = Path(self.enterContext(tempfile.TemporaryDirectory(dir="/var/tmp")))
        self.result = scratch / "result.json"
        self.data = scratch / "data"
        self.data.mkdir()
        self.command = ["bench", "fleet", "--hosts", "2", "--pool-nodes", "3", "--warmup", "0", "--seconds", str(self.seconds)]
        self.command += ["--dir", str(self.data), "--json", str(self.result)]

    def figures(self) -> Any:
        self.assertEqual(list(self.data.iterdir()), [])
        figures = json.loads(self.result.read_text())
        self.assertEqual((figures["wrong"], figures["lost"]), (0, 0))
        self.assertGreater(figures["pages_checked"], figures["work"]["pool_reads"]["finished"])
        return figures

    def assert_offered(self, figures: Any, **pages_a_second: int) -> None:
        """Work falls due at random, so these are within seven standard deviations."""
        self.assertEqual(figures["work"].keys(), pages_a_second.keys())
        for kind, rate in pages_a_second.items():
            self.assertAlmostEqual(figures["work"][kind]["offered"] / self.seconds / rate, 1, delta=0.25, msg=kind)


class Steady(FleetTest):
    def test_swap_disks_offer_their_load_to_the_pool(self) -> None:
        tierswap(*self.command, "--guests", "nbd")
        figures = self.figures()
        self.assert_offered(figures, pool_reads=1000, pool_changes=1000, local_writes=9000)
        self.assertTrue(0 < figures["done"] <= 1)
        for name in ("read_us", "commit_us"):
            self.assertTrue(0 < figures[name]["p50"] <= figures[name]["p99"], name)
        self.assertTrue(0 < figures["busiest_pool_thread"] <= 3 * figures["cores_per_pool_node"])
        reads_sent = figures["requests_per_host"]["read_segment"]["per_second"] * self.seconds * 2
        self.assertGreaterEqual(reads_sent, 0.9 * figures["work"]["pool_reads"]["finished"])

    def test_work_stays_offered_and_undone_while_the_pool_stands_still(self) -> None:
        with subprocess.Popen([TIERSWAP, *self.command], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as bench:
            assert bench.stderr
            self.assertTrue(any(line.startswith("Measuring") for line in bench.stderr))
            nodes = json.loads(next(self.data.glob("*/cluster/cluster.json")).read_text())["nodes"]
            pool = [node["pid"] for node in nodes if node["name"].startswith("pool/")]
            for pid in pool:
                os.kill(pid, signal.SIGSTOP)
            time.sleep(self.seconds + 1)
            for pid in pool:
                os.kill(pid, signal.SIGCONT)
            bench.communicate()
        self.assertEqual(bench.returncode, 0)
        figures = self.figures()
        self.assert_offered(figures, pool_reads=1000, pool_changes=1000)
        self.assertLess(figures["work"]["pool_reads"]["done"], 0.75)
        self.assertLess(figures["done"], 0.9)

    def test_every_page_is_still_read_after_a_pool_node_is_killed(self) -> None:
        tierswap(*self.command, "--kill-at", "1")
        self.assertEqual(self.figures()["metered_pool_nodes"], 2)


class Storm(FleetTest):
    seconds = 30  # These count work within the measurement, so it must be much longer than any stall of `make soak`.

    def test_a_quarter_of_the_hosts_write_new_pages_too(self) -> None:
        tierswap(*self.command, "--storm", "--storm-rate", "16384")
        figures = self.figures()
        self.assert_offered(figures, pool_reads=1000, pool_changes=1000, storm_writes=16384)
        self.assertGreater(figures["work"]["storm_writes"]["finished"], 0)
        self.assertGreater(figures["requests_per_host"]["put_segment"]["bytes_per_second"], 0)

    def test_a_small_host_frees_pages_so_that_its_storm_goes_on(self) -> None:
        tierswap(*self.command, "--storm", "--storm-rate", "8192", "--host-nvm", "16MiB", "--storm-nvm", "16MiB", "--rate", "600")
        figures = self.figures()
        self.assertAlmostEqual(figures["work"]["pool_reads"]["offered"] / self.seconds / 1200, 1, delta=0.1)
        pages_that_fit_without_a_free = 30 * 409
        self.assertGreater(figures["work"]["storm_writes"]["latency_us"]["count"] * 64, pages_that_fit_without_a_free)


class Senders(FleetTest):
    def test_they_store_all_their_segments_and_every_phase_is_timed(self) -> None:
        tierswap(*self.command, "--senders", "2", "--sender-size", "16MiB", "--vms", "3")
        figures = json.loads(self.result.read_text())
        self.assertEqual((figures["wrong"], figures["lost"], figures["hosts"]), (0, 0, 2))
        self.assertEqual(figures["senders"]["segment_us"]["count"], 16)
        self.assertAlmostEqual(figures["senders"]["stored_bytes"] / (32 << 20), 1, delta=0.01)
        for phase in ("start", "fill", "load", "storm", "check"):
            self.assertEqual(figures["phases"][phase]["count"], 2, phase)
        shares = [figures["machines"][0][name] for name in ("computing", "in_kernel", "stolen", "awaiting_disk", "idle")]
        self.assertAlmostEqual(sum(shares), 1)


if __name__ == "__main__":
    unittest.main()
