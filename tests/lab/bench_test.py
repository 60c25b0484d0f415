"""`tierswap bench`: real guests on real clusters, with and without faults."""

import json
import os
import shutil
import signal
import subprocess
import tempfile
import unittest
from pathlib import Path

from tests.harness.processes import PATIENCE_S, ROOT, TIERSWAP, run, tierswap, wait_until

# Each guest swaps 12 MiB of incompressible pages, so three of them overflow a host's NVM.
SMALL = """
duration_s = {duration_s}
warmup_s = 1
[cluster]
hosts = 2
pool_nodes = 3
host_dram = "2MiB"
host_nvm = "32MiB"
pool_node_nvm = "160MiB"
[[guests]]
per_host = 3
trace = "{root}/workloads/traces/rotate.csv.zst"
contents = "random"
memory = "32MiB"
resident = "20MiB"
speed = 0.5
loop = true
warm = true
"""


def can_make_networks():
    as_user = [] if os.geteuid() == 0 else ["--map-root-user"]
    return run("unshare", *as_user, "--net", "true", check=False).returncode == 0


class BenchTest(unittest.TestCase):
    def setUp(self):
        self.scratch = Path(self.enterContext(tempfile.TemporaryDirectory(dir="/var/tmp")))
        self.data = self.scratch / "data"
        self.data.mkdir()

    def scenario(self, duration_s=3, faults=()):
        path = self.scratch / "small.toml"
        path.write_text(
            SMALL.format(root=ROOT, duration_s=duration_s)
            + "".join('[[faults]]\nat_s = %s\ndo = "%s"\ntarget = "%s"\nfor_s = %s\n' % f for f in faults)
        )
        return path

    def bench(self, scenario, *options, check=True, **environment):
        result = self.scratch / "result.json"
        self.done = tierswap(
            "bench", scenario, "--dir", self.data, "--json", result, *options,
            check=check, env={**os.environ, **environment},
        )
        self.assert_cleaned_up()
        return json.loads(result.read_text())

    def assert_cleaned_up(self):
        self.assertEqual(list(self.data.iterdir()), [])
        self.assertNotIn(str(self.data), run("sh", "-c", "cat /proc/[0-9]*/cmdline", check=False, errors="replace").stdout)

    def assert_right(self, result):
        self.assertEqual((result["wrong"], result["lost"], result["broken_promises"]), (0, 0, []))

    def for_both_kinds(self, scenario):
        """With no option the guests are memory guests wherever the machine allows them."""
        return [self.bench(scenario, *options) for options in ([], ["--guests", "nbd"])]


class WithoutFaults(BenchTest):
    def test_smoke_uses_all_three_tiers(self):
        for result in self.for_both_kinds(ROOT / "workloads" / "smoke.toml"):
            with self.subTest(result["contender"]):
                self.assert_right(result)
                self.assertEqual(result["refused"], 0)
                for tier in result["tiers"].values():
                    self.assertGreater(tier["swap_ins"], 0)
                self.assertTrue(0 < result["stall"]["mean"] <= result["stall"]["worst"] <= 1)
                self.assertGreater(result["bytes"]["nvm_written"], result["bytes"]["moved"])
                self.assertGreater(result["bytes"]["dirty"], 0)
                for guest in result["guests"]:
                    limit = (64000, 78080)[guest["group"]] * 1024
                    from_tier = 0 if "NBD" in result["contender"] else 6 << 20
                    self.assertTrue(limit / 2 < guest["peak_resident_bytes"] <= limit + from_tier)
                for host in result["hosts"]:
                    self.assertTrue(host["budget_bytes"] / 2 < host["peak_bytes"] <= host["budget_bytes"], host)
                    self.assertGreater(host["daemon_peak_bytes"], 0)

    @unittest.skipIf(len(os.sched_getaffinity(0)) < 2, "it needs two cores")
    def test_pool_nodes_keep_to_their_cores(self):
        scenario = self.scenario()
        scenario.write_text(scenario.read_text().replace("[cluster]", "[cluster]\npool_cores = 1"))
        result = self.scratch / "result.json"
        with subprocess.Popen([TIERSWAP, "bench", scenario, "--dir", self.data, "--json", result], stdout=subprocess.DEVNULL) as bench:
            wait_until(lambda: list(self.data.glob("*/cluster/cluster.json")), "the cluster has started")
            nodes = json.loads(next(self.data.glob("*/cluster/cluster.json")).read_text())["nodes"]
            cores = {node["name"]: os.sched_getaffinity(node["pid"]) for node in nodes}
        self.assertEqual(bench.returncode, 0)
        *others, last = sorted(os.sched_getaffinity(0))
        self.assertEqual(cores, {name: {last} if name.startswith("pool/") else set(others) for name in cores})
        figures = json.loads(result.read_text())
        self.assertTrue(0 < figures["pool_cpu_seconds"] < figures["cpu_seconds"], figures)
        self.assertTrue(0 < figures["busiest_pool_thread"] <= 1, figures)

    def test_the_causes_of_stall_add_up(self):
        page = self.scratch / "page.html"
        for options in ([], ["--guests", "nbd"]):
            result = self.bench(self.scenario(), "--html", page, *options)
            with self.subTest(result["contender"]):
                for guests in (result, *result["groups"]):
                    self.assertAlmostEqual(sum(cause["stall"] for cause in guests["stall_by_cause"].values()), guests["stall"]["mean"])
                paged = {"delivery", "lookup", "local_read", "unpack", "install"}
                self.assertLessEqual({"swap_in"} if "NBD" in result["contender"] else paged, result["stall_by_cause"].keys())
                for shown in (self.done.stdout, page.read_text()):
                    self.assertIn("Stall by cause", shown)

    def test_guests_flat_out_stay_within_a_tight_quota(self):
        scenario = self.scenario()
        scenario.write_text(scenario.read_text().replace("speed = 0.5", 'speed = 0\nquota = "13MiB"'))
        for result in self.for_both_kinds(scenario):
            with self.subTest(result["contender"]):
                self.assert_right(result)
                self.assertEqual(result["refused"] + result["refused_unmeasured"], 0)

    def test_a_busy_guest_borrows_from_idle_ones_only_with_shared_limits(self):
        scenario = self.scenario(6)
        scenario.write_text(scenario.read_text().replace("speed = 0.5", "speed = 0.0001\nturn_s = 60\nbusy_speed = 1"))
        for limits in ("fixed", "shared"):
            with self.subTest(limits):
                result = self.bench(scenario, "--limits", limits, "--overcommit", "4")
                self.assert_right(result)
                self.assertEqual(result["hosts"][0]["budget_bytes"], (3 * 8 + 2) << 20)
                most = max(guest["peak_resident_bytes"] for guest in result["guests"])
                self.assertEqual(most > (8 + 2) << 20, limits == "shared")


