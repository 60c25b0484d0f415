"""A host is cut off for longer than its lease, and may be replaced meanwhile."""

import contextlib
import time
from random import Random

from tests.campaign.clients import within
from tests.campaign.faults.common import both_ways, fault, stop
from tests.campaign.history import LEASE_S, LEASE_WAIT_S, READ
from tests.campaign.node import Node
from tests.campaign.tools import now, until
from tests.harness.node import copy_folder, empty_folder


def cut_off(c, host: Node) -> contextlib.AbstractContextManager:
    return c.cluster.network.cut(both_ways([host], c.cluster.all("pool", "etcd")))


def serves_a_new_client(c, host: Node) -> bool:
    """The pages are spread out, since those in the pool wait."""
    vm = c.load.vms(host, "busy")[0]
    return any(read.error is not None for read in within(1, c.cluster, vm, READ, range(0, vm.pages, vm.pages // 60)))


@fault(2, ["host"], alone=True)
def lease_ends(c, rng: Random, host: Node) -> bool:
    """The lease must also run out while the daemon is paused."""
    if not c.load.vms(host, "busy"):
        return False
    with cut_off(c, host):
        end = now() + LEASE_S + 0.5
        served_at_first = serves_a_new_client(c, host)
        with host.paused() if rng.random() < 0.4 else contextlib.nullcontext():
            time.sleep(max(0, end - now()))
        c.cluster.expect("P134", not serves_a_new_client(c, host), f"{host.name} served a new client without a lease")
        c.cluster.expect("P78", until(lambda: c.oversight.shows("NO_LEASE", host), 15), f"status does not show that {host.name} has no lease")
    if served_at_first:
        c.cluster.reached("leases that were seen to end")
    return True


@fault(2, ["host"], alone=True)
def cut_off_host_replaced(c, rng: Random, host: Node) -> bool:
    """Another machine takes over with a copy of the disk, while the first daemon runs on or is paused."""
    if not c.load.vms(host, "busy"):
        return False
    with cut_off(c, host):
        twin = host.twin(host.new_folder("data"), host.new_folder("run"))
        # Another machine would not have the first one's sockets.
        twin.argv = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs sockets "$0" && exec "$@"', host.sockets, *twin.argv]
        time.sleep(1)
        with contextlib.ExitStack() as pause:
            pause.enter_context(host.paused())
            copy_folder(host.data, twin.data)
            if rng.random() < 0.5:
                pause.close()
            twin.start(supervised=False, flags=["--take-over"])
            took_over = until(twin.serves, 60 + LEASE_WAIT_S)
        if not c.cluster.expect("P76", took_over, f"{twin.name} does not take over: {twin.last_words()}"):
            twin.kill()
            c.give_up("a move is stuck")
        c.cluster.expect("P116", not serves_a_new_client(c, host), f"{host.name} served a new client after its replacement did")
        with host.state:  # The first machine is switched off.
            stop(c, host)
            c.load.kill_guest(host)
            empty_folder(host.sockets)
        twin.kill()
    host.data, host.runtime, host.shim_files = twin.data, twin.runtime, twin.shim_files
    host.configure(data=str(host.data), runtime=str(host.runtime))
    host.forget_old_disk()
    host.start()
    c.load.sweep(host)
    return True
