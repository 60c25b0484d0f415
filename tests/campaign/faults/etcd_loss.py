"""etcd goes back to a backup, or is emptied, beside other changes and losses. That may cost no page and no right answer."""

import contextlib
import signal
import time
from collections.abc import Callable

from tests.campaign.clients import within
from tests.campaign.faults import intruders, pool_changes, processes
from tests.campaign.faults.common import EarlyCount, change_disk, fault, harm, start_in_any_order, stop
from tests.campaign.history import NEVER, WRITE
from tests.campaign.tools import now, until


def back_up(c):
    """Copies every node's disk. Those of the etcd members are from one moment."""
    with contextlib.ExitStack() as pauses:
        for member in c.cluster.all("etcd"):
            pauses.enter_context(member.paused())
        for member in c.cluster.all("etcd"):
            member.copy_disk()
    for node in c.cluster.all("host", "pool"):
        with node.paused():
            node.copy_disk()


def lose_etcd(c, emptied):
    """The members restart on their backups, which they cannot tell from a reboot, or on empty disks as the runbook says."""
    members = c.cluster.all("etcd")
    for member in members:
        stop(c, member, reboot=True)
    for member in members:
        change_disk(c, member, old=not emptied)
        member.forget_old_disk()
        if emptied:
            member.config.with_name(member.setting("first_start")).touch()
    for member in members:
        member.start()


def put_backups_back(c) -> None:
    lose_etcd(c, emptied=False)


def put_backups_back_and_announce(c) -> None:
    put_backups_back(c)
    c.oversight.insist("etcd", "announce-restore")


def restore_one_member(c) -> None:
    members = c.cluster.all("etcd")
    first = c.cluster.rng.choice(members)
    for member in members:
        stop(c, member)
    for member in members:
        change_disk(c, member, old=member is first)
        member.forget_old_disk()
    first.start(flags=["--alone"])
    c.cluster.expect("P72", until(lambda: not first.down, 60), f"{first.name} does not run alone on its backup: {first.last_words()}")
    first.end_by(signal.SIGINT)
    for member in members:
        member.start()


# What happens between the backup and its restoration, and so is forgotten.

def a_node_joins(c, rng, host):
    if len(c.cluster.all("pool")) < pool_changes.MOST_POOL_NODES:
        pool_changes.join(c)


def a_node_leaves(c, rng, host):
    node = rng.choice(c.cluster.all("pool"))
    if not pool_changes.begin_drain(c, node):
        a_node_joins(c, rng, host)
        c.oversight.settle(30)
        pool_changes.begin_drain(c, node)
    until(lambda: c.oversight.remove_drained_nodes() or not c.oversight.leaving(), 40, 1)


def a_node_is_away(c, rng, host):
    node = rng.choice(c.cluster.all("pool"))
    stop(c, node, reboot=rng.random() < 0.5)
    time.sleep(12)
    node.start()


def nodes_reboot(c, rng, host):
    for node in [host, *rng.sample(c.cluster.all("pool"), 2)]:
        processes.reboot(c, rng, node)
        c.oversight.settle(30)


def the_host_moves(c, rng, host):
    intruders.move(c, host)


CHANGES = [a_node_joins, a_node_leaves, a_node_is_away, nodes_reboot, the_host_moves]


def remove_without_the_pool(c, vm):
    """If `vm rm` succeeds while only the host and etcd can know of it, it must last all the same."""
    for node in c.cluster.all("pool"):
        stop(c, node)
    vm.removing = now()
    if (result := c.cluster.command("vm", "rm", vm.name, "--id", vm.id, "--force"))["code"] == 0:
        vm.removed = result["t"]


@fault(6, ["host"], alone=True)
def etcd_restored(c, rng, host, restore: Callable = put_backups_back):
    """In one outage etcd goes back, and the host and one pool node may lose their disks. One pool node may return late.

    The host's VMs stay as the backup has them, but for one removal, since the runbook has a host wait for VMs that etcd has forgotten.
    """
    with host.commands:
        doomed = c.load.add_vm(f"doomed{rng.randrange(10 ** 6)}", host, "cold", 16, 16) if rng.random() < 0.3 else None
        if doomed:
            within(10, c.cluster, doomed, WRITE, range(16))
        back_up(c)
        changes = rng.sample(CHANGES, rng.choice([0, 1, 1, 2]))
        for change in changes:
            c.cluster.say(f"  {change.__name__}")
            change(c, rng, host)
            c.oversight.settle(40)
        time.sleep(2)
        moved = the_host_moves in changes
        host_disk = "kept" if moved else rng.choice(["kept", "empty", "empty", "old"])
        outage(c, rng, host, doomed, restore, host_disk)
        if moved:
            intruders.start_former_machine(c, rng, host)
        finish_outage(c, rng, host)
        if restore is not put_backups_back:
            answer_for_the_disk(c, host, is_current=host_disk == "kept")
        if doomed and doomed.removed == NEVER:
            c.oversight.settle(60)  # The host may need an order first.
            c.load.remove_vm(doomed)


