"""Clients that ask for more than they can be given. That may make them wait, but is no reason for a refusal."""

import contextlib
import time
from random import Random

from tests.campaign.faults.common import duration, fault, stop
from tests.campaign.tools import now, until


@fault(3)
def storm(c, rng: Random) -> None:
    """All clients of a host go flat out. Other faults may strike it meanwhile."""
    with c.load.storm(rng.choice(c.cluster.all("host"))):
        time.sleep(rng.uniform(4, 10))


def set_pool_write_time(c, microseconds: int) -> None:
    for node in c.cluster.all("pool"):
        with node.busy:
            if not node.retired:
                stop(c, node)
                node.configure(nvm_write_us=microseconds)
                node.start()


@fault(3)
def overload(c, rng: Random) -> bool:
    """Every host storms, for longer than a write is held, while the pool's disks are slow. Other faults may strike any node."""
    def hosts_are_short_of_room() -> bool:
        return any(problem["code"] in ("OUT_OF_ROOM", "HOST_FILLING") or problem["code"] == "STALLED" and "pool speed" in problem["detail"]
                   for problem in c.oversight.status()["problems"])

    if not c.overloading.acquire(blocking=False):
        return False
    set_pool_write_time(c, rng.choice([20_000, 50_000, 100_000]))
    with contextlib.ExitStack() as storms:
        for host in c.cluster.all("host"):
            storms.enter_context(c.load.storm(host))
        end = now() + c.plan["write_timeout_s"] + rng.uniform(6, 12)
        if until(hosts_are_short_of_room, end - now()):
            c.cluster.reached("overloads that status showed")
        time.sleep(max(0, end - now()))
    set_pool_write_time(c, c.plan["write_us"])
    c.overloading.release()
    return True


@fault(2)
def swap_rate(c, rng: Random) -> bool:
    vms = c.load.vms(rng.choice(c.cluster.all("host")), "busy", "memory")
    if not vms:
        return False
    vm = rng.choice(vms)
    c.cluster.command("vm", "set", vm.name, "--swap-rate", rng.choice(["1MiB", "2MiB"]))
    with c.load.storm(c.cluster.nodes[vm.host]):
        throttled = until(lambda: (c.cluster.ask("vm", "show", vm.name) or {}).get("throttled_by"), 6, 0.5)
    time.sleep(duration(c, rng))
    c.oversight.insist("vm", "set", vm.name, "--swap-rate", 0)
    return bool(throttled)