class WithFaults(BenchTest):
    def test_nothing_is_wrong_or_lost_while_nodes_fail(self):
        faults = [
            (2, "kill", "pool/0", 1), (2.5, "pause", "pool/0", 1), (3, "kill", "host/0", 0.5),
            (4, "wipe", "etcd/0", 1), (5, "rollback", "pool/1", 0.5), (6, "pause", "host/1", 1),
        ]
        for result in self.for_both_kinds(self.scenario(10, faults)):
            with self.subTest(result["contender"]):
                self.assert_right(result)
                self.assertEqual(result["lost_with_disk"], 0)
                self.assertEqual(len(result["faults"]), len(faults))
                self.assertGreater(result["swap_ins_judged"], 0)

    @unittest.skipUnless(can_make_networks(), "network namespaces are not allowed here")
    def test_guests_wait_out_a_cut_and_the_wait_counts_to_the_end(self):
        for result in self.for_both_kinds(self.scenario(12, [(2, "cut", "pool/*", 60)])):
            with self.subTest(result["contender"]):
                self.assert_right(result)
                self.assertGreater(result["faults"][0]["longest_wait_s"], 1)
                self.assertGreater(result["stall"]["worst"], 1 / 11)

    def test_only_local_pages_go_with_a_hosts_disk(self):
        faults = [(2, "wipe", "host/0", 0.5), (3, "rollback", "host/1", 0.5)]
        for result in self.for_both_kinds(self.scenario(6, faults)):
            with self.subTest(result["contender"]):
                self.assert_right(result)
                self.assertGreater(result["lost_with_disk"], 0)


class Peers(BenchTest):
    def test_peers_run_the_same_guests(self):
        for peer in ("nbdkit", "qemu-nbd"):
            with self.subTest(peer):
                page = self.scratch / "result.html"
                self.assert_right(self.bench(self.scenario(2), "--peer", peer, "--html", page))
                self.assertIn("<svg", page.read_text())

    def test_a_server_that_lies_or_fails_is_caught(self):
        for count, plugin in [("wrong", "null 32M"), ("lost", "--filter=error null 32M error-pread-rate=1")]:
            with self.subTest(count):
                impostor = self.scratch / "nbdkit"
                impostor.write_text(f"#!/bin/sh\nexec {shutil.which('nbdkit')} $1 $2 $3 $4 $5 --log=null {plugin}\n")
                impostor.chmod(0o755)
                path = f"{self.scratch}:{os.environ['PATH']}"
                result = self.bench(self.scenario(2), "--peer", "nbdkit", check=False, PATH=path)
                self.assertNotEqual(self.done.returncode, 0)
                self.assertGreater(result[count], 0)
                self.assertEqual(result["wrong"] + result["lost"], result[count])


class Misuse(BenchTest):
    def test_an_interrupted_run_cleans_up(self):
        command = [TIERSWAP, "bench", self.scenario(600, [(0, "pause", "pool/0", 600)]), "--dir", self.data]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as bench:
            wait_until(lambda: " of 600 s" in bench.stderr.readline() or bench.poll(), "the guests to run")
            bench.send_signal(signal.SIGINT)
            self.assertIn("interrupted", bench.communicate(timeout=PATIENCE_S)[1])
        self.assertNotEqual(bench.returncode, 0)
        self.assert_cleaned_up()

    def test_bad_input_is_refused_before_anything_starts(self):
        (self.scratch / "bad.csv").write_text("time_us,op,page\n5,W,1\n4,W,1\n")
        good = self.scenario().read_text()
        for text, options, advice in [
            (good.replace(f"{ROOT}/workloads/traces/rotate.csv.zst", "bad.csv"), [], "bad.csv: line 3"),
            (good.replace('memory = "32MiB"', 'memory = "24MiB"'), [], "set memory to at least"),
            (good, ["--dir", "/dev/shm"], "real disk"),
            (good, ["--json", "/no/such/folder/x.json"], "cannot write"),
        ]:
            with self.subTest(advice):
                (self.scratch / "bad.toml").write_text(text)
                done = tierswap("bench", self.scratch / "bad.toml", *options, check=False)
                self.assertNotEqual(done.returncode, 0)
                self.assertIn(advice, done.stderr)


if __name__ == "__main__":
    unittest.main()
