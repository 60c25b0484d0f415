"""Scenarios in which a host starts on a disk that may be old, while some of the nodes that could tell are away.

In a pattern of nodes, {0} to {3} are the host's witnesses, and {4} is the other node of five.
"""

import time
from contextlib import ExitStack
from pathlib import Path

from tests.audit.changes import launch
from tests.audit.excuses import pool_is_whole
from tests.audit.limits import saved
from tests.audit.node import Node
from tests.audit.stages import during, expect_to_be_asked, pool_pages, populate, rewrite_into_pool, serves, trust_catalog_when_asked, wait_for_whole_pool
from tests.audit.witnesses import pool_by_role

RECORDED_S = 3  # A host records its progress elsewhere within a second.


def populate_with_recent(rig, **cluster):
    """`recent` is a small VM on host/0 that is written just after each copy of the disk, so that an old disk would show."""
    populate(rig, **cluster)
    rig.add_vm("recent", 0, 1)


def keep_disk_and_go_on(rig, vm):
    rig.each_page(vm, "write", range(32))
    rig.keep_disks("host/0")
    rig.expect(saved(rig.each_page(vm, "write", range(32))), "nothing was written after the copy")
    time.sleep(RECORDED_S)


def read_back(rig, vm):
    """The history shows whether these reads were stale, and whether the pool's pages came back."""
    rig.each_page(vm, "read")
    rig.each_page("cold", "read")
    rig.heal()
    rig.each_page(vm, "trim")


def recover_on_orders(rig, spares: dict[str, int]) -> None:
    """All of the host's witnesses are lost, so it must ask about its disk, and then about its catalog. The operator knows that the disk is old."""
    with rig.fault("await", rig.find("host/0")):
        expect_to_be_asked(rig, "trust-disk")
    during(rig.down("host/0", "wipe", spares=spares), 0, 0)
    trust_catalog_when_asked(rig)


def add_pool_node(rig, number):
    rig.order("pool", "add")
    launch(rig, f"pool/{number}", Path(rig.cluster, f"config/pool{number}/pool-node.toml"))


def restored_runtime(rig):
    """The runtime folder goes back with the disk. The host may have rebooted between the copy and the restore."""
    populate_with_recent(rig)
    (host,) = rig.find("host/0")
    for absent, reboots in ("", False), ("etcd/*", False), ("etcd/* pool/*", False), ("etcd/*", True), ("pool/*", True):
        rig.each_page("recent", "write", range(32))
        host.keep_disk()
        if reboots:
            during(rig.down("host/0", "reboot"), 0, 0)
        rig.each_page("recent", "write", range(32))
        spares = pool_pages(rig, "cold")
        with rig.down(absent):
            with rig.down("host/0", "rollback", spares=spares):
                host.restore_runtime()
            rig.expect(not absent or not serves(rig.uris["recent"], 3), f"an old disk served without {absent}")
        read_back(rig, "recent")


def old_disk_after_reboot(rig):
    """The disk is from within one outage, and the host reboots onto it during another."""
    populate_with_recent(rig, pool_nodes=5)
    (host,) = rig.find("host/0")
    for earlier, later in ("etcd/*", "pool/0"), ("pool/[012]", "etcd/*"), ("etcd/* {0} {4}", "{2} {3}"), ("etcd/*", "pool/[012]"):
        pool = pool_by_role(rig)
        rig.each_page("recent", "write", range(32))
        spares = pool_pages(rig, "cold")
        crash = ExitStack()
        with rig.down(earlier.format(*pool)):
            keep_disk_and_go_on(rig, "recent")
            crash.enter_context(rig.down("host/0", "rollback", spares=spares))
            host.reboot()
        with rig.down(later.format(*pool)):
            crash.close()
            if serves(rig.uris["recent"], 5):
                rig.each_page("recent", "read")
        read_back(rig, "recent")


def witnesses_lose_their_disks(rig):
    """Only the pool knew of the host's last writes. Its nodes then lose their disks one at a time, and the host reboots onto an old one."""
    populate_with_recent(rig, pool_nodes=5)
    (host,) = rig.find("host/0")
    for earlier, wiped, later in ("etcd/* {0} {4}", [1], "{2} {3}"), ("etcd/*", range(5), ""):
        pool, spares = pool_by_role(rig), pool_pages(rig, "cold")
        with ExitStack() as crash:
            with rig.down(earlier.format(*pool)):
                keep_disk_and_go_on(rig, "recent")
                crash.enter_context(rig.down("host/0", "rollback", spares=spares))
                host.reboot()
            for number in wiped:
                wait_for_whole_pool(rig)
                during(rig.down(pool[number], "wipe"), 0, 0)
            wait_for_whole_pool(rig)
            with rig.down(later.format(*pool)):
                crash.close()
                if not later:
                    recover_on_orders(rig, spares)
                if serves(rig.uris["recent"], 8):
                    rig.each_page("recent", "read")
        read_back(rig, "recent")


