"""Disks that are lost, old, damaged, sick or mixed up."""

import contextlib
import time
from collections import Counter

from tests.campaign.clients import within
from tests.campaign.faults import processes
from tests.campaign.faults.common import (
    ANY_NODE, WITH_NVM, both_ways, change_disk, count_pool_pages, duration, fault, harm, pool_pages_held_still, start_in_any_order, stop
)
from tests.campaign.history import MIB, NEVER, PAGE, READ, RECORDS_IN_A_BLOCK, SECTOR, TRIM, WRITE
from tests.campaign.tools import now, until

REPORT_S = 40  # By then `status` must show a disk that does not work.


def restart_and_interrupt(c, rng, node):
    time.sleep(duration(c, rng))
    node.start()
    if rng.random() < 0.3:
        time.sleep(rng.choice([0.03, 0.1, 0.3, 1]) * rng.uniform(0.5, 2))
        stop(c, node, reboot=rng.random() < 0.3)
        node.start()


def write_a_few_pages(c, rng, host):
    """One request, and so about one commit. Returns as soon as it is acknowledged."""
    for vm in c.load.vms(host, "busy")[:1]:
        within(3, c.cluster, vm, WRITE, [rng.randrange(vm.pages - 16)], length=16)


@fault(7, ANY_NODE)
def empty_disk(c, rng, node, old=False):
    if not (harmed := harm(c, node)):
        return False
    harmed["until"] = NEVER
    counts = node.kind == "host" and rng.random() < 0.4
    with c.load.rest(node) if counts else contextlib.nullcontext():
        with pool_pages_held_still(c, node) if counts else contextlib.nullcontext({}) as in_pool:
            stop(c, node, reboot=rng.random() < 0.5)
        change_disk(c, node, old, in_pool=in_pool)
    harmed["until"] = now()
    restart_and_interrupt(c, rng, node)
    return True


@fault(7, ANY_NODE)
def old_disk(c, rng, node):
    return node.old_disk is not None and empty_disk(c, rng, node, old=True)


@fault(3, ANY_NODE)
def copy_disk(c, rng, node):
    """Only prepares for `old-disk`."""
    if node.down:
        return False
    with node.paused():
        node.copy_disk()
    return True


@fault(6, ANY_NODE)
def recent_disk(c, rng, node):
    """A node reboots on a disk that is a commit or a few old. A host may have been cut off from etcd and the pool meanwhile."""
    if node.down or not (harmed := harm(c, node)):
        return False
    harmed["until"] = NEVER
    witnesses = rng.choice([(), (), ("etcd",), ("pool",), ("etcd", "pool")]) if node.kind == "host" else ()
    c.cluster.say(f"  cut off from {witnesses}")
    with c.cluster.network.cut(both_ways([node], c.cluster.all(*witnesses) if witnesses else [])):
        with node.paused():
            node.copy_disk()
        write_a_few_pages(c, rng, node if node.kind == "host" else rng.choice(c.cluster.all("host")))
        time.sleep(rng.choice([0, 0, 0.05, 2]))
        stop(c, node, reboot=True)
        change_disk(c, node, old=True)
    harmed["until"] = now()
    restart_and_interrupt(c, rng, node)
    return True


@fault(3, ["host"], alone=True)
def disk_lost_in_pool_outage(c, rng, host):
    """The pool goes down in the middle of a host's moves. What then shows in the pool must outlive the host's disk.

    Before that, the pool may be down to two nodes, of which one has returned while etcd is down, and so takes no catalog.
    """
    late, *pool = rng.sample(c.cluster.all("pool"), len(c.cluster.all("pool")))
    members = c.cluster.all("etcd") if len(pool) > 1 and rng.random() < 0.4 else []
    if members:
        c.cluster.say(f"  {late.name} returns while etcd is down")
        stop(c, late)
        time.sleep(13)
        for member in members:
            stop(c, member)
        late.start()
        time.sleep(2)
        for node in pool[1:]:
            stop(c, node)
        time.sleep(6)
    for node in late, *pool:
        stop(c, node)
    in_pool = count_pool_pages(c, host)
    stop(c, host, reboot=rng.random() < 0.5)
    change_disk(c, host, in_pool=in_pool)
    start_in_any_order(rng, [host, *pool, *members])
    time.sleep(rng.choice([0, 6]))
    late.start()


