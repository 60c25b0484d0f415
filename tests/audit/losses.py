"""Scenarios in which disks are emptied, put back in time or damaged."""

import math
import random
import time
from contextlib import ExitStack
from errno import EIO
from pathlib import Path

from tests.audit import network
from tests.audit.excuses import MOST_RECORDS_IN_A_BLOCK, pool_is_whole
from tests.audit.stages import discard_when_asked, during, lose_host_with, pool_pages, populate, retire, serves, sweep
from tests.audit.stamps import PAGE

LEASE_S = 30
SCRUB_S = 95  # A pool node rests for a minute between passes, and a pass takes up to 16 s.


def host_disks(rig):
    populate(rig)
    rig.add_vm("unused", 0, 1)
    rig.keep_disks("host/0")
    spares = pool_pages(rig, "cold")
    for do in "wipe", "wipe", "rollback", "rollback":
        during(rig.down("host/0", do, spares=spares), 0.5, 0)
        rig.expect(all(error == EIO for error, _ in rig.each_page("unused", "read").values()), "a lost disk gave zeros")
        rig.each_page("a", "write", range(0, 4096, 2))
        rig.keep_disks("host/0")
        time.sleep(2)
    for _ in range(8):  # Again while it recovers, and with a pool node away.
        with rig.down(f"pool/{random.randrange(4)}"):
            during(rig.down("host/0", "wipe", spares=spares), 0, random.random())
    rig.heal()
    for _ in range(4):
        rig.each_page("b", "write")
        rig.keep_disks("host/1")
        during(rig.down("host/1", "rollback"), 0, 2)


def pool_disks(rig):
    """One at a time, so nothing may be lost."""
    populate(rig)
    rig.keep_disks("pool/*")
    for do, name in ("wipe", "pool/0"), ("rollback", "pool/1"), ("wipe", "pool/2"), ("rollback", "pool/3"):
        during(rig.down(name, do), 1, 0)
        rig.heal()
    with rig.down("host/*"):
        for name in "pool/0", "pool/1", "pool/2", "pool/3":
            during(rig.down(name, "wipe"), 0.5, 3)
            rig.wait_for("repair without the owner", lambda: pool_is_whole(rig.status()))


def has_second_copies(status):
    return not status["pool"]["single_copy_bytes"] and "no answer in time" not in str(status)


def repair_without_owner(rig):
    populate(rig, pool_nvm="96MiB")
    with ExitStack() as later:
        with rig.down("host/*"):
            for name in "pool/0", "pool/1":
                later.enter_context(rig.down(name))
                time.sleep(3)
                rig.wait_for("repair without the owner", lambda: has_second_copies(rig.status()))
            later.enter_context(rig.down("pool/2"))
        rig.each_page("cold", "read")  # From the last node alone.


def host_and_pool_disks(rig):
    populate(rig)
    for pool_node in "pool/0", "pool/1", "pool/2", "pool/3":
        spares = pool_pages(rig, "cold")
        rig.keep_disks("host/0 " + pool_node)
        rig.each_page("a", "write")
        with rig.down(pool_node, random.choice(["wipe", "rollback"])):
            with rig.down("host/0", random.choice(["wipe", "rollback"]), spares=spares):
                pass
        rig.heal()
        rig.each_page("cold", "read")


def many_disks(rig):
    """Much is lost, and yet nothing old may come back."""
    populate(rig)
    for do, patterns in (("rollback", "pool/[01]"), ("wipe", "pool/[23]"), ("rollback", "pool/* host/0"),
                         ("wipe", "pool/* host/1"), ("rollback", "pool/* host/*")):
        rig.keep_disks(patterns)
        for vm in "a", "b":
            rig.each_page(vm, "write")
        during(rig.down(patterns, do), 0.5)
        if do == "rollback":  # Empty disks hold nothing to be in doubt about, so they need no operator.
            discard_when_asked(rig, *(node.name for node in rig.find(patterns) if node.name.startswith("host")))
        rig.heal()
        sweep(rig)


def reboots(rig):
    """With the runtime folder gone, only etcd can tell that a disk is old."""
    populate(rig)
    for patterns in "host/0", "pool/0", "host/* pool/*", "*":
        during(rig.down(patterns, "reboot"), 0.5)
        rig.heal()
    for node in rig.find("host/1 pool/1"):
        node.keep_disk()
        rig.each_page("b", "write")
        time.sleep(5)
        with rig.down(node.name, "rollback"):
            node.reboot()
        rig.heal()


