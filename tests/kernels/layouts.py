"""Random layouts of bindings, cpusets, cgroups and unpaged guests, on two NUMA nodes that are both short.

All guests write their RAM at once, and the daemon may be restarted meanwhile. A start or an order may be refused by name. Nothing may be killed,
and every byte must read right. For other seeds than the usual ones:

    python3 -m tests.kernels.boot 6.12 --nodes=2 -- env SEEDS=100..130 python3 -m unittest tests.kernels.layouts
"""

import json
import os
import random
import unittest
from pathlib import Path

from tests.harness.bare_guests import MIB, in_background
from tests.harness.processes import wait_until
from tests.kernels.short_machine import MPOL_BIND, MPOL_INTERLEAVE, Guest, ShortMachineTest, free_mib_on, inside, with_policy

FIRST_SEED, LAST_SEED = map(int, os.environ.get("SEEDS", "1..4").split(".."))
REFUSALS = "has room for|left to promise|do not fit beside"


class Layout(ShortMachineTest):
    nvm = "1GiB"  # More than any layout could borrow.

    def setUp(self) -> None:
        super().setUp()
        self.story: list[str] = []

    def start_one(self, pick: random.Random, name: str, slices: list[Path], is_stock: bool) -> Guest | None:
        """Nothing can keep a stock QEMU from a place that is too small, so it is the first guest, and fits any."""
        mib = pick.choice([64, 96] if is_stock else [96, 160, 224])
        entitled_mib = None if is_stock else pick.choice([mib // 4, mib * 5 // 8, mib])
        way, node = pick.choice(["free", "host-nodes", "cpuset", "membind", "interleave"]), pick.choice([0, 1, 1])
        cgroup = self.cgroup(f"{pick.choice(slices).name}/{name}", {"cpuset.mems": node} if way == "cpuset" else {})
        policy = {"membind": with_policy(MPOL_BIND, node), "interleave": with_policy(MPOL_INTERLEAVE, 0, 1)}.get(way, [])
        guest = self.start(name, mib, entitled_mib, [*inside(cgroup), *policy], node if way == "host-nodes" else None)
        refusal = guest.failure()
        self.story.append(f"{cgroup.parent.name}/{name}: {mib} MiB, entitled to {entitled_mib}, {way} {node}{', refused' if refusal else ''}")
        if refusal:
            self.assertRegex(refusal, REFUSALS)
        return None if refusal else guest

    def await_census(self, name: str) -> None:
        wait_until(lambda: name in {guest["name"] for guest in json.loads(self.cluster.command("vm", "ls", "--unpaged", "--json").stdout)}, name)

    def play(self, seed: int) -> None:
        pick = random.Random(seed)
        self.addCleanup(lambda: print(f"seed {seed}:", "; ".join(self.story), flush=True))
        for node in 0, 1:
            self.leave_on_node(node, pick.choice([256, 352, 512]))
            self.story.append(f"node {node} has {free_mib_on(node)} MiB")
        limit = pick.choice([320, 416])
        slices = [self.cgroup("open"), self.cgroup(f"limit{limit}", {"memory.max": limit * MIB})]
        has_stock = pick.random() < 0.5
        guests = []
        for number in range(pick.randint(3, 4)):
            is_stock, unpages = has_stock and number == 0, pick.random() < 0.25
            if guest := self.start_one(pick, f"web{number}", slices, is_stock):
                guests.append(guest)
                if is_stock:
                    self.await_census(guest.name)
                elif unpages:
                    refusal = self.cluster.command("vm", "unpage", guest.name, check=False).stderr
                    self.story.append(refusal.strip() or "is unpaged")
                    self.assertRegex(refusal, f"^$|{REFUSALS}")
        early = [guest for guest in guests if pick.random() < 0.4]
        self.fill_together(early)
        filling = in_background(lambda: self.fill_together(guests))
        if pick.random() < 0.5:
            self.story.append("the daemon restarts")
            self.restart_host()
        filling.result()
        self.assert_all_live(*guests)


for each in range(FIRST_SEED, LAST_SEED + 1):
    setattr(Layout, f"test_seed_{each}", lambda self, seed=each: self.play(seed))

if __name__ == "__main__":
    unittest.main()
