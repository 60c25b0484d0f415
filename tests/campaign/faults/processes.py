"""Daemons that die or stand still, and machines that reboot. Every disk survives."""

import time

from tests.campaign.faults.common import ANY_NODE, duration, fault, stop
from tests.campaign.tools import until


@fault(10, ANY_NODE)
def kill(c, rng, node, power=False):
    stop(c, node, reboot=power)
    time.sleep(duration(c, rng))
    node.start()


@fault(9, ANY_NODE)
def reboot(c, rng, node):
    kill(c, rng, node, power=True)


@fault(3, ANY_NODE)
def crash_loop(c, rng, node):
    for _ in range(rng.randint(2, 6)):
        stop(c, node, reboot=rng.random() < 0.2)
        node.start()
        time.sleep(rng.choice([0.01, 0.03, 0.1, 0.5]) * rng.uniform(0.5, 2))


@fault(7, ANY_NODE)
def pause(c, rng, node):
    with node.paused():
        time.sleep(duration(c, rng))
    if rng.random() < 0.2:
        stop(c, node)
        node.start()


def together(c, rng, nodes, power):
    nodes = [node for node in nodes if node.busy.acquire(blocking=False)]
    for node in nodes:
        stop(c, node, reboot=power)
    time.sleep(duration(c, rng))
    for node in rng.sample(nodes, len(nodes)):
        node.start()
        node.busy.release()
        time.sleep(rng.choice([0, 0, 0.5]))


@fault(2)
def etcd_outage(c, rng):
    together(c, rng, c.cluster.all("etcd")[:rng.choice([2, 3])], power=rng.random() < 0.3)


@fault(2)
def blackout(c, rng):
    together(c, rng, c.cluster.all(*rng.choice([(), (), ("pool",), ("pool", "host")])), power=rng.random() < 0.6)


@fault(4, ["host", "pool"])
def enlarge(c, rng, node):
    """A node is given more NVM, and fails while its file grows. The verdict goes on counting the first size."""
    stop(c, node)
    c.growth_kib[node.name] += 256
    node.configure(nvm=f"{node.first_mib * 1024 + c.growth_kib[node.name]}KiB")
    node.start()
    time.sleep(rng.uniform(0.01, 0.08))
    crash_loop(c, rng, node)


@fault(2)
def limits(c, rng):
    """Changes what a memory guest may hold."""
    vms = [vm for vm in c.history.vms.values() if vm.role == "memory"]
    if not vms:
        return False
    vm = rng.choice(vms)

    def size(least, most):
        return f"{max(128, int(vm.pages * rng.uniform(least, most))) * 4}KiB"

    orders = [("vm", "set", vm.name, "--resident", size(0.15, 0.7)),
              ("vm", "set", vm.name, "--max", size(0.5, 1)),
              ("host", "set", c.cluster.nodes[vm.host].number, "--memory-cap", rng.choice([0, size(0.3, 0.8)]))]
    c.cluster.command(*rng.choice(orders), "--no-wait")
    return True


@fault(4)
def huge_pages(c, rng) -> bool:
    """Lets a memory guest hold all of its memory until it has huge pages, and takes most of it away again."""
    vms = [vm for vm in c.history.vms.values() if vm.role == "memory"]
    if not vms:
        return False
    vm = rng.choice(vms)
    if not (guest := c.load.guests.get(vm.host)):
        return False
    guest.set_keeping_pages(True)
    whole, part = f"{vm.pages * 4}KiB", f"{max(128, int(vm.pages * rng.uniform(0.15, 0.7))) * 4}KiB"
    c.cluster.command("vm", "set", vm.name, "--resident", whole, "--max", whole, "--no-wait")
    had_some = until(lambda: (c.cluster.ask("vm", "show", vm.name) or {}).get("huge_bytes"), 10)
    guest.set_keeping_pages(False)
    time.sleep(duration(c, rng))
    c.cluster.command("vm", "set", vm.name, "--resident", part, "--no-wait")
    return bool(had_some)
