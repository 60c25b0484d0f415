"""Scenarios in which a host loses its disk, and every page that the pool holds must come back."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from errno import ENOSPC

from tests.audit import network
from tests.audit.excuses import pool_is_whole
from tests.audit.limits import saved
from tests.audit.losses import has_second_copies
from tests.audit.stages import during, pool_pages, populate, rewrite_into_pool, serves, trust_catalog_when_asked, wait_for_whole_pool


def spaced_losses(rig):
    """Every disk of the pool and the host's are lost in a random order, with repair finished in between."""
    populate(rig)
    for _ in range(3):
        rig.keep_disks("pool/* host/0")
        spares = rewrite_into_pool(rig, "cold")
        for node in random.sample(rig.find("pool/* host/0"), 5):
            with rig.down(node.name, random.choice(["wipe", "rollback"]), spares=spares):
                if random.random() < 0.5:
                    node.reboot()
            rig.heal()
        rig.each_page("cold", "read")


def expect_to_wait_for(rig, absent: str) -> None:
    """A host that has lost three witnesses hears every node before it asks an operator."""
    with rig.fault("await", rig.find("host/0")):
        rig.wait_for(f"host/0 to name {absent}", lambda: f"waiting for {absent} to answer" in str(rig.status()), patience_s=30)
        rig.expect(not serves(rig.uris["cold"], 3), f"host/0 served without {absent}")


def spaced_losses_without_owner(rig):
    """The host's disk goes first. While it is down every pool disk follows, and it returns with one node away."""
    populate(rig)
    for _ in range(2):
        rig.keep_disks("pool/*")
        spares = rewrite_into_pool(rig, "cold")
        with ExitStack() as later:
            with rig.down("host/0", "wipe", spares=spares):
                for node in random.sample(rig.find("pool/*"), 4):
                    during(rig.down(node.name, random.choice(["wipe", "rollback"])), 0, 0)
                    wait_for_whole_pool(rig)
                (absent,) = later.enter_context(rig.down(random.choice(rig.find("pool/*")).name))
            expect_to_wait_for(rig, absent.name)
        trust_catalog_when_asked(rig)
        rig.each_page("cold", "read")
        rig.heal()


def losses_while_a_node_is_away(rig):
    """One pool node stays dead. Once its copies are restored, the others lose their disks in turn, and then the host does."""
    populate(rig, pool_nodes=5)
    spares = rewrite_into_pool(rig, "cold")
    first, *others = random.sample(rig.find("pool/*"), 5)
    with rig.down(first.name), ExitStack() as crash:
        crash.enter_context(rig.down("host/0", "wipe", spares=spares))
        time.sleep(13)
        for node in others:
            rig.wait_for("second copies", lambda: has_second_copies(status := rig.status()) and "CATCHING_UP" not in str(status))
            during(rig.down(node.name, "wipe"), 0, 4)
        rig.wait_for("second copies", lambda: has_second_copies(status := rig.status()) and "CATCHING_UP" not in str(status))
        crash.close()
        expect_to_wait_for(rig, first.name)
    trust_catalog_when_asked(rig)
    rig.each_page("cold", "read")


def refuse_and_lose_disk(rig, outage, recover_s, must_refuse=True):
    """An outage begins while pool pages are being overwritten and freed. The host loses its disk `recover_s` after its end,
    or before its end if that is None. Every page whose change was refused must come back."""
    rewrite_into_pool(rig, "cold")

    def change(n):
        answers = {}
        for first in range(n * 128, n * 128 + 128, 2):
            time.sleep(0.02)
            answers |= rig.each_page("cold", "trim" if n == 0 else "write", [first, first + 1])
            if any(error for error, _ in answers.values()):
                break
        return answers

    with ThreadPoolExecutor(8) as threads, ExitStack() as crash:
        jobs = [threads.submit(change, n) for n in range(8)]
        time.sleep(0.3)
        with outage:
            answers = {page: answer for job in jobs for page, answer in job.result().items()}
            if recover_s is None:
                crash.enter_context(rig.down("host/0", "wipe"))
        if recover_s is not None:
            time.sleep(recover_s)
            crash.enter_context(rig.down("host/0", "wipe"))
    rig.expect(not must_refuse or any(error == ENOSPC for error, _ in answers.values()), "no change was refused")
    lost = sorted(set(range(1024)) - set(saved(answers)) - set(saved(rig.each_page("cold", "read"))))
    rig.expect(not lost, f"unchanged pages were lost: {lost[:20]}, of which refused: {[page for page in lost if page in answers]}")
    rig.heal()