def reboot_with_minority_away(rig):
    """A current disk serves with two of its four witnesses, or with all four if they have rebooted too, and loses nothing.

    Rebooted ones cannot confirm it without the rest, since they would look the same in witness_of_five_goes_back. If etcd has rebooted,
    it needs every node. The host then waits, and says so.
    """
    populate_with_recent(rig, pool_nodes=5)
    for outage, away, rebooted in (rig.down, "{0} {1}", "host/0"), (rig.paused, "{2} {3} etcd/0", "host/*"), (rig.down, "{4}", "host/* {0} {1} {2} {3}"):
        rig.each_page("recent", "write")
        pool = pool_by_role(rig)
        with outage(away.format(*pool)):
            during(rig.down(rebooted.format(*pool), "reboot"), 0, 0)
            rig.expect(serves(rig.uris["recent"], 40), f"it did not serve after a reboot of {rebooted}")
        read_back(rig, "recent")
    for away, rebooted in (("{1} {3}", "host/* {0} {2} {4}"), ("{0} {4}", "host/* {1} {2} {3} etcd/*"),
                           ("{3}", "host/* {0} {1} {2} {4}"), ("{4}", "host/* {0} {1} {2} {3} etcd/*")):
        rig.each_page("recent", "write")
        pool = pool_by_role(rig)
        with rig.down(away.format(*pool)):
            during(rig.down(rebooted.format(*pool), "reboot"), 0, 0)
            rig.wait_for("the status to name the override", lambda: "trust-disk" in rig.command("status").stdout, patience_s=30)
            rig.expect(not serves(rig.uris["recent"], 3), "it served on the word of nodes that nobody had confirmed")
        rig.expect(serves(rig.uris["recent"], 40), f"it did not serve once {away} were back")
        read_back(rig, "recent")


def trusted_disk(rig):
    """Without etcd or with only one witness, a rebooted host waits, names the override, and obeys it only with --force."""
    populate_with_recent(rig)
    for absent in "etcd/*", "pool/[012]", "etcd/* pool/*":
        rig.each_page("recent", "write")
        with rig.down(absent):
            during(rig.down("host/0", "reboot"), 0, 0)
            rig.wait_for("the status to name the override", lambda: "trust-disk" in rig.command("status").stdout, patience_s=30)
            rig.command("host", "trust-disk", "0")
            rig.expect(not serves(rig.uris["recent"], 2), f"it served without {absent}")
            rig.order("host", "trust-disk", "0", "--force")
            rig.expect(serves(rig.uris["recent"], 30), f"the override did not work without {absent}")
        read_back(rig, "recent")
    spares = pool_pages(rig, "cold")  # The override must not outlast the start that it was given for.
    keep_disk_and_go_on(rig, "recent")
    with rig.down("etcd/*"):
        with rig.down("host/0", "rollback", spares=spares) as (host,):
            host.reboot()
        rig.expect(not serves(rig.uris["recent"], 3), "an earlier override let an old disk serve")
    read_back(rig, "recent")


def witnesses_are_replaced(rig):
    """Only the pool knew of the host's last writes. Its nodes are then drained into new ones, and the host reboots onto an old disk."""
    populate_with_recent(rig, pool_nodes=3, pool_nvm="96MiB")
    (host,) = rig.find("host/0")
    spares = pool_pages(rig, "cold")
    with ExitStack() as crash:
        with rig.down("etcd/*"):
            keep_disk_and_go_on(rig, "recent")
            crash.enter_context(rig.down("host/0", "rollback", spares=spares))
            host.reboot()
        for old, new in (0, 3), (1, 4), (2, 5):
            wait_for_whole_pool(rig)
            add_pool_node(rig, new)
            wait_for_whole_pool(rig)
            rig.order("pool", "drain", str(old))
            rig.wait_for("the drain", lambda: "DRAINING" not in str(status := rig.status()) and pool_is_whole(status))
            rig.order("pool", "rm", str(old))
            (leaver,) = rig.find(f"pool/{old}")
            leaver.kill()
            rig.nodes.remove(leaver)
    trust_catalog_when_asked(rig)
    read_back(rig, "recent")


def witnesses_are_outnumbered(rig):
    """Two pool nodes of three knew of the host's last writes. While they are away the pool grows to five, and the host reboots onto an old disk."""
    populate_with_recent(rig, pool_nodes=3, pool_nvm="96MiB")
    (host,) = rig.find("host/0")
    spares = pool_pages(rig, "cold")
    with ExitStack() as last, ExitStack() as crash:
        with rig.down("etcd/* pool/0"):
            keep_disk_and_go_on(rig, "recent")
            crash.enter_context(rig.down("host/0", "rollback", spares=spares))
            host.reboot()
            last.enter_context(rig.down("pool/[12]"))
        rig.wait_for("etcd", lambda: "ETCD_DOWN" not in str(rig.status()))
        for new in 3, 4:
            add_pool_node(rig, new)
        time.sleep(3)
        crash.close()
        if serves(rig.uris["recent"], 8):
            rig.each_page("recent", "read")
    read_back(rig, "recent")