@fault(2, ["host"], alone=True)
def disk_returns(c, rng, host):
    """A host runs for a moment on an empty folder, which no client reaches. Its intact disk then comes back, and so must every page."""
    with host.commands:
        with host.state:
            host.closed_to_clients = True
            c.load.kill_guest(host)
        stop(c, host)
        intact = host.new_folder("intact")
        host.data.rename(intact)
        host.data.mkdir(mode=0o700)
        host.unsynced.unlink(missing_ok=True)
        host.start(supervised=False)
        until(host.serves, rng.choice([0.2, 10]))
        time.sleep(rng.choice([0, 2]))
        if not host.serves():  # The runbook: if its disk is changed while it is starting, it may stop once.
            c.cluster.event("other start", host.name)
        stop(c, host)
        host.put_empty_disk()
        intact.rename(host.data)
        c.load.sweep(host)
        host.closed_to_clients = False
        host.start()


@fault(2, ["host"])
def disk_returns_late(c, rng, host):
    """The host's own disk comes back just after a few pages were written or freed on another. Its local pages may be errors, but not stale."""
    if host.down or not (vms := c.load.vms(host, "busy")):
        return False
    with c.load.rest(host):
        stop(c, host, reboot=rng.random() < 0.5)
        host.copy_disk()
        change_disk(c, host)
        host.start()
        kind, page = rng.choice([WRITE, TRIM]), rng.randrange(vms[0].pages - 16)
        changed = until(lambda: any(request.error == 0 for request in within(5, c.cluster, vms[0], kind, [page], length=16)), 30)
        if changed:
            stop(c, host, reboot=rng.random() < 0.7)
            change_disk(c, host, old=True)
    if changed:
        restart_and_interrupt(c, rng, host)
    return changed


# Damage.

def record_damage(c, node, blocks):
    c.bad_blocks[node.name] += blocks
    if node.kind == "host":
        c.cluster.event("loss", node.name, pages=blocks * RECORDS_IN_A_BLOCK, why="bad blocks in the host's disk", until=now() + 0.5)
    else:
        c.cluster.event("pool damage", node.name)


@fault(3, WITH_NVM)
def bad_blocks(c, rng, node):
    """One block at most is the journal's or a superblock, which are known by having twins in the same file."""
    if node.down or not harm(c, node):
        return False
    with node.paused():
        blocks = node.blocks()
        copies = Counter(blocks.values())
        data, twinned = [at for at in blocks if copies[blocks[at]] == 1], [at for at in blocks if copies[blocks[at]] > 1]
        chosen = rng.sample(data, min(len(data), rng.choice([1, 3, 8])))
        if twinned and not c.bad_blocks[node.name]:
            chosen += rng.sample(twinned, rng.randrange(2))
        record_damage(c, node, len(chosen))
        node.overwrite(dict(rng.choice([(at, bytes(PAGE)), (at, rng.randbytes(PAGE)), (at + rng.randrange(4000), rng.randbytes(8))])
                            for at in chosen))
    if rng.random() < 0.5:
        time.sleep(rng.choice([0, 1]))
        processes.kill(c, rng, node, power=rng.random() < 0.5)
    return True


@fault(4, ["host", "host", "pool"])
def bad_last_commit(c, rng, node):
    """The power fails just after an acknowledgement, and one bit of the newest data is wrong at the next start."""
    if node.down or not harm(c, node):
        return False
    host = node if node.kind == "host" else rng.choice(c.cluster.all("host"))
    with c.load.rest(node), node.state:  # The lock keeps the next guest away.
        c.load.kill_guest(node)
        time.sleep(0.7)
        before = node.nvm.read_bytes()
        write_a_few_pages(c, rng, host)
        stop(c, node, reboot=True)
        after = node.nvm.read_bytes()
        changed = {at: sector for at in range(2 * PAGE, min(len(before), len(after)) - PAGE, SECTOR)
                   if (sector := after[at:at + SECTOR]) != before[at:at + SECTOR]}
        copies = Counter(changed.values())
        if data := [at for at, sector in changed.items() if copies[sector] == 1 and sector.count(0) < 16]:
            at = rng.choice(data) + rng.randrange(SECTOR)
            record_damage(c, node, 1)
            node.overwrite({at: bytes([after[at] ^ 1])})
        c.load.sweep(node)
    node.start()
    return bool(data)


