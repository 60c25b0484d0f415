"""Scenarios in which the tiers are nearly full and always overwritten, so that new records go into the gaps between live ones.

Nothing may be refused while the pages, their second copies and their index would fit with every NVM file 85% full.
The first 4 MiB of a file do not count.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from errno import ENOSPC
from types import SimpleNamespace

from tests.audit.losses import SCRUB_S
from tests.audit.memory import can_page
from tests.audit.paging import await_filled
from tests.audit.rig import MIB
from tests.audit.stages import during, expect_no_refusal, expect_no_refusal_yet, pool_pages
from tests.audit.stamps import PAGE

FILE_MIB = 32
ROOM = int(0.85 * (FILE_MIB - 4) * MIB)  # What is promised of each file.
HEADER, INDEX = 48, 128  # Bytes for each page, from docs/formats.md and docs/promises.md.
PACKED = {"dense": PAGE, "mixed": 2736, "sparse": 512}  # The most that a page of each kind of stamps takes, on average.
GUEST_MIB, COLD_MIB = 3, 2
OVERWRITES = ["--overwrites", "--connections=3", "--pause-ms=4"]


def page_cost(kind):
    return PACKED[kind] + HEADER + INDEX


def add_disk(rig, name, host, pages, kind):
    size = pages * PAGE
    rig.uris[name] = rig.order("vm", "add", name, f"--host={host}", f"--size={size}", f"--quota={size}") + f"&contents={kind}"


def start_full(rig, kind, shares=(0.5, 0.5), nodes=4, spare_nodes=0, room=ROOM, options=()):
    """`a` and `b` take all the room that `cold` and a memory guest on each host leave. `shares` divides the pool between the hosts.

    `room` is how many bytes of each file to fill, and the spare nodes are not counted.
    """
    rig.start(pool_nodes=nodes + spare_nodes, pool_nvm=f"{FILE_MIB}MiB", host_nvm=f"{FILE_MIB}MiB", options=["--overbook=4", *options])
    add_disk(rig, "cold", 0, COLD_MIB * MIB // PAGE, "dense")
    rig.each_page("cold", "write")
    for host, name in enumerate("ab"):
        others = (GUEST_MIB + COLD_MIB * (host == 0)) * MIB // PAGE * page_cost("dense")
        add_disk(rig, name, host, int(room + shares[host] * nodes * room / 2 - others) // page_cost(kind), kind)
        if can_page():
            rig.add_guest(f"m{host}", host, GUEST_MIB, resident=96, pause_ms=10, thrashing=1)
    with ThreadPoolExecutor(2) as threads:
        list(threads.map(lambda name: rig.each_page(name, "write"), "ab"))
    await_filled(rig, *(["m0", "m1"] if can_page() else []))
    rig.load("a", "b", options=OVERWRITES)
    time.sleep(10)


def crash_at_random(rig, times):
    for _ in range(times):
        victims = random.choice(["host/*", "host/0", "host/0 pool/[01]", "pool/[23]", f"pool/{random.randrange(3)}", "host/* pool/*"])
        during(random.choice([rig.down, rig.down, rig.paused])(victims), random.random() / 2, 3 * random.random())


def lose_pool_disks(rig, rounds=2):
    """One at a time. An old disk holds former contents of segments that have since been refilled under the same names."""
    for turn, node in enumerate(rig.find("pool/*") * rounds):
        node.keep_disk()
        time.sleep(2 + 3 * random.random())
        during(rig.down(node.name, "wipe" if turn % 3 == 2 else "rollback"), 0.2, 0)
        rig.heal()


def full_and_undisturbed(rig):
    """Reads and a whole scrub run beside the reuse of space, and none may take a reused place for a damaged one."""
    start_full(rig, "mixed")
    for _ in range(SCRUB_S):
        problems = rig.status()["problems"]
        rig.expect("CORRUPT" not in str(problems), f"nothing was damaged, and yet: {problems}")
        time.sleep(1)
    expect_no_refusal(rig)


def full_through_crashes(rig):
    start_full(rig, "dense")
    crash_at_random(rig, 40)
    expect_no_refusal(rig)


def full_of_all_sizes(rig):
    """A record seldom finds a gap of its own size. One host has nearly all of the pool."""
    start_full(rig, "mixed", shares=(0.95, 0.05), options=["--policy=naive"])
    crash_at_random(rig, 25)
    expect_no_refusal(rig)


def full_pool_loses_disks(rig):
    start_full(rig, "dense")
    lose_pool_disks(rig)
    expect_no_refusal(rig)


def full_pool_of_three(rig):
    start_full(rig, "mixed", nodes=3)
    lose_pool_disks(rig)
    expect_no_refusal(rig)


def full_hosts_lose_disks(rig):
    """The pool holds former versions of most pages, and a catalog must never bring one back. Lost pages are written anew."""
    start_full(rig, "mixed")
    for do, partner in ("wipe", ""), ("rollback", ""), ("wipe", "pool/0"), ("rollback", "pool/1"), ("wipe", "pool/2"):
        rig.keep_disks(f"host/* {partner}")
        spares = pool_pages(rig, "cold")
        with rig.down(partner, "rollback"), rig.down("host/1", do):
            during(rig.down("host/0", do, spares=spares), 0, 0)
        rig.heal()
        for vm in "cold", "a", "b":
            rig.each_page(vm, "read")
        for vm in "ab":
            rig.each_page(vm, "write")
    expect_no_refusal(rig)


def full_after_losing_a_node(rig):
    """The rest of the pool is then just large enough. Each absent node returns with copies that have missed refills."""
    start_full(rig, "dense", nodes=3, spare_nodes=1)
    for absence, name in (rig.down, "pool/0"), (rig.paused, "pool/1"), (rig.down, "pool/2"):
        during(absence(name), 25, 0.5)
        spares = pool_pages(rig, "cold")
        during(rig.down("host/0", "wipe", spares=spares), 0)
        rig.each_page("cold", "read")
        rig.each_page("a", "write")
        rig.heal()
    expect_no_refusal(rig)


def full_with_one_away_and_one_lost(rig):
    """The node that returns has the last copy of many segments, and has missed whatever was done to them meanwhile."""
    start_full(rig, "dense")
    for turn in range(8):
        away, lost = (f"pool/{n}" for n in random.sample(range(4), 2))
        rig.keep_disks(lost)
        time.sleep(2)
        with random.choice([rig.down, rig.paused])(away):
            time.sleep(2)
            during(rig.down(lost, "rollback" if turn % 2 else "wipe"), 0, 2)
        rig.heal()
    expect_no_refusal(rig)


def start_uneven(rig, nodes=3):
    """`light` fills host/1's disk and `passing` the pool. `heavy` needs host/0's disk and the whole pool."""
    rig.start(pool_nodes=nodes, pool_nvm=f"{FILE_MIB}MiB", host_nvm=f"{FILE_MIB}MiB", options=["--overbook=4"])
    pages = ROOM // page_cost("dense")
    for name, host, files in ("light", 1, 1), ("passing", 1, nodes / 2), ("heavy", 0, 1 + nodes / 2):
        add_disk(rig, name, host, int(pages * files), "dense")


def strand_in_pool(rig, vm):
    """Pushes most of a VM of host/1 into the pool, and leaves that host's own disk nearly empty."""
    for name in vm, "passing":
        rig.each_page(name, "write")
    rig.each_page("passing", "trim")
    rig.expect((seen := rig.vm(vm))["pool_bytes"] > seen["size_bytes"] / 2, f"too little is in the pool: {seen}")


