"""Scenarios about memory guests. Every scenario that populates its cluster has two of them as well."""

import json
import random
import re
import signal
import time

from tests.audit.client import dial
from tests.audit.lanes import LANES
from tests.audit.memory import Memory
from tests.audit.stages import during, populate
from tests.audit.stamps import PAGE
from tests.harness.memory_guest import can_have_huge_pages


def await_filled(rig, *names):
    for name in names:
        rig.wait_for(f"{name} to write its memory", lambda: len(rig.noted(name, "filled")) >= LANES)


def start_hammering(rig, habits=None, **cluster):
    """Guests that never rest, in so few frames that any page is soon leaving or arriving."""
    rig.start(**cluster)
    guests = ("tiny", 0, 1, 16), ("small", 0, 1, 128), ("wide", 0, 16, 512), ("half", 1, 2, 256)
    for guest in guests:
        rig.add_guest(*guest, **(habits or {}))
    await_filled(rig, *(name for name, *_ in guests))


def hammered(rig):
    start_hammering(rig, host_nvm="4MiB")
    time.sleep(15)
    rig.expect(rig.vm("wide")["pool_bytes"], "no page of a guest reached the pool")


def hammered_through_crashes(rig):
    """Each new daemon takes over guests in mid-eviction and mid-free."""
    start_hammering(rig, options=["--threads=2"])
    for _ in range(60):
        during(random.choice([rig.down, rig.down, rig.paused])("host/*"), 0.05, random.random() ** 2)


def overlapping_frees(rig):
    """Threads free the same pages at once, and each uses them as soon as its own call returns."""
    start_hammering(rig, habits={"freeing": 1}, host_nvm="4MiB")
    time.sleep(15)


def unmapped_pages(rig):
    """MADV_DONTNEED hits pages that are resident, swapped out, leaving and arriving, and daemons die meanwhile."""
    start_hammering(rig, habits={"unmapping": 1}, host_nvm="4MiB")
    time.sleep(5)
    for _ in range(15):
        during(rig.down("host/*"), 0.05, random.random())


def thrashing_through_crashes(rig):
    """Most faults are served from the pool, while its segments are refilled and its nodes and the daemons die."""
    rig.start(host_nvm="4MiB", pool_nvm="16MiB")
    for guest in ("wide", 0, 12, 512), ("narrow", 0, 4, 24), ("half", 1, 8, 1024):
        rig.add_guest(*guest, thrashing=1)
    await_filled(rig, "wide", "narrow", "half")
    rig.expect(rig.vm("wide")["pool_bytes"], "no page of a guest reached the pool")
    for turn in range(48):
        victims = "host/*" if turn % 2 else f"pool/{random.randrange(4)}"
        during(random.choice([rig.down, rig.down, rig.paused])(victims), random.random() / 2, 1.5 * random.random())


def dead_daemon(rig):
    """Guests wait for longer than any timeout that the documents name, and then carry on."""
    populate(rig)
    for absence in rig.down("host/0"), rig.paused("host/0"), rig.down("pool/*"):
        during(absence, 22, 3)
    rig.expect(len(rig.noted("m0", "born")) == 1, "a guest did not outlast its daemon")


def is_all_in_pool(rig, name):
    """Local bytes include the copies of resident pages, which may stay for any time. The map leaves those out, and counts every page of so small a VM."""
    if not rig.vm(name)["local_bytes"]:
        return True
    strips = json.loads(rig.command("vm", "show", name, "--json").stdout or "{}").get("map")  # A slow host gives none.
    return strips and not any(strips["local"] + strips["dram"])


def lost_memory(rig):
    """A guest that needs a lost page is stopped. One whose swapped pages are all in the pool loses nothing."""
    populate(rig)
    for turn, do in enumerate(("wipe", "rollback", "wipe")):
        idle = f"idle{turn}"
        rig.keep_disks("host/0")
        rig.add_guest(idle, 0, 2, resident=64, idle=1)
        await_filled(rig, idle)
        rig.wait_for("all its pages to reach the pool", lambda: rig.each_page("a", "write") and is_all_in_pool(rig, idle))
        time.sleep(1.5)
        during(rig.down("host/0", do), 0.5)
        rig.wait_for("the busy guest to be stopped", lambda: len(rig.noted("m0", "stopped")) > turn, patience_s=60)
        rig.end_guests(idle)
        rig.expect(not rig.noted(idle, "stopped"), f"a guest with every page in the pool was stopped after a {do}")