@fault(1)
def twin_damage(c, rng):
    """The two copies of a segment get different bad bytes in one block. Only the records in that block can have lost both."""
    a, b = rng.sample(c.cluster.all("pool"), 2)
    if a.down or b.down or not harm(c, a):
        return False
    in_a, in_b = a.blocks(), {block: at for at, block in b.blocks().items()}
    if not (shared := [at for at, block in in_a.items() if block in in_b and block.count(0) < 100]):
        return False
    at = rng.choice(shared)
    c.cluster.event("loss", None, pages=RECORDS_IN_A_BLOCK, why="damage to both copies", until=now() + 1)
    for node, place in (a, at), (b, in_b[in_a[at]] + PAGE - 8):
        record_damage(c, node, 1)
        node.overwrite({place: b"bad byte"})
    return True


@fault(1, alone=True, by_default=False)
def two_pool_disks(c, rng):
    """This is beyond two copies. Pages may be lost, but none may be wrong."""
    nodes = rng.sample(c.cluster.all("pool"), 2)
    harm(c, nodes[0])
    loss = c.cluster.event("loss", None, pages=NEVER, why="the loss of two pool disks", until=NEVER)
    for node in nodes:
        stop(c, node, reboot=rng.random() < 0.5)
    for node in nodes:
        change_disk(c, node, old=node.old_disk is not None and rng.random() < 0.5)
    loss["until"] = now()
    start_in_any_order(rng, nodes)


# Files that a node must refuse.

def must_refuse(c, node, wrong, promise, what):
    """The dead node must refuse the file `wrong`, and leave it as it is. It then gets its own file back."""
    intact = node.nvm.read_bytes()
    node.note(f"its file is now {what}")
    node.nvm.write_bytes(wrong)
    node.start(supervised=False)
    until(lambda: node.ended() or node.serves(), 30)
    refused = node.ended() and node.process.returncode > 0
    stop(c, node)
    complaint = f"{node.name} did not refuse {what}, or changed it: {node.last_words()}"
    c.cluster.expect(promise, refused and node.nvm.read_bytes() == wrong, complaint)
    if not refused and node.kind == "host":
        c.cluster.event("loss", node.name, pages=NEVER, why=f"a start on {what}, which has its own complaint")
    node.nvm.write_bytes(intact)
    node.start()


def zeroed(node, blocks):
    image = bytearray(node.nvm.read_bytes())
    for at in blocks:
        image[at:at + PAGE] = bytes(PAGE)
    return image


