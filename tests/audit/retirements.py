"""Scenarios in which an operator retires a machine under load, and it comes back all the same."""

import signal
import time

from tests.audit.stages import during, lose_host_with, populate, rewrite_into_pool, sweep


def forget_host(rig, host):
    """Takes host/1 and its VMs out of the rig. Their load goes on knocking."""
    rig.nodes.remove(host)
    del rig.uris["b"], rig.uris["tight"]


def expect_to_stay_out(rig, node):
    """A retired node stops when it is started, on its own disk, an old one or none."""
    for change in node.kill, node.reboot, node.rollback, node.wipe:
        change()
        node.start()
        rig.expect(not node.alive(within_s=30), f"the retired {node.name} ran on after a {change.__name__}")
        node.kill()


def expect_space_and_names_back(rig, *names):
    for vm in names:
        rig.uris[f"{vm}2"] = f"{rig.admit(vm, 0, 2)}#{vm}2"
        rig.each_page(f"{vm}2", "read")
        rig.order("vm", "rm", vm, "--force")
        del rig.uris[f"{vm}2"]
    rig.heal()
    sweep(rig)
    rig.rest()
    for vm in rig.status()["vms"]:
        rig.order("vm", "rm", vm["name"], "--force")
    rig.uris.clear()
    rig.wait_for("the pool to empty", lambda: rig.status()["pool"]["used_bytes"] == 0)


def retired_host(rig):
    """It is retired while a pool node is down. Another pool node then returns with a disk from before."""
    populate(rig)
    rig.end_guests("m1")
    rig.keep_disks("host/1 pool/1")
    (host,) = rig.find("host/1")
    with rig.down("pool/0"):
        host.kill()
        rig.expect(rig.command("host", "rm", "1").returncode, "a host with VMs was removed without --force")
        rig.order("host", "rm", "1", "--force")
        forget_host(rig, host)
    rig.heal()
    during(rig.down("pool/1", "rollback"), 0, 0)
    expect_to_stay_out(rig, host)
    with rig.down("etcd/*"):
        host.rollback()
        host.restore_runtime()
        host.start()
        time.sleep(3)
    rig.expect(not host.alive(within_s=30), "the retired host ran on once etcd was back")
    host.kill()
    expect_space_and_names_back(rig, "b", "tight")


def retired_while_cut_off(rig):
    """A busy host is cut off and retired. When it reaches the pool again, though not etcd, it must stop and leave nothing there."""
    populate(rig)
    rig.end_guests()
    (host,) = rig.find("host/1")
    try:
        with rig.cut("host/1", "etcd/*"):
            with rig.paused("host/1"):
                rig.order("host", "rm", "1", "--force")
            rig.expect(not host.alive(within_s=30), "the retired host ran on within reach of the pool")
    finally:
        host.kill()
    forget_host(rig, host)
    expect_space_and_names_back(rig, "b", "tight")


def retired_pool_nodes(rig):
    """A dead node and then a frozen one are removed by force. Each comes back, and no page is lost, even with the host's disk."""
    populate(rig, pool_nodes=5, pool_nvm="96MiB")
    rig.keep_disks("pool/*")
    for number, how in (4, signal.SIGKILL), (0, signal.SIGSTOP):
        spares = rewrite_into_pool(rig, "cold")
        (node,) = rig.find(f"pool/{number}")
        try:
            with rig.down("host/0", "wipe", spares=spares), rig.fault("retire", [node]):
                node.signal(how)
                rig.expect(rig.command("pool", "rm", str(number)).returncode, "an undrained node was removed without --force")
                rig.order("pool", "rm", str(number), "--force")
                rig.nodes.remove(node)
            rig.each_page("cold", "read")
            rig.heal()
            node.signal(signal.SIGCONT)
            rig.expect(not node.alive(within_s=30), f"the retired {node.name} ran on when it woke")
            expect_to_stay_out(rig, node)
        finally:
            node.kill()
        rig.heal()
    during(rig.down("pool/1", "wipe"), 0, 0)
    rig.heal()
    rewrite_into_pool(rig, "cold")
    lose_host_with(rig, "pool/2")