def witnesses_are_retired(rig):
    """Three pool nodes of five knew of the host's last writes. Two are retired in turn, and the third is away when the host reboots onto an old disk."""
    populate_with_recent(rig, pool_nodes=5, pool_nvm="96MiB")
    (host,) = rig.find("host/0")
    pool, spares = pool_by_role(rig), pool_pages(rig, "cold")
    with ExitStack() as crash:
        with rig.down("etcd/* {3} {4}".format(*pool)):
            keep_disk_and_go_on(rig, "recent")
            crash.enter_context(rig.down("host/0", "rollback", spares=spares))
            host.reboot()
        for node in rig.find("{0} {1}".format(*pool)):
            wait_for_whole_pool(rig)
            with rig.fault("retire", [node]):
                node.kill()
                rig.order("pool", "rm", node.name[-1], "--force")
                rig.nodes.remove(node)
        wait_for_whole_pool(rig)
        with rig.down(pool[2]):
            crash.close()
            if serves(rig.uris["recent"], 8):
                rig.each_page("recent", "read")
    read_back(rig, "recent")


def roll_back_with_witness(rig, ignorant, away):
    """A bare majority of the witnesses knew of the host's last writes. One of them reboots onto an old disk together with the host, and the rest are away."""
    pool, spares = pool_by_role(rig), pool_pages(rig, "cold")
    with ExitStack() as last, ExitStack() as crash:
        with rig.down("etcd/* " + ignorant.format(*pool)):
            rig.keep_disks(pool[0])
            keep_disk_and_go_on(rig, "recent")
            for node in crash.enter_context(rig.down(f"host/0 {pool[0]}", "rollback", spares=spares)):
                node.reboot()
            last.enter_context(rig.down(away.format(*pool)))
        crash.close()
        if serves(rig.uris["recent"], 10):
            rig.each_page("recent", "read")
    read_back(rig, "recent")


def witness_goes_back(rig):
    populate_with_recent(rig, pool_nodes=3)
    roll_back_with_witness(rig, "{2}", "{1}")


def witness_of_five_goes_back(rig):
    populate_with_recent(rig, pool_nodes=5)
    roll_back_with_witness(rig, "{3} {4}", "{1} {2}")


def hide_newest_catalog(rig, do, and_then):
    """Two pool nodes of three learn that pool pages were overwritten, and etcd is restored to before that. The host loses its disk, one
    of the two is away, and the other comes to harm. The host must not take the old contents for current, and must get all other pages back."""
    (node,) = rig.find("pool/0")
    rewrite_into_pool(rig, "cold")
    with ExitStack() as last, ExitStack() as crash:
        with rig.down("pool/2"):
            time.sleep(1)
            rig.keep_disks("etcd/*", at_once=True)
            node.keep_disk()
            rig.expect(saved(rig.each_page("cold", "write", range(64))), "no pool page was overwritten")
            time.sleep(RECORDED_S)
            crash.enter_context(rig.down("host/0", "wipe", spares={"cold": 1024 - 64}))
            last.enter_context(rig.down("pool/1"))
            crash.enter_context(rig.down("pool/0", do))
            with rig.down("etcd/*", "rollback") as members:
                for member in members:
                    member.reboot()  # Then none can tell that its disk is old.
            last.enter_context(rig.fault("roll call", members))
        and_then(node)
        if node not in rig.nodes:  # It was retired, so the pool has one node left until pool/1 is back.
            last.enter_context(rig.fault("kill", [node]))
        crash.close()
        if serves(rig.uris["cold"], 15):
            rig.each_page("cold", "read", range(64))
    rig.each_page("cold", "read")


def old_pool_disk_after_reboot(rig):
    populate(rig, pool_nodes=3)
    for _ in range(2):
        hide_newest_catalog(rig, "rollback", Node.reboot)
        rig.heal()


def newest_catalog_is_away(rig):
    populate(rig, pool_nodes=3, pool_nvm="96MiB")
    for do, and_then in ("wipe", Node.reboot), ("rollback", Node.restore_runtime):
        hide_newest_catalog(rig, do, and_then)
        rig.heal()

    def retire_by_force(node):
        rig.wait_for("its removal", lambda: not rig.command("pool", "rm", "0", "--force").returncode, patience_s=30)
        rig.nodes.remove(node)

    hide_newest_catalog(rig, "kill", retire_by_force)
    add_pool_node(rig, 3)
