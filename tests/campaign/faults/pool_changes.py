"""Pool nodes that join and leave, one at a time and by commands that run at once."""

import re
import time
from concurrent.futures import ThreadPoolExecutor

from tests.campaign.faults import links, processes
from tests.campaign.faults.common import fault, harm, stop
from tests.campaign.history import NEVER
from tests.campaign.load import NO_SUCH_VM
from tests.campaign.node import address_of
from tests.campaign.tools import now, until

CANNOT_DRAIN = ("--force", "must remain", "at least two")
MOST_POOL_NODES = 6


def at_once(c, *commands):
    with ThreadPoolExecutor(len(commands)) as threads:
        return list(threads.map(lambda words: c.cluster.command(*words), commands))


def join(c, count=1, busy=False):
    """Adds pool nodes by commands that run at once, and starts them."""
    results = at_once(c, *[("pool", "add", "--machine", address_of("pool", next(c.machines))) for _ in range(count)])
    numbers = [int(re.search(r"/config/pool(\d+)/", result["out"])[1]) for result in results if result["code"] == 0]
    if not c.cluster.expect("P70", len(set(numbers)) == len(numbers), f"`pool add` commands that ran at once gave the numbers {numbers}"):
        c.give_up("the cluster folder is spoilt")
    nodes = [c.cluster.add_node("pool", number, busy) for number in set(numbers)]
    for node in nodes:
        node.start()
    return nodes


def begin_drain(c, node):
    with c.oversight.resizing:
        if node.down or c.oversight.leaving() or len(c.cluster.all("pool")) < 3:
            return False
        node.member.end = now()
        result = c.oversight.insist("pool", "drain", node.number, unless=CANNOT_DRAIN)
        if result["code"] == 0 or result["tries"] > 1 and until(lambda: c.oversight.shows("DRAINING", node), 3):
            return True
        node.member = c.cluster.begin("member", node.name)
        return False


@fault(3)
def grow(c, rng):
    """Rebalancing begins after 3 s. It is often interrupted, or undone by a drain."""
    with c.oversight.resizing:
        nodes = join(c, busy=True) if len(c.cluster.all("pool")) < MOST_POOL_NODES else []
    for node in nodes:
        time.sleep(rng.uniform(3, 5))
        if interrupt := rng.choice([None, processes.kill, processes.pause, links.cut, drain]):
            interrupt(c, rng, node)
        node.busy.release()
    return bool(nodes)


@fault(3, ["pool"])
def drain(c, rng, node):
    if not begin_drain(c, node):
        return False
    time.sleep(rng.uniform(0, 0.6))
    if interrupt := rng.choice([None, processes.kill, processes.reboot, processes.pause, links.cut]):
        interrupt(c, rng, node)
    return True


@fault(1, ["pool"])
def retire(c, rng, node):
    """A pool node dies for good, and another takes its place."""
    with c.oversight.resizing:
        if c.oversight.leaving() or len(c.cluster.all("pool")) < 3 or not (harmed := harm(c, node)):
            return False
        node.kill()
        node.member.end = c.cluster.event("shrunk")["t"]
        c.oversight.insist("pool", "rm", node.number, "--force")
        c.oversight.bury(node)
        harmed["until"] = now()
    grow(c, rng)
    return True


@fault(2, alone=True)
def retirements_at_once(c, rng):
    """Two running nodes are retired by force, side by side. No disk fails, so no page may be lost. A dead host slows the commands."""
    if len(c.cluster.all("pool")) > MOST_POOL_NODES or any(count for name, count in c.bad_blocks.items() if name.startswith("pool")):
        return False
    victims, bystander = rng.sample(c.cluster.all("pool"), 2), rng.choice([None, *c.cluster.all("host")])
    for count in rng.choice([[1, 1], [1, 1], [2]]):
        join(c, count)
    if not c.oversight.settle(60):
        return False
    if bystander:
        stop(c, bystander)
    harmed = harm(c, victims[0]) or {}
    for node in victims:
        node.member.end, node.supervised = c.cluster.event("shrunk")["t"], False
        node.count_as_down()
    results = at_once(c, *[("pool", "rm", node.number, "--force") for node in victims])
    if bystander:
        bystander.start()
    for node, result in sorted(zip(victims, results), key=lambda pair: pair[1]["code"] != 0):
        if result["code"] != 0:
            result = c.oversight.insist("pool", "rm", node.number, "--force", seconds=120)
        if not c.cluster.expect("P44", result["code"] == 0, f"{node.name} cannot be retired: {result['error']}"):
            c.give_up("a retirement is stuck")
        c.oversight.bury(node)
    harmed["until"] = now()
    return True


@fault(1, alone=True)
def drains_at_once(c, rng):
    """All pool nodes but one are drained side by side. Two must remain. New nodes then take the place of the others."""
    pool = c.cluster.all("pool")
    if not 3 <= len(pool) <= 4:
        return False
    victims = rng.sample(pool, len(pool) - 1)
    for node in victims:
        node.member.end = c.cluster.event("shrunk")["t"]
    results = at_once(c, *[("pool", "drain", node.number, "--force") for node in victims])
    c.cluster.expect("P70", any(result["code"] != 0 for result in results), "drains that ran at once left one pool node")
    for node, result in zip(victims, results):
        join(c)
        if result["code"] != 0:  # It may have taken effect all the same.
            c.oversight.insist("pool", "drain", node.number, "--force", seconds=60)
    return True


@fault(1)
def one_name_twice(c, rng):
    """All hosts are asked for a VM of the same name at once."""
    hosts = [host for host in c.cluster.all("host") if host.commands.acquire(blocking=False)]
    name, results = f"twice{rng.randrange(10 ** 6)}", []
    if len(hosts) > 1:
        results = at_once(c, *[("vm", "add", name, "--host", host.number, "--size", "4KiB", "--quota", "4KiB") for host in hosts])
        added = [host.name for host, result in zip(hosts, results) if result["code"] == 0]
        c.cluster.expect("P79", len(added) <= 1, f"{added} each admitted {name}")
        c.oversight.insist("vm", "rm", name, "--force", unless=NO_SUCH_VM, seconds=NEVER if added else 5)
    for host in hosts:
        host.commands.release()
    return bool(results)
