"""The operator: watches the cluster, records what the commands say, and does what the runbook asks."""

import itertools
import json
import re
import threading
import time

from tests.campaign.conditions import Conditions
from tests.campaign.history import NEVER
from tests.campaign.orders import calls_for
from tests.campaign.tools import now, until

# The problems that mean that the cluster has not healed. Guests' troubles, such as STALLED, do not.
NODE_PROBLEMS = {"HOST_DOWN", "HOST_RECOVERING", "POOL_NODE_DOWN", "POOL_NODE_CATCHING_UP", "ETCD_DOWN", "SINGLE_COPIES",
                 "POOL_DISK_FAILED", "POOL_UNREACHABLE", "GUEST_CUT_OFF", "DRAINING", "NO_THIRD_RECORD", "ETCD_RESTORED"}


class Oversight:
    def __init__(self, cluster):
        self.cluster, self.sample = cluster, None
        self.repaired = {"pool": True, "etcd": True}  # Whether the cluster has been whole since the last harm to a disk of that kind.
        self.never_started = set()  # Hosts that only a thief has spoken for. They show as down.
        self.harm = threading.Lock()
        self.resizing = threading.RLock()  # Held while the pool's members change.

    def watch(self):
        cluster = self.cluster
        while not cluster.closed:
            began = now()
            if status := cluster.ask("status"):
                self.sample = cluster.event("status", began=began, status=status)
            if hosts := cluster.ask("host", "ls"):
                cluster.event("hosts", hosts=hosts)
            time.sleep(0.5)

    def watch_listings(self):
        while not self.cluster.closed:
            listing = self.cluster.command("vm", "ls", "--json", record=False)
            if listing["code"] == 0 and not listing["error"]:
                vms = json.loads(listing["out"])
                self.cluster.event("listing", began=listing["began"], names={vm["name"] for vm in vms})
            time.sleep(2)

    def status(self, since=-1):
        """The latest status, if it was asked for after `since`."""
        sample = self.sample
        return sample["status"] if sample and sample["began"] > since else None

    def shows(self, code, node):
        return any(problem["code"] == code and problem["node"] == node.name for problem in self.status()["problems"])

    def is_whole(self, since):
        """Whether every node is up, and everything has two copies."""
        status = self.status(since)
        if not status or status["pool"]["single_copy_bytes"] or any(node.down for node in self.cluster.all()):
            return False
        return not any(problem["code"] in NODE_PROBLEMS for problem in status["problems"] if problem["node"] not in self.never_started)

    def settle(self, seconds):
        """Waits until the cluster is whole. From then on it must survive the loss of any one pool disk."""
        since = now()
        while not (whole := until(lambda: self.is_whole(since), 2)) and now() < since + seconds:
            self.trust_catalogs_after_restore()
            self.discard_unprovable_pages()
        with self.harm:
            harms = self.cluster.history.all("pool harm") + self.cluster.history.all("etcd harm")
            if not whole or any(harm.get("until", harm["t"]) > since for harm in harms):
                return bool(whole)
            self.repaired = {"pool": True, "etcd": True}
            for harm in harms:
                harm.setdefault("repaired", now())
        return True

    def rightly_waiting(self, order: str, wording: str) -> list[str]:
        """The hosts that ask for an order in those words, after faults that call for it. Any other is left waiting, so the cluster does not heal."""
        problems = self.status()["problems"] if self.status() else []
        return [problem["node"] for problem in problems if problem["code"] == "HOST_RECOVERING" and re.search(wording, json.dumps(problem))
                and calls_for(Conditions(self.cluster.history), order, problem["node"], now())]

    def give(self, order: str, host: str) -> None:
        if self.cluster.command("host", order, host.removeprefix("host/"), "--force")["code"] == 0:
            self.cluster.reached(f"waits for {order}")

    def trust_catalogs_after_restore(self) -> None:
        """This excuses nothing. So it is given only if etcd's restore or cold start is the sole doubt, and no pool page may have lost both copies."""
        if not any(loss["node"] is None for loss in self.cluster.history.all("loss")):
            for host in self.rightly_waiting("trust-catalog", "since etcd was restored, nothing shows|trust-catalog is safe"):
                self.give("trust-catalog", host)

    def discard_unprovable_pages(self):
        """An override that the runbook calls for, and only after pool pages may have lost both copies."""
        for host in self.rightly_waiting("discard-pages", "discard-pages"):
            loss = self.cluster.event("loss", host, pages=NEVER, why="host discard-pages", until=NEVER)
            self.give("discard-pages", host)
            loss["until"] = now()

    def insist(self, *words, unless=(), seconds=NEVER):
        """Repeats a command until it succeeds, or gives one of the definite refusals in `unless`, as docs/api.md asks."""
        end = now() + seconds
        for tries in itertools.count(1):
            result = self.cluster.command(*words)
            if result["code"] == 0 or any(text in result["error"] for text in unless) or now() > end or self.cluster.closed:
                return {**result, "tries": tries}
            time.sleep(0.5)

    def leaving(self):
        return [node for node in self.cluster.all("pool") if node.member.end < NEVER]

    def remove_drained_nodes(self):
        for node in self.leaving():
            if node.busy.acquire(blocking=False):
                if self.resizing.acquire(blocking=False):
                    if self.cluster.command("pool", "rm", node.number)["code"] == 0:
                        self.bury(node)
                    self.resizing.release()
                node.busy.release()

    def bury(self, node):
        node.kill()
        node.retired = True
        node.put_empty_disk()
        node.forget_old_disk()
        self.cluster.event("retired", node.name)
        self.cluster.say(f"  {node.name} has left")

    def repeat_orders(self):
        """After etcd has lost writes, the runbook has the operator repeat what it may have forgotten."""
        for node in (node for node in self.cluster.nodes.values() if node.retired):
            if self.insist("pool", "rm", node.number, seconds=10)["code"] != 0:
                self.insist("pool", "rm", node.number, "--force", seconds=60)
        for node in self.leaving():
            self.insist("pool", "drain", node.number, "--force", seconds=30)
