"""`tierswap bench` across machines, each of which is played by a loopback address."""

import json
import random
import re
import shutil
import socket
import subprocess
import time
import unittest

from tests.harness.processes import PATIENCE_S, ROOT, TIERSWAP, tierswap, wait_until
from tests.harness.scratch import scratch_folder
from tests.lab.bench_test import SMALL

NODES = {"etcd": ("etcd-member", 1), "pool": ("pool-node", 3), "host": ("host", 2)}
PARTS = ("host/0", "host/1", "pool")
POWER_LOSS = '[[faults]]\nat_s = 4\ndo = "kill"\ntarget = "host/1"\nfor_s = 1\n'
ENDLESS_S = 3600


def free_machine():
    """An address, with a port below those that the kernel hands out."""
    ip = "127.%d.%d.%d" % tuple(random.randrange(1, 255) for _ in range(3))
    with socket.create_server((ip, random.randrange(10000, 30000))) as probe:
        return "%s:%d" % probe.getsockname()


class PartsTest(unittest.TestCase):
    def setUp(self):
        self.scratch = self.enterContext(scratch_folder())
        self.cluster = self.scratch / "cluster"
        self.scenario = self.scratch / "small.toml"
        self.scenario.write_text(SMALL.format(root=ROOT, duration_s=8) + POWER_LOSS)
        self.machines = {kind: [free_machine() for _ in range(count)] for kind, (_, count) in NODES.items()}
        etcd, pool, hosts = map(",".join, self.machines.values())
        tierswap(
            "bench", "init", self.scenario, "--dir", self.cluster, "--etcd", etcd, "--pool-nodes", pool,
            "--hosts", hosts, "--data", self.scratch / "data", "--runtime", self.scratch / "run",
        )
        self.nodes = {f"{kind}/{n}": self.start_node(kind, n) for kind in NODES for n in range(NODES[kind][1])}
        wait_until(self.is_healthy, self.logs)
        self.start_at = int(time.time())
        # Host 1's guests run until the power goes, however late that is. Any that finished would free their pages.
        endless = self.scratch / "endless.toml"
        endless.write_text(SMALL.format(root=ROOT, duration_s=ENDLESS_S) + POWER_LOSS)
        self.parts = {name: self.start_part(name, endless if name == "host/1" else self.scenario) for name in PARTS}
        wait_until(lambda: all("ready, and waiting" in self.log_of(name) for name in PARTS), self.logs)
        (self.scratch / "cue").touch()

    def start(self, name, *arguments):
        with open(self.scratch / (name.replace("/", "") + ".log"), "a") as log:
            process = subprocess.Popen([TIERSWAP, *map(str, arguments)], stderr=log)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process

    def logs(self):
        return "".join(f"\n== {log.name}\n{log.read_text()[-700:]}" for log in sorted(self.scratch.glob("*.log")))

    def log_of(self, part):
        return (self.scratch / f"part-{part.replace('/', '')}.log").read_text()

    def start_node(self, kind, number):
        command = NODES[kind][0]
        return self.start(f"{kind}{number}", command, "--config", self.cluster / f"config/{kind}{number}/{command}.toml")

    def record_of(self, part):
        return self.scratch / (part.replace("/", "") + ".zst")

    def start_part(self, name, scenario):
        return self.start(
            f"part-{name}", "bench", scenario, "--guests", "nbd", "--part", name, "--cluster", self.cluster,
            "--start-at", self.start_at, "--record", self.record_of(name), "--history-dir", self.scratch / "ledger", "--cue", self.scratch / "cue",
        )

    def is_healthy(self):
        return '"healthy": true' in tierswap("status", "--cluster", self.cluster, "--json", check=False).stdout

    def is_power_loss_due(self):
        """Host 1's guests are past their warm-up, and four seconds into the scenario."""
        return any(int(second) >= 4 for second in re.findall(rf"(\d+) of {ENDLESS_S} s: ", self.log_of("host/1")))

    def cut_power(self, loses_disk):
        """Host 1 dies with its guests, and starts again."""
        wait_until(self.is_power_loss_due, self.logs)
        for process in (self.nodes["host/1"], self.parts["host/1"]):
            process.kill()
            process.wait()
        folder = "host-" + self.machines["host"][1].split(":")[1]
        shutil.rmtree(self.scratch / "run" / folder)
        if loses_disk:
            shutil.rmtree(self.scratch / "data" / folder)
        self.start_node("host", 1)
        self.parts["host/1"] = self.start_part("host/1", self.scenario)

    def merge(self, parts=PARTS):
        for part in self.parts.values():
            self.assertEqual(part.wait(PATIENCE_S), 0, self.logs())
        records = map(self.record_of, parts)
        return tierswap("bench", self.scenario, "--json", self.scratch / "all.json", "--merge", *records, check=False)

    def result(self):
        return json.loads((self.scratch / "all.json").read_text())

    def test_what_a_dead_machine_acknowledged_is_read_back_and_merged(self):
        self.cut_power(loses_disk=False)
        merged = self.merge()
        self.assertEqual(merged.returncode, 0, merged.stdout + merged.stderr)
        result = self.result()
        self.assertEqual([guest["host"] for guest in result["guests"]], [0, 0, 0, 1, 1, 1])
        self.assertEqual([0 < host["peak_bytes"] <= host["budget_bytes"] for host in result["hosts"]], [True, True])
        self.assertEqual((result["wrong"], result["lost"]), (0, 0))
        self.assertGreater(result["swap_ins_judged"], 3 * 8192)
        self.assertIn("the part host/1", self.merge(["host/0", "pool"]).stderr)

    def test_pages_that_did_not_outlive_their_machine_are_noticed(self):
        self.cut_power(loses_disk=True)
        self.assertNotEqual(self.merge().returncode, 0)
        self.assertGreater(self.result()["lost"], 0)
        self.assertEqual(self.result()["wrong"], 0)


if __name__ == "__main__":
    unittest.main()
