"""Links that are cut or slow."""

import itertools
import time

from tests.campaign.faults.common import ANY_NODE, WITH_NVM, both_ways, duration, fault


def cut_for(c, seconds, pairs):
    c.cluster.say("  " + " ".join(f"{a.name}>{b.name}" for a, b in pairs))
    with c.cluster.network.cut(pairs):
        time.sleep(seconds)


def draw_sides(c, rng, node):
    others = [other for other in c.cluster.all() if other is not node]
    near = [node] + (rng.sample(others, rng.randint(1, len(others) // 2)) if rng.random() < 0.3 else [])
    far = [other for other in others if other not in near]
    pool, etcd = ([other for other in far if other.kind == kind] for kind in ("pool", "etcd"))
    return near, rng.choice([far, far, pool, etcd, rng.sample(far, 1), rng.sample(far, len(far) // 2)])


@fault(7, ANY_NODE)
def cut(c, rng, node):
    cut_for(c, duration(c, rng) + 0.3, both_ways(*draw_sides(c, rng, node)))


@fault(6, ANY_NODE)
def one_way(c, rng, node):
    senders, receivers = rng.sample(draw_sides(c, rng, node), 2)
    cut_for(c, duration(c, rng) + 0.3, list(itertools.product(senders, receivers)))


@fault(2)
def ragged_cut(c, rng):
    """A few links among the hosts and the pool fail for so long that repair begins, and writes must find a way around them."""
    links = [(a, b) for a, b in itertools.permutations(c.cluster.all("host", "pool"), 2) if "pool" in (a.kind, b.kind)]
    within_pool = [(a, b) for a, b in links if a.kind == b.kind]
    count = rng.randint(1, len(c.cluster.all("pool")))
    cut_for(c, rng.uniform(8, 24), [rng.choice(rng.choice([links, within_pool])) for _ in range(count)])


@fault(2, alone=True)
def split_pool(c, rng):
    """Pool nodes cannot reach each other, for longer than a write is held. The hosts reach them all."""
    pool = rng.sample(c.cluster.all("pool"), len(c.cluster.all("pool")))
    half = len(pool) // 2
    pairs = rng.choice([list(itertools.permutations(pool, 2)), both_ways(pool[:half], pool[half:])])
    cut_for(c, c.plan["write_timeout_s"] + rng.uniform(6, 12), pairs)


@fault(1.5, WITH_NVM)
def slow_link(c, rng, node, replies=False):
    """That may make anything wait, but is no reason for a refusal."""
    network, megabits = c.cluster.network, rng.choice([2, 5, 10, 50])
    if not network.slowing.acquire(blocking=False):
        return False
    c.cluster.say(f"  {megabits} Mbit/s")
    with network.slow(node, megabits, replies):
        time.sleep(rng.uniform(8, 20))
    network.slowing.release()
    return True


@fault(1, WITH_NVM)
def slow_replies(c, rng, node):
    return slow_link(c, rng, node, replies=True)


@fault(1, WITH_NVM)
def lossy_link(c, rng, node):
    """Such a link is slow too."""
    network, percent = c.cluster.network, rng.choice([1, 3, 10])
    if not network.slowing.acquire(blocking=False):
        return False
    c.cluster.say(f"  {percent}% of the packets are lost")
    with network.lossy(node, percent):
        time.sleep(rng.uniform(8, 20))
    network.slowing.release()
    return True