def answer_for_the_disk(c, host, is_current: bool) -> None:
    """A host that reboots just after a known restore may wait for the operator, who vouches for its disk or empties it."""
    def asks() -> bool:
        return host.name in c.oversight.rightly_waiting("trust-disk", "may have forgotten that this disk is out of date")

    until(lambda: asks() or c.oversight.settle(3), 90)
    if asks() and is_current:
        c.oversight.insist("host", "trust-disk", host.number, "--force", seconds=30)
    elif asks():
        stop(c, host)
        change_disk(c, host)
        host.start()


@fault(4, ["host"], alone=True)
def etcd_restored_by_runbook(c, rng, host) -> None:
    restore = rng.choice([restore_one_member, restore_one_member, put_backups_back_and_announce])
    etcd_restored(c, rng, host, restore)
    c.cluster.reached(restore.__name__.replace("_", " "))


def outage(c, rng, host, doomed, restore, host_disk):
    pool = c.cluster.all("pool")
    victim = rng.choice([None, pool[-1], rng.choice(pool)])
    if victim and (c.oversight.leaving() or not harm(c, victim)):
        victim = None
    c.cluster.say(f"  the host's disk is {host_disk}; {victim.name if victim else 'no pool node'} loses its disk")
    if len(pool) > 2 and victim and rng.random() < 0.5:  # So that the victim has the newest catalog, and this node an older one.
        stop(c, rng.choice([node for node in pool if node is not victim]))
        time.sleep(2)
    with c.load.rest(host):
        count = EarlyCount(c, host)
        if doomed and host_disk == "empty" and not victim:
            remove_without_the_pool(c, doomed)
        elif doomed:
            c.load.remove_vm(doomed)
        if host_disk == "kept":
            stop(c, host, reboot=True)
        else:
            count.stop_host()
        for node in pool:
            if node is victim or rng.random() < 0.5:
                stop(c, node, reboot=rng.random() < 0.5)
        if host_disk != "kept":
            change_disk(c, host, old=host_disk == "old", in_pool=count.in_pool)
    if victim:
        change_disk(c, victim, old=victim.old_disk is not None and rng.random() < 0.4)
    restore(c)
    until(lambda: not any(member.down for member in c.cluster.all("etcd")), 60)


def finish_outage(c, rng, host):
    stopped = [node for node in c.cluster.all("host", "pool") if not node.supervised]
    late = rng.choice([None, *[node for node in stopped if node.kind == "pool"]])
    start_in_any_order(rng, [node for node in stopped if node is not late], gaps=(0, 0, 2))
    if late:
        c.cluster.say(f"  {late.name} is late")
        time.sleep(6)
        late.start()
    c.oversight.repeat_orders()
    c.load.sweep(host)


@fault(3, ["host"], alone=True)
def etcd_emptied(c, rng, host):
    """All members lose their disks, while pool nodes may be down. A host writes its records back, and may then lose its disk too."""
    hosts, pool = c.cluster.all("host"), c.cluster.all("pool")
    moved, lose_disk = rng.random() < 0.25, rng.random() < 0.7
    if moved:
        intruders.move(c, host)
        c.oversight.settle(40)
    with host.commands, c.load.rest(host):
        count = EarlyCount(c, host)
        down = rng.choice([[], pool, pool, rng.sample(pool, 1)])
        c.cluster.say(f"  down: {[node.name for node in down]}; the host {'loses' if lose_disk else 'keeps'} its disk")
        for node in down:
            stop(c, node, reboot=True)
        lose_etcd(c, emptied=True)
        until(lambda: not any(member.down for member in c.cluster.all("etcd")), 60)
        for node in hosts:  # A start writes the records back at once, as a minute's wait would.
            stop(c, node)
            node.start()
        until(lambda: not host.down, 30)
        time.sleep(5)
        if moved:
            intruders.start_former_machine(c, rng, host)
        if lose_disk:
            count.stop_host()
            change_disk(c, host, in_pool=count.in_pool)
            host.start()
            time.sleep(rng.choice([0, 5]))
    finish_outage(c, rng, host)
