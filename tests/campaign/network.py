"""Cuts and slow links between nodes, on the loopback device of the run's own network namespace.

Each node has an address and a group id of its own. The group marks the connections that it dials, and the address those that it accepts.
"""

import contextlib
import subprocess
import threading

from tests.campaign.tools import is_isolated, now


def tc(line):
    subprocess.run(["tc", *line.split()], check=True, capture_output=True)


class Network:
    def __init__(self, cluster):
        assert is_isolated(), "this would change the machine's own firewall"
        self.cluster, self.lock = cluster, threading.Lock()
        self.cuts, self.slow_rule, self.loss_rules = [], None, []
        self.slowing = threading.Lock()  # One link is slow at a time.

    @contextlib.contextmanager
    def cut(self, pairs):
        """Drops all that the first node of each pair sends to the second."""
        pairs = list(pairs)
        spans = [self.cluster.begin("cut", a.name, b.name) for a, b in pairs]
        self.cuts.append(pairs)
        self.apply()
        in_force = [self.cluster.begin("surely cut", a.name, b.name) for a, b in pairs]
        try:
            yield
        finally:
            for span in in_force:
                span.end = now()
            self.cuts.remove(pairs)
            self.apply()
            for span in spans:
                span.end = now()

    @contextlib.contextmanager
    def slow(self, node, megabits, replies=False):
        """Limits a host's requests to the pool, or those that a pool node receives, with a short queue. Or it limits the `replies` to those."""
        span = self.cluster.begin("slow", node.name)
        tc("qdisc add dev lo root handle 1: htb")
        tc(f"class add dev lo parent 1: classid 1:1 htb rate {megabits}mbit quantum 1500")
        tc(f"qdisc add dev lo parent 1:1 bfifo limit {max(3100, round(megabits * 6250))}")
        packets = f"meta skgid {node.group}" if node.kind == "host" else f"ip daddr {node.address}"
        if replies:
            packets = f"ct mark {node.group}" if node.kind == "host" else f"ip saddr {node.address}"
        self.slow_rule = f"{packets} tcp {'sport' if replies else 'dport'} 7410 meta priority set 1:1"
        self.apply()
        try:
            yield
        finally:
            self.slow_rule = None
            self.apply()
            tc("qdisc del dev lo root")
            span.end = now()

    @contextlib.contextmanager
    def lossy(self, node, percent):
        """Drops some of the packets between a node and the pool, so that its connections keep stalling."""
        span = self.cluster.begin("slow", node.name)
        chance = f"ct original proto-dst 7410 numgen random mod 100 < {percent} drop"
        self.loss_rules = [f"meta l4proto tcp {links} {chance}" for links in (f"ct mark {node.group}", f"ct original ip daddr {node.address}")]
        self.apply()
        try:
            yield
        finally:
            self.loss_rules = []
            self.apply()
            span.end = now()

    def apply(self):
        with self.lock:
            sent = [f"meta skgid {node.group} ct direction original ct mark set {node.group}" for node in self.cluster.nodes.values()]
            sent += filter(None, [self.slow_rule])
            received = list(self.loss_rules)
            for a, b in (pair for pairs in list(self.cuts) for pair in pairs):
                received.append(f"ct direction original ct mark {a.group} ip daddr {b.address} drop")
                received.append(f"ct direction reply ct mark {b.group} ip saddr {a.address} drop")
            rules = ["flush ruleset", "table ip campaign {",
                     "chain sent { type filter hook output priority 0;", *sent, "}",
                     "chain received { type filter hook input priority 0;", *received, "}",
                     "}", ""]
            subprocess.run(["nft", "-f", "-"], input="\n".join(rules), text=True, check=True)