def new_boots(rig):
    """In a new boot, a host waits until its former lease has ended. Its daemon and the pool fail meanwhile, which costs no pool page."""
    populate(rig)
    for do, second, target in ("kill", "kill", "host/0"), ("rollback", "kill", "host/0"), ("wipe", "wipe", "pool/1"), ("rollback", "reboot", "pool/*"):
        rig.keep_disks("host/0")
        order = ["--take-over"] * (do != "kill")  # This machine may be virtual, and then passes for its own clone.
        with rig.down("host/0", do, order, spares=pool_pages(rig, "cold")) as (host,):
            host.reboot()
            host.change_boot_id()
        with rig.fault("await", [host]):
            lease_end = time.time() + LEASE_S
            rig.expect(not serves(rig.uris["cold"], 10), f"host/0 served at once after a {do} and a reboot")
            during(rig.down(target, second, order if target == host.name else ()), 0.5, 0)
            rig.expect(not serves(rig.uris["cold"], lease_end - time.time()), "host/0 served before its former lease had ended")
            rig.expect(serves(rig.uris["cold"], 2 * LEASE_S), "host/0 did not serve after that")
        rig.heal()
        rig.each_page("cold", "read")


def drain(rig):
    populate(rig)
    rig.expect(rig.command("pool", "drain", "3").returncode == 0, "the drain was refused")
    for patterns in "pool/3", "pool/0", "host/0":
        during(rig.down(patterns), 0.5, 0.5)
    retire(rig, "pool/3")
    lose_host_with(rig, "pool/0")


def corrupt_pool(rig):
    populate(rig)
    for node in rig.find("pool/[01]"):
        with rig.fault("corrupt", [node]):
            node.corrupt()
            sweep(rig)
            time.sleep(SCRUB_S)
        rig.heal()
    with rig.fault("corrupt", rig.find("pool/2")):
        during(rig.down("pool/2", "corrupt"), 0, SCRUB_S)


def corrupt_host(rig):
    populate(rig)
    for places, length in (100, 1), (20, 4096), (5, 65536), (5000, 1):
        pages = places * (1 + math.ceil((length - 1) * MOST_RECORDS_IN_A_BLOCK / PAGE))
        with rig.fault("corrupt", rig.find("host/0"), pages=pages) as (host,):
            host.corrupt(places, length)
        sweep(rig)
        with rig.down("host/0"), rig.fault("corrupt", [host], pages=pages):
            host.corrupt(places, length)
            damaged = [file.read_bytes() for file in host.files()]
        rig.wait_for("the host to serve or stop", lambda: not host.alive() or serves(rig.uris["cold"], 1))
        if not host.alive():  # The runbook's way out, for a journal beyond repair.
            rig.expect("the NVM is damaged" in Path(host.log).read_text().splitlines()[-1], "the host stopped without saying why")
            rig.expect([file.read_bytes() for file in host.files()] == damaged, "the host changed a disk that it refused")
            with rig.fault("wipe", [host]):
                host.wipe()
                host.start()
        sweep(rig)
        rig.each_page("a", "write")


def storm(rig):
    """Faults at random, two at a time. Of the disks, only those of host/1 and pool/3 are harmed."""
    populate(rig)
    rig.keep_disks("host/1 pool/3")
    for _ in range(30):
        with ExitStack() as faults:
            for node in random.sample(rig.nodes, 2):
                choices = [rig.down(node.name), rig.paused(node.name)]
                if network.can_cut():
                    choices.append(rig.cut(node.name, random.choice(["*", "pool/*"]), random.random() < 0.5))
                if node.old_data.exists():
                    choices += [rig.down(node.name, "wipe"), rig.down(node.name, "rollback")]
                faults.enter_context(random.choice(choices))
                time.sleep(random.random())
        time.sleep(random.random() * 2)


def short(rig):
    """One of each kind of fault, in about a minute."""
    populate(rig)
    rig.keep_disks("host/1")
    during(rig.down("host/0 pool/0 etcd/0"), 1)
    during(rig.paused("pool/1 etcd/*"), 2)
    if network.can_cut():
        during(rig.cut("pool/*", "host/0", one_way=True), 2)
    during(rig.down("*"), 0.5)
    rig.heal()
    with rig.down("pool/3", "wipe"), rig.down("host/1", "rollback"):
        pass
    rig.heal()
    during(rig.down("host/0", "wipe", spares=pool_pages(rig, "cold")), 0)