def fill(rig, vm: str) -> bool:
    """Writes every page, but stops at the first error."""
    pages = range(rig.vm(vm)["size_bytes"] // PAGE)
    batches = (rig.each_page(vm, "write", pages[first:first + 32]) for first in pages[::32])
    return not any(error for batch in batches for error, _ in batch.values())


def uneven_hosts(rig):
    """A host fills the pool, frees most of its local pages, and is restarted. The other needs that part of the pool."""
    start_uneven(rig)
    strand_in_pool(rig, "light")
    during(rig.down("host/1"), 0)
    rig.load("heavy", options=OVERWRITES)
    with ThreadPoolExecutor(1) as threads:
        writer, deadline = threads.submit(fill, rig, "heavy"), time.time() + 300
        crash_at_random(rig, 15)
        writer.result(deadline - time.time())
    expect_no_refusal(rig)


def uneven_hosts_after_one_change(rig):
    """The same without bug N942: the lighter host changes one page after each of its starts, and is idle otherwise."""
    start_uneven(rig)
    strand_in_pool(rig, "light")
    rig.load("heavy", options=OVERWRITES)
    with ThreadPoolExecutor(2) as threads:
        jobs = [threads.submit(rig.each_page, "heavy", "write", patience_s=300)]
        for _ in range(15):
            earlier = len(rig.faults)
            crash_at_random(rig, 1)
            if any((fault["do"], fault["target"]) == ("kill", "host/1") for fault in rig.faults[earlier:]):
                jobs.append(threads.submit(rig.each_page, "light", "write", [0]))
    for job in jobs:
        job.result()
    expect_no_refusal(rig)


def uneven_host_loses_its_disk(rig):
    """Pages that the light host took back from the pool, and then overwrote, must not return as the pool last had them."""
    start_uneven(rig)
    pages = rig.vm("light")["size_bytes"] // PAGE
    for turn, do in enumerate(("wipe", "rollback", "wipe")):
        light = f"light{turn}"  # A new VM each time, since pages that have been used before would stay local.
        add_disk(rig, light, 1, pages, "dense")
        strand_in_pool(rig, light)
        rig.keep_disks("host/1")
        rig.each_page("heavy", "write")
        time.sleep(3)
        rig.each_page(light, "write", range(0, pages, 7))
        during(rig.down("host/1", do), 0)
        rig.each_page(light, "read")
        for vm in light, "heavy":
            rig.each_page(vm, "trim")
    expect_no_refusal(rig)


def displace_copies(rig, host):
    """A guest of host/0 reads all of its pages back, and keeps them. A disk on `host` then needs the room that their copies take."""
    rig.start(pool_nodes=3, pool_nvm=f"{FILE_MIB}MiB", host_nvm=f"{FILE_MIB}MiB", options=["--overbook=8"])
    pages = 72 * MIB // PAGE
    rig.add_guest("reader", 0, 72, resident=512, reading=1, pause_ms=20)
    await_filled(rig, "reader")
    began = time.time()
    rig.order("vm", "set", "reader", f"--resident={2 * pages * PAGE}")
    rig.log.note("limit", vm="reader", pages=pages, began=began)
    rig.wait_for("every page to be resident", lambda: rig.noted("reader", "frames")[-1]["least"] == pages)
    add_disk(rig, "heavy", host, int(2.5 * ROOM) // page_cost("dense"), "dense")
    if fill(rig, "heavy"):
        rig.load("heavy", options=OVERWRITES)
        crash_at_random(rig, 5)
    expect_no_refusal(rig)


def copies_make_way(rig):
    displace_copies(rig, 0)


def copies_make_way_for_another_host(rig):
    displace_copies(rig, 1)


def full_and_cut_off(rig):
    """A refill may reach one of its two nodes, or both while the host hears nothing."""
    start_full(rig, "mixed")
    for one_way in True, False:
        for these, those in ("pool/*", "host/0"), ("pool/0", "pool/*"), ("pool/1", "*"), ("host/0 pool/[01]", "host/1 pool/[23]"):
            with rig.cut(these, those, one_way):
                time.sleep(2)
                during(rig.down("host/0"), 0, 2)
            time.sleep(3)
    expect_no_refusal_yet(rig)
    during(rig.cut("host/*", "pool/*"), 14)


def small_gaps(rig):
    """Small records fill the tiers, and every other one is freed. Whole pages must then get the room, though they fit no gap."""
    rig.start(pool_nodes=3, pool_nvm=f"{FILE_MIB}MiB", host_nvm=f"{FILE_MIB}MiB", options=["--overbook=16"])
    room = int(2.5 * ROOM)
    small = room // page_cost("sparse")
    add_disk(rig, "small", 0, small, "sparse")
    add_disk(rig, "large", 0, room // 2 // page_cost("dense"), "dense")
    rig.each_page("small", "write", patience_s=300)
    rig.each_page("small", "trim", range(0, small, 2), patience_s=300)
    rig.load("large", options=OVERWRITES)
    with ThreadPoolExecutor(1) as threads:
        writer = threads.submit(rig.each_page, "large", "write", patience_s=300)
        time.sleep(15)
        crash_at_random(rig, 8)
    writer.result()
    expect_no_refusal(rig)


def overfull(rig):
    """Beyond the promised fullness writes may be refused, but nothing is wrong or lost, and service returns once room is freed.

    It begins with the files 90% full and nothing set aside. Then another VM takes the rest.
    """
    with rig.fault("overbook", [SimpleNamespace(name="pool/0")]):
        start_full(rig, "dense", room=0.9 * FILE_MIB * MIB)
        crash_at_random(rig, 15)
        rig.end_guests()
        add_disk(rig, "hog", 0, 8192, "dense")
        batches = (rig.each_page("hog", "write", range(first, first + 32)) for first in range(0, 8192, 32))
        rig.expect(any(error == ENOSPC for batch in batches for error, _ in batch.values()), "the tiers never filled")
        crash_at_random(rig, 8)
        during(rig.down("pool/0", "wipe"), 0, 5)
        rig.each_page("hog", "trim")
    time.sleep(5)
    rig.expect(not any(error for error, _ in rig.each_page("a", "write").values()), "writes were refused after the pressure had ended")