def refused_without_the_pool(rig):
    populate(rig)
    for outage, recover_s in (rig.paused("pool/*"), None), (rig.paused("pool/[123]"), 0.2), (rig.down("pool/[012]"), None), (rig.paused("pool/*"), 2):
        refuse_and_lose_disk(rig, outage, recover_s)


def refused_across_a_cut(rig):
    """If only the answers are cut off, the pool takes changes that the host never hears of."""
    populate(rig)
    for these, those, one_way, recover_s in ("pool/*", "host/0", True, None), ("pool/*", "host/0", True, 0.5), ("host/0 pool/0", "pool/[123]", False, None):
        refuse_and_lose_disk(rig, rig.cut(these, those, one_way), recover_s)
    # Here pool/0 can forward catalogs to a second node, so every change may be saved before the host notices the cut.
    refuse_and_lose_disk(rig, rig.cut("host/0", "pool/[123]"), None, must_refuse=False)


@contextmanager
def outage_with_etcd(rig, pool_nodes):
    """etcd is away too for the first 15 s. Changes that were in flight may wait for it."""
    with rig.paused(pool_nodes), ExitStack() as etcd, ThreadPoolExecutor(1) as threads:
        etcd.enter_context(rig.paused("etcd/*"))
        threads.submit(lambda: time.sleep(15) or etcd.close())
        yield


@contextmanager
def outage_with_restart(rig, pool_nodes):
    """The host restarts after it has refused, and before the pool is back."""
    with rig.paused(pool_nodes):
        yield
        during(rig.down("host/0"), 0)


def refused_amid_other_faults(rig):
    populate(rig)
    for outage, recover_s in (outage_with_etcd(rig, "pool/*"), 0), (outage_with_etcd(rig, "pool/[012]"), 1), (outage_with_restart(rig, "pool/*"), 0):
        refuse_and_lose_disk(rig, outage, recover_s)


def long_storm(rig):
    """Outages of up to 14 s, so that nodes are given up and return, overlap with reboots. Each round ends with
    the loss of a host's disk and a pool node's. The hosts have two threads."""
    populate(rig, pool_nodes=5, host_nvm="16MiB", options=["--threads=2"])
    rig.add_vm("beside", 0, 24)
    rig.each_page("beside", "write")
    rig.load("beside")
    for _ in range(6):
        rig.keep_disks("host/0 pool/*")
        rig.each_page("cold", "write")
        for vm in "a", "beside":
            rig.each_page(vm, "write")
        spares = pool_pages(rig, "cold")
        with ExitStack() as faults:
            for node in random.sample(rig.find("pool/* etcd/[01] host/1"), 4):
                choices = [rig.down(node.name), rig.down(node.name, "reboot"), rig.paused(node.name)]
                if network.can_cut():
                    choices.append(rig.cut(node.name, random.choice(["*", "pool/*", "etcd/* host/*"]), random.random() < 0.5))
                faults.enter_context(random.choice(choices))
                time.sleep(random.uniform(0, 5))
        time.sleep(random.random())
        rig.wait_for("second copies", lambda: pool_is_whole(rig.status()))
        harms = [rig.down(f"pool/{random.randrange(5)}", random.choice(["wipe", "rollback"])),
                 rig.down("host/0", random.choice(["wipe", "rollback"]), spares=spares)]
        for harm in random.sample(harms, 2):
            with harm as (node,):
                if random.random() < 0.5:
                    node.reboot()
            time.sleep(random.random())
        rig.each_page("cold", "read")
        rig.heal()
