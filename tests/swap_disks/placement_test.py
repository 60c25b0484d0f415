"""Where pages end up under the heat policy, and the tools that judge it."""

import os
import random
import tempfile
import unittest
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.nbd_client import PAGE, NbdClient
from tests.harness.processes import ROOT, tierswap, wait_until

MIB = 1 << 20


def rows(text):
    """A table's lines, by their first word."""
    return {words[0]: words[1:] for line in text.splitlines() if (words := line.split())}


class Traces(unittest.TestCase):
    # Faults a second in one pass at 1.6x: naive's and the optimum's exactly, and the most for heat.
    PINNED = {
        "redis": (1971, 1035, 1450),
        "sqlite": (41419, 19022, 8500),
        "compile": (11761, 11200, 800),
        "sort": (64398, 52644, 14000),
        "pagerank": (280627, 104569, 10000),
        "node": (13738, 12138, 4000),
        "clang": (12497, 9577, 2700),
        "lld": (107296, 104866, 11000),
        "zstd": (30613, 30119, 1800),
    }

    def test_fault_rates_are_pinned(self):
        for name, (naive, optimum, most) in self.PINNED.items():
            with self.subTest(name):
                stats = tierswap("trace", "stats", ROOT / f"workloads/traces/{name}.csv.zst").stdout
                rates = list(map(int, rows(stats)["1.60x"][-3:]))
                self.assertEqual(rates[:2], [naive, optimum])
                self.assertLessEqual(rates[2], most)

    def test_heat_beats_naive_on_the_model(self):
        table = rows(tierswap("evaluate", ROOT / "workloads/pingpong.toml").stdout)
        counts = {name: dict(zip(table["policy"], table[name])) for name in ("naive", "heat")}
        for column in "faults", "pool":
            self.assertLess(int(counts["heat"][column]), int(counts["naive"][column]) / 4)
        self.assertLess(int(counts["heat"]["minor"]), int(counts["naive"]["minor"]))
        self.assertGreater(int(counts["heat"]["used"]), 0.8 * int(counts["heat"]["prefetched"]))

    def test_records_an_unmodified_program(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        tierswap("trace", "record", "-o", folder / "dd", "--", "dd", "if=/dev/urandom", "of=/dev/null", "bs=8M", "count=1")
        self.assertEqual(sorted(os.listdir(folder)), ["dd.csv.zst", "dd.pages.zst"])
        footprint = rows(tierswap("trace", "stats", folder / "dd.csv.zst").stdout)["footprint"]
        self.assertAlmostEqual(float(footprint[0]), 8.5, delta=0.5)

        failed = tierswap("trace", "record", "-o", folder / "false", "--", "false", check=False)
        self.assertIn("false failed", failed.stderr)
        self.assertEqual(len(os.listdir(folder)), 2)


class Tiers(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(Cluster(policy="heat", host_dram="1MiB", pool_node_nvm="256MiB"))

    def filled_vm(self, name, mib):
        client = self.enterContext(NbdClient(self.cluster.add_vm(name, f"{mib}MiB")))
        data = os.urandom(mib * MIB)
        for offset in range(0, len(data), MIB):
            self.assertEqual(client.write(offset, data[offset:offset + MIB]), 0)
        return client, data

    def pool_bytes(self, name):
        return next(vm["pool_bytes"] for vm in self.cluster.served_vms() if vm["name"] == name)

    def read_all(self, client, data):
        offsets = list(range(0, len(data), PAGE))
        random.shuffle(offsets)
        for offset in offsets:
            self.assertEqual(client.read(offset, PAGE), data[offset:offset + PAGE])

    def test_idle_pages_leave_for_the_pool_and_come_back_when_lastingly_hot(self):
        sleeper, data = self.filled_vm("sleeper", 2)
        other, noise = self.filled_vm("other", 64)

        def pushed_out():
            for offset in range(0, len(noise), MIB):
                other.write(offset, other.read(offset, MIB))
            return self.pool_bytes("sleeper") > 0.9 * len(data)  # A crumb is not worth a segment.

        def brought_back():
            self.read_all(sleeper, data)
            return self.pool_bytes("sleeper") == 0

        wait_until(pushed_out, "the idle VM to be in the pool")
        wait_until(brought_back, "the hot VM to be local")


if __name__ == "__main__":
    unittest.main()
