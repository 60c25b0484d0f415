"""A second fault strikes while a host is recovering."""

import signal
import time
from random import Random

from tests.campaign.clients import within
from tests.campaign.faults import disks, links, processes
from tests.campaign.faults.common import change_disk, fault, pool_pages_held_still, stop
from tests.campaign.history import TRIM
from tests.campaign.node import Node


def restart_host(c, rng: Random, host: Node) -> None:
    host.end_by(rng.choice([signal.SIGTERM, signal.SIGKILL]))
    host.start()


def strike_host(c, rng: Random, host: Node) -> None:
    rng.choice([processes.reboot, processes.crash_loop, processes.pause, links.cut])(c, rng, host)


def strike_pool_node(c, rng: Random, host: Node) -> None:
    rng.choice([processes.reboot, processes.pause, disks.empty_disk, disks.old_disk])(c, rng, rng.choice(c.cluster.all("pool")))


def strike_etcd(c, rng: Random, host: Node) -> None:
    processes.etcd_outage(c, rng)


SECOND_FAULTS = [restart_host, restart_host, strike_host, strike_pool_node, strike_pool_node, strike_etcd]


@fault(6, ["host"], alone=True)
def troubled_recovery(c, rng: Random, host: Node) -> None:
    """A host reboots on an empty disk, or on a copy that may lack only moves. Its pool pages must outlive what happens before it serves."""
    with host.commands, c.load.rest(host), c.load.without_new_guests(host):
        c.load.kill_guest(host)
        time.sleep(2)
        for vm in c.load.vms(host, "busy")[:1]:  # This leaves segments to compact.
            within(10, c.cluster, vm, TRIM, range(0, vm.pages - 16, 16), length=15)
        stop(c, host)
        host.copy_disk()
        host.start()
        time.sleep(rng.choice([1, 8, 8]))
        with pool_pages_held_still(c, host) as in_pool:
            stop(c, host, reboot=True)
        host.change_boot_id()
        change_disk(c, host, old=rng.random() < 0.7, in_pool=in_pool)
    host.start()
    for second in rng.choices(SECOND_FAULTS, k=rng.randint(1, 3)):
        time.sleep(rng.choice([0.3, 3, 20]) * rng.uniform(0.5, 2))
        c.cluster.say(f"  {second.__name__}")
        if host.down:
            c.cluster.reached("faults during a recovery")
        second(c, rng, host)
