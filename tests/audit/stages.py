"""How scenarios begin and end."""

import re
import time
from errno import ENOSPC

from tests.audit.client import Client
from tests.audit.excuses import pool_is_whole
from tests.audit.memory import can_page
from tests.audit.stamps import MARKER, PAGE, PER_PAGE, ZEROS


def populate(rig, cold_mib=4, **cluster):
    """`cold` is written once and pushed into the pool. `a`, `b` and `tight` are under load, and outgrow their hosts.

    So are the memory guests `m0` and `m1`, where the kernel allows them.
    """
    rig.start(**cluster)
    for vm in ("cold", 0, cold_mib), ("a", 0, 16), ("b", 1, 16), ("tight", 1, 4, 1):
        rig.add_vm(*vm)
    for vm in "cold", "a", "b":
        rig.each_page(vm, "write")
    rig.load("a", "b", "tight")
    for host in range(2 if can_page() else 0):
        rig.add_guest(f"m{host}", host, 6, resident=192, pause_ms=6)
    rig.wait_for("pages to reach the pool", lambda: all(rig.vm(vm)["pool_bytes"] for vm in ("cold", "a", "b")))
    time.sleep(1)


def during(fault, seconds, then_s=1.5):
    with fault:
        time.sleep(seconds)
    time.sleep(then_s)


def pool_pages(rig, vm):
    """How many pages of an idle VM have been in the pool long enough for their moves to be complete."""
    pages = rig.vm(vm)["pool_bytes"] // PAGE
    time.sleep(1.5)
    return {vm: min(pages, rig.vm(vm)["pool_bytes"] // PAGE)}


def rewrite_into_pool(rig, vm):
    """Gives every page of an idle VM on host/0 new contents, and pushes them all into the pool. Returns what must be spared."""
    rig.each_page(vm, "write")
    rig.wait_for(f"all of {vm} to reach the pool", lambda: rig.each_page("a", "write") and not rig.vm(vm)["local_bytes"])
    return pool_pages(rig, vm)


def serves(uri, within_s):
    """Whether a client can connect to that disk in the time given."""
    client, deadline = Client(uri, None), time.time() + within_s
    connected = client.connect(lambda: time.time() > deadline)
    client.disconnect()
    return bool(connected)


def wait_for_whole_pool(rig):
    """Like Rig.heal, for when a host is down."""
    time.sleep(3)
    rig.wait_for("the pool to be repaired", lambda: pool_is_whole(status := rig.status()) and "ETCD_DOWN" not in str(status))


def discard_when_asked(rig, *hosts):
    """These hosts have pool pages that nobody can prove current. Each must wait for an operator, and go on waiting until it is given --force."""
    def asks(host):
        return any(problem["node"] == host and "waiting for an operator" in problem["detail"] for problem in rig.status()["problems"])

    with rig.fault("await", rig.find(" ".join(hosts))):
        for host in hosts:
            rig.wait_for(f"{host} to serve or to ask", lambda: asks(host) or any(vm["host"] == host and vm["uri"] for vm in rig.status()["vms"]))
            if not asks(host):
                rig.expect(False, f"{host} served without asking an operator about its pool pages")
                continue
            rig.expect(rig.command("host", "discard-pages", host[-1]).returncode, "discard-pages succeeded without --force")
            time.sleep(1)
            rig.expect(asks(host), f"{host} gave up its pages without --force")
            rig.order("host", "discard-pages", host[-1], "--force")
        rig.wait_for("the end of a lease that etcd may have forgotten", lambda: not re.search("HOST_(RECOVERING|DOWN)", str(rig.status())), patience_s=60)


def expect_to_be_asked(rig, order: str) -> None:
    rig.wait_for(f"the status to offer {order}", lambda: order in rig.command("status").stdout, patience_s=30)
    rig.expect(not serves(rig.uris["cold"], 3), f"host/0 served without {order}")


def trust_catalog_when_asked(rig) -> None:
    """For a host that has lost three witnesses while it was down, with repairs in between. The order excuses no stale or lost page."""
    with rig.fault("await", rig.find("host/0")):
        expect_to_be_asked(rig, "trust-catalog")
        rig.order("host", "trust-catalog", "0", "--force")


def lose_host_with(rig, pool_node):
    """The idle VM's pool pages return, though its host loses its disk while a pool node is away."""
    spares = pool_pages(rig, "cold")
    with rig.down(pool_node):
        during(rig.down("host/0", "wipe", spares=spares), 0)
        rig.each_page("cold", "read")


def retire(rig, name):
    """Stops a draining pool node for good, as soon as the status says that it may be."""
    rig.wait_for("the drain", lambda: "DRAINING" not in str(status := rig.status()) and status["healthy"])
    (retired,) = rig.find(name)
    retired.kill()
    rig.nodes.remove(retired)


def expect_no_refusal(rig):
    """In the whole history, its conclusion included."""
    rig.last_checks.append(expect_no_refusal_yet)


def expect_no_refusal_yet(rig) -> None:
    """The checker takes short outages in a row for one long one. This is for outages that were all too short to cause a refusal."""
    refused = [event for vm in ("rig", *rig.uris) for event in rig.noted(vm, "answer") if event["error"] == ENOSPC]
    rig.expect(not refused, f"{len(refused)} writes were refused, the first at {refused and refused[0]['at']}")


def sweep(rig, patience_s=120):
    return {vm: rig.each_page(vm, "read", patience_s=patience_s) for vm in rig.uris}


def conclude(rig):
    """At rest: the status counts what is there, every page has a second copy, and no disk holds plaintext."""
    rig.heal()
    rig.rest()
    time.sleep(1)
    for vm, answers in sweep(rig).items():
        held = PAGE * sum(saw not in (None, [[ZEROS, PER_PAGE]]) for _, saw in answers.values())
        lost = PAGE * sum(saw is None for _, saw in answers.values())
        status = rig.vm(vm)
        rig.expect(held <= status["used_bytes"] <= held + lost, f"{held} bytes are readable and {lost} lost, of {status}")
    rig.heal()
    for node in rig.find("pool/[12]"):
        with rig.down(node.name):
            sweep(rig)
        rig.heal()
    for node in rig.nodes:
        rig.expect(node.alive(), f"{node.name} has stopped by itself")
        for file in node.files():
            rig.expect(MARKER not in file.read_bytes(), f"{file} holds plaintext")
