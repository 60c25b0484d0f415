"""`tierswap bench fleet` across machines, each of which is played by a loopback address."""

import json
import subprocess
import time
import unittest

from tests.harness.processes import PATIENCE_S, TIERSWAP, tierswap, wait_until
from tests.harness.scratch import scratch_folder
from tests.lab import parts_test

HOSTS = 3
SECONDS = 30  # Longer than any stall of `make soak`, so that some work falls within it.


class FleetParts(unittest.TestCase):
    def setUp(self) -> None:
        self.scratch = self.enterContext(scratch_folder())
        self.cluster = self.scratch / "cluster"
        etcd, pool, hosts = ([parts_test.free_machine() for _ in range(count)] for count in (1, 3, 2))
        tierswap(
            "bench", "fleet", "init", "--emulate", str(HOSTS), "--dir", self.cluster, "--etcd", *etcd,
            "--pool-nodes", ",".join(pool), "--hosts", ",".join(hosts),
            "--data", self.scratch / "data", "--runtime", self.scratch / "run",
        )
        self.etcd, self.pool, self.hosts = ([address.split(":")[0] for address in kind] for kind in (etcd, pool, hosts))

    def spawn(self, name: str, arguments: list[str]) -> subprocess.Popen[bytes]:
        log = self.enterContext(open(self.scratch / f"{name}.log", "w"))
        process = self.enterContext(subprocess.Popen([TIERSWAP, *arguments], stdout=log, stderr=log))
        self.addCleanup(process.kill)
        return process

    def log(self, name: str) -> str:
        return (self.scratch / f"{name}.log").read_text()

    def start_node(self, command: str, name: str) -> subprocess.Popen[bytes]:
        return self.spawn(name, [command, "--config", f"{self.cluster}/config/{name}/{command}.toml"])

    def part(self, machine: str, start_at: int) -> list[str]:
        return [
            "bench", "fleet", "--warmup", "0", "--seconds", str(SECONDS), "--cluster", str(self.cluster), "--part", machine,
            "--start-at", str(start_at), "--record", str(self.scratch / machine), "--dir", str(self.scratch), "--keep",
        ]

    def merge(self, machines: list[str]) -> subprocess.CompletedProcess[str]:
        records = [self.scratch / machine for machine in machines]
        return tierswap("bench", "fleet", "--json", self.scratch / "all.json", "--merge", *records, check=False)

    def await_line(self, parts: dict[str, subprocess.Popen[bytes]], words: str) -> None:
        """A part that makes no progress ends by itself."""
        for machine, part in parts.items():
            wait_until(lambda: words in self.log(machine) or part.poll() is not None, lambda: self.log(machine), 5 * PATIENCE_S)
            self.assertIn(words, self.log(machine))

    def test_the_parts_add_up_although_a_pool_nodes_machine_dies(self) -> None:
        self.start_node("etcd-member", "etcd0")
        nodes = [self.start_node("pool-node", f"pool{number}") for number in range(3)]
        wait_until(lambda: all("is serving" in self.log(f"pool{number}") for number in range(3)), "the nodes to serve")
        start_at, cue = int(time.time()), self.scratch / "cue"
        parts = {machine: self.spawn(machine, [*self.part(machine, start_at), "--cue", str(cue)]) for machine in self.hosts + self.pool + self.etcd}
        self.await_line(parts, "ready, and waiting")
        self.assertFalse(any("Measuring" in self.log(machine) for machine in parts))
        cue.touch()
        self.await_line(parts, "Measuring")
        nodes[0].kill()
        parts.pop(self.pool[0]).kill()
        for machine, part in parts.items():
            self.assertEqual(part.wait(PATIENCE_S), 0, self.log(machine))

        machines = list(parts)
        merged = self.merge(machines)
        self.assertEqual(merged.returncode, 0, merged.stderr)
        figures = json.loads((self.scratch / "all.json").read_text())
        counts = [figures[name] for name in ("hosts", "pool_nodes", "metered_pool_nodes", "wrong", "lost")]
        self.assertEqual(counts, [HOSTS, 3, 2, 0, 0])
        self.assertAlmostEqual(figures["work"]["pool_reads"]["offered"] / (500 * HOSTS * SECONDS), 1, delta=0.1)
        for name in ("done", "cores_per_pool_node", "etcd_cores", "written_bytes_per_pool_node_second"):
            self.assertGreater(figures[name], 0, name)
        self.assertGreater(figures["probe_us"]["count"], 0)

        self.assertIn("cover 1 of the 3 hosts", self.merge(machines[1:]).stderr)
        self.assertIn("two of the records", self.merge(machines + machines[:1]).stderr)
        self.assertIn("is not a record", self.merge(["etcd0.log"]).stderr)
        record = self.scratch / machines[0]
        record.write_text(json.dumps(json.loads(record.read_text()) | {"start_at": 1}))
        self.assertIn("differ in their start", self.merge(machines).stderr)

    def test_a_part_that_cannot_run_says_why(self) -> None:
        self.assertIn("has nothing on elsewhere", tierswap(*self.part("elsewhere", 1), check=False).stderr)
        self.assertIn("pool/1 does not run", tierswap(*self.part(self.pool[1], 1), check=False).stderr)
        self.start_node("pool-node", "pool1")
        wait_until(lambda: "does not run" not in tierswap(*self.part(self.pool[1], 1), check=False).stderr, "it to run")
        self.assertIn("after the start; start later", tierswap(*self.part(self.pool[1], 1), check=False).stderr)


if __name__ == "__main__":
    unittest.main()
