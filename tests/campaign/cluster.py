"""A cluster from `tierswap init`, with one process for each node, and the history of all that happens to it."""

import json
import os
import random
import subprocess
from pathlib import Path

from tests.campaign.history import History, Span
from tests.campaign.network import Network
from tests.campaign.node import Node, address_of
from tests.campaign.tools import now, spawn, until
from tests.harness.processes import TIERSWAP, compile_c, run
from tests.harness.releases import program_of

GUEST_GROUP = "nogroup"
COMMAND_S = 150  # A command that takes longer has hung.


def earlier_release() -> str:
    return os.environ.get("TIERSWAP_EARLIER") or program_of("0.1.0")


class Cluster:
    """`plan` is one that `campaign.draw_plan` makes."""

    def __init__(self, top, plan, verbose=False):
        self.top, self.dir, self.plan, self.verbose = Path(top), Path(top, "cluster"), plan, verbose
        self.history, self.rng = History(plan), random.Random(plan["seed"])
        self.nodes, self.closed, self.network = {}, False, Network(self)
        self.programs = [earlier_release() if plan.get("opening") == "upgrade" else TIERSWAP]  # The last is the one that is installed.
        self.top.chmod(0o755)
        (self.top / "logs").mkdir()
        self.shim = compile_c("harness/disk.c", self.top / "disk.so", "-shared", "-fPIC")
        self.guest_program = compile_c("campaign/guest.c", self.top / "guest")
        counts = {"etcd": 3, "pool": plan["pool_nodes"], "host": len(plan["hosts"])}
        machines = {kind: ",".join(address_of(kind, number) for number in range(count)) for kind, count in counts.items()}
        subprocess.run([self.programs[-1], "init", "--dir", self.dir, "--etcd", machines["etcd"], "--pool-nodes", machines["pool"],
                        "--hosts", machines["host"], "--pool-node-nvm", f"{plan['pool_mib']}MiB", "--host-nvm", "64MiB",
                        "--nvm-write-us", str(plan["write_us"]), "--guest-group", GUEST_GROUP,
                        *(["--sharing", sharing] if (sharing := plan.get("sharing", "all")) else [])], check=True, capture_output=True)
        for kind, count in counts.items():
            for number in range(count):
                self.add_node(kind, number).start()
        assert until(lambda: not any(node.down for node in self.all()), 120), "the cluster did not start"

    def settings(self, kind, number):
        if kind == "etcd":
            return {}
        settings = dict(threads=2, nvm_direct=self.plan["direct"])
        if kind == "host":
            host = self.plan["hosts"][number]
            settings.update(nvm=f"{host['mib']}MiB", dram=host["dram"], overbook=host["overbook"], policy=host["policy"],
                            write_timeout_s=self.plan["write_timeout_s"],
                            shield=False)  # It would exempt the daemon from the limits of the machine that runs the test.
        return settings

    def add_node(self, kind, number, busy=False):
        """Its config must exist. It is not started."""
        node = Node(self, kind, number, self.settings(kind, number))
        if busy:
            node.busy.acquire()
        node.member = self.begin("member", node.name)
        node.count_as_down()
        self.nodes = {**self.nodes, node.name: node}  # Other threads may be iterating over the former one.
        self.network.apply()
        spawn(node.supervise)
        return node

    def all(self, *kinds):
        return [node for node in self.nodes.values() if (not kinds or node.kind in kinds) and not node.retired]

    def close(self):
        self.closed = True
        for node in self.nodes.values():
            if node.process:
                node.kill()
        for runtime in filter(Path.is_mount, self.top.glob("host*-run*")):
            run("umount", "--lazy", runtime)

    # The history.

    def begin(self, kind, node, other=None):
        self.history.spans.append(span := Span(kind, node, other, now()))
        return span

    def event(self, kind, node=None, **details):
        self.history.events.append(event := dict(t=now(), kind=kind, node=node, **details))
        return event

    def say(self, text):
        self.event("note", text=text)
        if self.verbose:
            print(f"{now():7.2f} {text}", flush=True)

    def reached(self, what: str) -> None:
        """Counts a case that a fault aims for, and has seen happen."""
        self.event("reached", what=what)
        self.say(f"  {what}")

    def expect(self, promise, held, complaint):
        """Records a check that needs no history. Returns `held`."""
        self.event("seen", promise=promise, held=bool(held), what=complaint)
        return held

    # The operator's commands.

    def command(self, *words, record=True):
        """Its `code` is None if it hung. One that hung or crashed is always recorded."""
        began, words = now(), [str(word) for word in words]
        try:
            done = subprocess.run([self.programs[-1], *words, "--cluster", self.dir], capture_output=True, text=True, timeout=COMMAND_S)
            code, out, error = done.returncode, done.stdout, done.stderr
        except subprocess.TimeoutExpired:
            code, out, error = None, "", ""
        result = dict(began=began, words=" ".join(words), code=code, out=out.strip(), error=error.strip())
        return self.event("command", **result) if record or code is None or code < 0 else result

    def ask(self, *words):
        """What a command prints with --json, or None."""
        try:
            return json.loads(self.command(*words, "--json", record=False)["out"])
        except ValueError:
            return None