def refusal(rig, name, resident):
    """What the daemon says to a new guest, which takes the lock if it can; None if it lets it in."""
    vm = rig.vm(name)
    memory = Memory(vm["memory_socket"], vm["size_bytes"] // PAGE, resident, unmaps=False)
    memory.try_lock()
    return next(memory.verdicts())


def admit_with_least_quota(rig, name, host, mib, resident):
    rig.admit(name, host, mib, 1)
    needed = re.search(r"needs a quota of ([\d.]+ ?\w+)", refusal(rig, name, resident))[1].replace(" ", "")
    rig.expect(rig.command("vm", "set", name, f"--quota={needed}").returncode == 0, f"{needed} was refused")


def least_quota(rig):
    """A guest is refused a quota that it cannot work in. It works in the least that is asked of it, and keeps out others."""
    populate(rig)
    admit_with_least_quota(rig, "exact", 0, 4, 128)
    rig.run_guest("exact", 128)
    await_filled(rig, "exact")
    for fault in rig.down("host/0"), rig.paused("pool/*"), rig.down("*"):
        rig.expect(rig.command("vm", "set", "exact", "--resident=256KiB").returncode, "the quota cannot hold the rest")
        rig.expect(refusal(rig, "exact", 128), "a second guest was let in")
        during(fault, 1, 3)
        rig.heal()


def admits_client(uri):
    try:
        dial(uri).socket.close()
        return True
    except OSError:
        return False


def one_kind(rig):
    """A disk with a page or a client takes no guest. A VM that has had a guest takes no client, also after a lost disk."""
    populate(rig)
    rig.add_vm("empty", 0, 1)
    client = dial(rig.uris["empty"])
    rig.expect(refusal(rig, "empty", 64), "a guest was given a disk that has a client")
    client.socket.close()
    rig.keep_disks("host/0")
    former = rig.admit("former", 0, 1)
    rig.run_guest("former", 64)
    await_filled(rig, "former")
    rig.end_guests("former")
    for do in "kill", "reboot", "rollback", "wipe":
        during(rig.down("host/0", do), 0)
        rig.heal()
        rig.expect(refusal(rig, "cold", 512), f"after a {do}, a guest was given a disk that has pages")
        for uri in former, rig.vm("m0")["uri"]:
            rig.expect(not admits_client(uri), f"after a {do}, a client was given a guest's memory")
    rig.expect(admits_client(rig.uris["cold"]), "a disk refused its client")


def set_limit(rig, name: str, pages: int) -> None:
    began = time.time()
    done = rig.command("vm", "set", name, f"--resident={pages * PAGE >> 10}KiB", "--no-wait")
    rig.expect(done.returncode == 0, f"{pages} pages were refused: {done.stderr}")
    rig.log.note("limit", vm=name, pages=pages, began=began)


def changed_limit(rig):
    """A new resident limit is reached, and then kept, also by the next daemon."""
    start_hammering(rig, host_nvm="4MiB")
    for pages in 64, 1024, 256, 32, 1536, 16:
        set_limit(rig, "wide", pages)
        during(rig.down("host/0"), 0, 1)
        rig.wait_for("the guest to shrink", lambda: rig.noted("wide", "frames")[-1]["most"] <= pages, patience_s=20)
        time.sleep(1)
        rig.heal()


def huge_pages(rig) -> None:
    """Hammering guests get huge pages and must give them up again, while they pin some and their daemon dies."""
    rig.start()
    names, pages = ("pinning", "thrashing"), 4096
    for name in names:
        rig.add_guest(name, 0, pages * PAGE >> 20, pages, **{name: 1})
    await_filled(rig, *names)
    for limit in 3500, 2048, 256, 3000, 1024, 4000:
        if can_have_huge_pages():
            rig.wait_for("a huge page", lambda: rig.vm("pinning")["huge_bytes"])
        for new_limit in limit, pages:
            for name in names:
                set_limit(rig, name, new_limit)
            for _ in range(3):
                time.sleep(1.5 * random.random() ** 2)
                during(random.choice([rig.down, rig.down, rig.paused])("host/0"), 0.05, 0)
            rig.heal()
            rig.wait_for("the guests to shrink", lambda: all(rig.noted(name, "frames")[-1]["most"] <= new_limit for name in names))


def nowhere_to_go(rig):
    """With every tier full, guests keep their pages and their limits, and wait. They go on when room returns."""
    rig.start(pool_nodes=3, pool_nvm="12MiB", options=["--overbook=8"])
    rig.add_guest("small", 0, 2, resident=64, pause_ms=2)
    await_filled(rig, "small")
    with rig.fault("overbook", rig.find("pool/0")):
        rig.add_guest("hog", 0, 96, resident=256, idle=1)
        rig.wait_for("the pool to fill", lambda: (pool := rig.status()["pool"])["used_bytes"] > 0.8 * pool["capacity_bytes"] > 0)
        time.sleep(12)
        for fault in rig.down("host/0"), rig.down("pool/1"), rig.down("*"):
            during(fault, 1, 3)
        rig.expect(not rig.noted("hog", "filled"), "the hog found room")
        rig.find("host/0")[0].tenants["hog"].leave(signal.SIGKILL)
        rig.end_guests("hog")
    rig.add_guest("heir", 0, 12, resident=256)
    await_filled(rig, "heir")
