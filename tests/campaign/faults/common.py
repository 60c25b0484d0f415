"""The list of faults, and the steps that several of them share.

A fault is a function of the campaign `c`, a source of randomness and, if it has `targets`, a node that no other fault is at work on.
It returns False if it was not possible. It undoes itself, apart from what it does to a disk.
"""

import contextlib
import time
from collections.abc import Iterator
from dataclasses import dataclass

from tests.campaign.history import NEVER, PAGE, RECORDS_IN_A_BLOCK
from tests.campaign.tools import now

ANY_NODE = ("host", "host", "pool", "pool", "pool", "etcd")
WITH_NVM = ANY_NODE[:-1]
FAULTS = {}


@dataclass
class Fault:
    play: callable
    weight: float  # How often it is drawn.
    targets: tuple  # The kinds of node, of which one is drawn.
    alone: bool  # It begins in a whole cluster, and no other fault overlaps it: one more could destroy the last evidence of a write.
    by_default: bool


def fault(weight, targets=(), alone=False, by_default=True):
    def register(play):
        FAULTS[play.__name__.replace("_", "-")] = Fault(play, weight, targets, alone, by_default)
        return play

    return register


def duration(c, rng):
    """Long ones outlast the ten seconds after which a node counts as lost."""
    lengths = [rng.uniform(0, 0.3), rng.uniform(0.3, 4), rng.uniform(10.5, 16)]
    return rng.choices(lengths, [9, 1, 0] if c.plan["brisk"] else [4, 5, 1.3])[0]


def stop(c, node, reboot=False):
    with node.state:
        node.kill()
        if reboot:
            c.load.kill_guest(node)
            node.reboot()


def start_in_any_order(rng, nodes, gaps=(0, 0, 0.5)):
    for node in rng.sample(nodes, len(nodes)):
        node.start()
        time.sleep(rng.choice(gaps))


def both_ways(these, those):
    return [pair for a in these for b in those for pair in ((a, b), (b, a))]


def harm(c, node):
    """Claims the right to harm this node's disk, which one pool node and one etcd member have at a time. Returns its event, or None."""
    if node.kind == "host":
        return {"kind": "host harm"}
    with c.oversight.harm:
        if not c.oversight.repaired[node.kind]:
            return None
        c.oversight.repaired[node.kind] = False
        event = c.cluster.event(f"{node.kind} harm", node.name)
    unmended = sum(count for name, count in c.bad_blocks.items() if name != node.name and name.startswith("pool"))
    if node.kind == "pool" and unmended:  # Status cannot know of them before the scrub does.
        c.cluster.event("loss", None, pages=unmended * RECORDS_IN_A_BLOCK, why="bad blocks and harm to another pool disk", until=now() + 5)
    return event


def pages_shown(c, field):
    """By the id of each VM that answers."""
    return {vm["id"]: vm[field] // PAGE for vm in (c.cluster.ask("status") or {"vms": []})["vms"] if vm["answers"]}


def count_pool_pages(c, host, settle_s=1.2):
    """For each of the host's busy and cold VMs: since when it was watched, and the fewest pages that `status` showed in the pool."""
    time.sleep(settle_s)
    since, counts = now(), []
    for pause in 0.5, 0:
        counts.append(pages_shown(c, "pool_bytes"))
        time.sleep(pause)
    return {vm.serial: (since, min(count.get(vm.id, 0) for count in counts)) for vm in c.load.vms(host, "busy", "cold")}


@contextlib.contextmanager
def at_rest_without_the_pool(c, host) -> Iterator[None]:
    """Cuts the host off, and waits until it has stored the pages that it was taking back.

    A count must not come before that: the kernel still delivers a dead daemon's last catalog when the cut ends.
    """
    def local_pages() -> list[int | None]:
        shown = pages_shown(c, "local_bytes")
        return [shown.get(vm.id) for vm in c.load.vms(host, "busy", "cold")]

    with c.cluster.network.cut(both_ways([host], c.cluster.all("pool"))):
        before = None
        while before != (before := local_pages()):
            time.sleep(0.5)
        yield


@contextlib.contextmanager
def pool_pages_held_still(c, host):
    """Yields a count for a host that is stopped within this block. No page leaves the pool after it, since the pool is out of reach.

    An idle VM is not enough: its host may take its pages back at any moment, to make room for another host.
    """
    time.sleep(1.2)
    with at_rest_without_the_pool(c, host):
        yield count_pool_pages(c, host, settle_s=0)


class EarlyCount:
    """A count of pool pages for a host whose VMs rest, and which loses its disk only some steps later."""

    def __init__(self, c, host):
        self.c, self.host = c, host
        self.in_pool = count_pool_pages(c, host)
        self.used = pages_shown(c, "used_bytes")

    def stop_host(self):
        """Reboots the host's machine, and lowers the count by the pages that it has taken back. One that is simply gone still counts."""
        with at_rest_without_the_pool(self.c, self.host):
            local = pages_shown(self.c, "local_bytes")
            stop(self.c, self.host, reboot=True)
        for vm in self.c.load.vms(self.host, "busy", "cold"):
            if vm.serial in self.in_pool and vm.id in self.used and vm.id in local:
                since, pages = self.in_pool[vm.serial]
                self.in_pool[vm.serial] = since, min(pages, max(0, self.used[vm.id] - local[vm.id]))


def change_disk(c, node, old=False, **details):
    """Gives a dead node an empty disk, or its old one."""
    if old:
        node.put_old_disk()
        if any(damage["node"] == node.name for damage in c.history.all("pool damage")):  # The copy may have been taken before the mend.
            c.cluster.event("pool damage", node.name)
    else:
        node.put_empty_disk()
        c.bad_blocks[node.name] = 0
    if node.kind == "host":
        c.cluster.event("loss", node.name, pages=NEVER, why="the loss of the host's disk", **details)
        c.load.sweep(node)
    elif node.kind == "etcd":
        c.cluster.event("etcd loss", node.name)