@fault(1, WITH_NVM)
def no_superblocks(c, rng, node):
    if node.down:
        return False
    stop(c, node, reboot=rng.random() < 0.5)
    wiped = rng.choice([0, 0, MIB, node.nvm.stat().st_size // 2, node.nvm.stat().st_size])
    image = zeroed(node, [*node.superblocks(), *range(0, wiped, PAGE)])
    must_refuse(c, node, image, "P39", "a disk without superblocks")
    return True


def young_host(c, rng, host):
    """A host that has saved a page or two loses its superblocks and both copies of its journal. Only a new cluster has such a host."""
    vm = c.load.add_vm("young", host, "cold", 16, 16)
    within(30, c.cluster, vm, WRITE, range(rng.randint(1, 3)))
    time.sleep(0.5)
    stop(c, host)
    blocks = host.blocks()
    copies = Counter(blocks.values())
    journal = [at for at in blocks if copies[blocks[at]] > 1]
    must_refuse(c, host, zeroed(host, host.superblocks() + journal), "P39", "a disk that has only its pages left")
    within(30, c.cluster, vm, READ, range(16))
    c.load.remove_vm(vm)


@fault(2, WITH_NVM)
def short_file(c, rng, node):
    """A copy of the file was cut short. The operator then brings the whole one."""
    if node.down:
        return False
    stop(c, node, reboot=rng.random() < 0.5)
    first_size = node.first_mib * MIB
    length = rng.choice([first_size - PAGE, rng.randrange(3 * PAGE, first_size), rng.randrange(3, first_size // PAGE) * PAGE])
    must_refuse(c, node, node.nvm.read_bytes()[:length], "P66", f"a copy that ends at {length}")
    return True


@fault(1, WITH_NVM)
def foreign_file(c, rng, node):
    other = rng.choice([other for other in c.cluster.all("host", "pool") if other is not node])
    if node.down or not other.busy.acquire(blocking=False):
        return False
    image = None
    if not other.down:
        with other.paused():
            image = other.nvm.read_bytes()
    other.busy.release()
    if not image:
        return False
    stop(c, node)
    must_refuse(c, node, image, "P66", f"the file of {other.name}")
    return True


# Disks that stop working under a daemon that lives on.

def is_reported(c, node, since):
    status = c.oversight.status(since)
    return status and not status["healthy"] and any(problem["node"] == node.name for problem in status["problems"])


@fault(2, WITH_NVM)
def hung_disk(c, rng, node):
    if node.down:
        return False
    with node.sick_disk("hung"):
        time.sleep(duration(c, rng))
    return True


@fault(2, ["host"])
def failing_reads(c, rng, host):
    """For a few seconds a host's disk fails every read. That may cost a swap disk an error, but no page and no memory guest."""
    if host.down or c.plan["io_uring"]:
        return False
    with host.sick_disk("failing"):
        time.sleep(rng.uniform(0.2, 5))
    return True


@fault(1.5, WITH_NVM)
def start_on_failing_reads(c, rng, node):
    """The reads begin to fail before a start, or in the middle of it. The node may stop, but must not take its disk for an old or empty one."""
    if node.down or c.plan["io_uring"]:
        return False
    stop(c, node, reboot=rng.random() < 0.5)
    if early := rng.random() < 0.5:
        node.start()
        time.sleep(rng.uniform(0, 0.2))
    with node.sick_disk("failing"):
        if not early:
            node.start()
        time.sleep(rng.uniform(0.2, 4))
    return True


def must_not_count_as_a_copy(c, rng, dead):
    """Once no single copies are shown, the pages can be read without this node and one more."""
    since = now() + 15
    repaired = until(lambda: (status := c.oversight.status(since)) and not status["pool"]["single_copy_bytes"], 45)
    if not repaired or any(count for name, count in c.bad_blocks.items() if name.startswith("pool")):
        return
    other = rng.choice([node for node in c.cluster.all("pool") if node is not dead])
    stop(c, other)
    for vm in c.load.vms(rng.choice(c.cluster.all("host")), "cold"):
        reads = within(20, c.cluster, vm, READ, range(0, vm.pages, 4))
        c.cluster.expect("P3", all(read.error is not None for read in reads),
                         f"status showed no single copies, but pages of {vm} are only on {other.name} and the dead disk of {dead.name}")
    other.start()


@fault(2, ["host", "pool", "pool"], alone=True)
def dead_disk(c, rng, node):
    """A disk stops working for good, and `status` must say so. A pool node then gets a new one."""
    how = "hung" if node.kind == "host" or c.plan["io_uring"] else rng.choice(["hung", "failing"])
    if node.kind == "pool" and node.metrics.get("pool_used_bytes", 0) < MIB or not (harmed := harm(c, node)):
        return False
    c.cluster.say(f"  its disk is {how}")
    with node.sick_disk(how):
        since = now() + 5
        c.cluster.expect("P62", until(lambda: is_reported(c, node, since), REPORT_S),
                         f"the disk of {node.name} has been {how} for {REPORT_S} s, and status does not show it")
        if node.kind == "pool":
            if rng.random() < 0.6:
                must_not_count_as_a_copy(c, rng, node)
            stop(c, node)
            change_disk(c, node)
    harmed["until"] = now()
    if node.kind == "pool":
        node.start()
    return True
