"""Scenarios in which every disk survives, so that no page may be lost."""

import math
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait
from errno import ENOSPC

from tests.audit.client import Client
from tests.audit.stages import during, populate, rewrite_into_pool, sweep
from tests.audit.stamps import PER_PAGE


def crashes(rig):
    populate(rig)
    for patterns in "host/0", "pool/0", "etcd/0", "host/1 pool/1", "pool/2 pool/3", "host/*", "*":
        during(rig.down(patterns), 2.5)
    for _ in range(25):  # Also while it recovers.
        during(rig.down(random.choice(["host/0", "host/*", "host/0 pool/*", "pool/*"])), 0, random.random() ** 2)


def pauses(rig):
    populate(rig, cold_mib=8, options=["--threads=2"])
    for patterns, seconds in ("host/0", 3), ("pool/0", 13), ("etcd/0", 4), ("pool/1 pool/2", 4), ("*", 4):
        during(rig.paused(patterns), seconds)
    with rig.paused("pool/1"):
        during(rig.down("host/0"), 1, 3)
        during(rig.down("pool/2"), 1, 3)


def partitions(rig):
    populate(rig)
    for one_way in False, True:
        for these, those in (("host/0", "pool/*"), ("pool/*", "host/1"), ("pool/0", "*"), ("host/*", "etcd/*"),
                             ("host/0 pool/[01] etcd/0", "host/1 pool/[23] etcd/[12]"), ("etcd/1", "*")):
            during(rig.cut(these, those, one_way), 3)
    with rig.cut("host/0", "pool/*"):
        rig.wait_for("the cut to be felt", lambda: "POOL_UNREACHABLE" in str(rig.status()))
        during(rig.down("host/0"), 1, 12)
    during(rig.cut("pool/[01]", "pool/[23]"), 14)


def broken_link(rig):
    """Pool nodes that cannot reach each other, or a host that reaches just two, still leave room in reach.

    No write is refused. Those of `whole` must finish during the cut. So must those of `a`, unless the host is cut off from
    both copies of a page: a write of a part of it then waits for the cut's end, and others behind it.
    """
    populate(rig, pool_nvm="96MiB")
    rig.add_vm("whole", 0, 16)
    rig.each_page("whole", "write")
    rig.load("whole", options=["--whole-pages"])
    for these, those in ("pool/0", "pool/1"), ("host/0", "pool/[01]"), ("pool/0", "pool/*"):
        with ThreadPoolExecutor(1) as threads, rig.cut(these, those):
            mixed = threads.submit(rig.each_page, "a", "write")
            answers = list(rig.each_page("whole", "write").values())
            wait([mixed], timeout=15 if these == "host/0" else None)  # Longer than a write is held.
        answers += mixed.result().values()
        rig.expect(not any(error for error, _ in answers), f"refused, with {these} cut from {those}")
        rig.heal()


def queued_write(rig):
    """A whole page is not refused for having waited behind a part of one, which waited for the pool."""
    populate(rig)
    rewrite_into_pool(rig, "cold")
    with ThreadPoolExecutor(2) as threads:
        with rig.paused("pool/*"):
            writes = []
            for sectors in 1, PER_PAGE:
                client = Client(rig.uris["cold"], rig.log)
                client.connect()
                writes.append(threads.submit(client.perform, [("write", n * PER_PAGE, sectors) for n in range(0, 512, 32)]))
                time.sleep(1)
            time.sleep(14)
        rig.expect(all(error == 0 for error, _ in writes[1].result()), "a write that had only waited its turn was refused")


def slow_machine(rig):
    """Writes that wait for room are not refused because the host, or everything, stood still for longer than their hold."""
    populate(rig)
    for patterns in "host/0", "*", "host/0":
        with ThreadPoolExecutor(16) as threads:
            writers = [threads.submit(rig.each_page, "a", "write", range(n, 4096, 16)) for n in range(16)]
            time.sleep(0.3)
            for seconds in 11, *[0.2] * 20:
                during(rig.paused(patterns), seconds, 0.005)
        rig.expect(not any(error for writer in writers for error, _ in writer.result().values()), f"refused while {patterns} was slow")


def pool_unreachable(rig):
    populate(rig)
    rig.add_vm("fresh", 0, 12)
    for outage in rig.down("pool/*"), rig.paused("pool/*"):
        rig.each_page("fresh", "trim")
        with outage:
            errors = [rig.each_page("fresh", "write", range(4))[0][0]]
            while not errors[-1] and len(errors) < 96:
                batch = rig.each_page("fresh", "write", range(len(errors) * 32, len(errors) * 32 + 32))
                errors.append(max(error for error, _ in batch.values()))
            rig.expect(errors[0] == 0 and errors[-1] == ENOSPC, f"not saved locally and then refused: {errors}")
            rig.each_page("fresh", "read", patience_s=30)
            during(rig.down("host/0"), 0.5)
            rig.each_page("fresh", "read", patience_s=30)
        rig.heal()


def without_etcd(rig):
    populate(rig)
    with rig.down("etcd/*"):
        rig.each_page("a", "write")
        for patterns in "host/0", "pool/0", "host/* pool/*":
            during(rig.down(patterns), 1)
            sweep(rig)
        rig.each_page("b", "write")
    rig.heal()
    rig.keep_disks("etcd/*")
    rig.add_vm("late", 0, 1)
    rig.each_page("late", "write")
    for do, name in ("wipe", "etcd/0"), ("rollback", "etcd/1"), ("wipe", "etcd/2"), ("rollback", "etcd/0"):
        during(rig.down(name, do), 0.5)
        rig.heal()
    during(rig.down("host/0", "wipe"), 0.5)


def unmounted_disk(rig):
    """A start on an empty folder, which cannot get as far as serving, must not condemn the real disk."""
    populate(rig)
    (host,) = rig.find("host/0")
    for absent in "pool/*", "etcd/*":
        with rig.down(absent), rig.down("host/0"):
            host.keep_disk()
            host.wipe()
            host.start()
            time.sleep(4)
            host.kill()
            host.rollback()
        rig.heal()
        sweep(rig)


def missing_mount(rig):
    """With all else in reach, a node refuses the bare folder, and an empty stranger mounted there. It leaves both empty."""
    populate(rig)
    for node in rig.find("host/0 pool/0"):
        disk = node.data.with_name("mounted-" + node.data.name)
        with rig.down(node.name):
            node.data.rename(disk)
            node.data.mkdir(mode=0o700)
            subprocess.run(["mount", "--bind", disk, node.data], check=True)
        rig.heal()
        with rig.down(node.name):
            for change in ["umount"], ["mount", "-t", "tmpfs", "stranger"]:
                subprocess.run([*change, node.data], check=True)
                node.start()
                rig.expect(not node.alive(within_s=10) and not node.files(), f"{node.name} started after a {change[0]}")
                node.kill()
            subprocess.run(["mount", "--bind", disk, node.data], check=True)
        rig.heal()


def twins(rig):
    """A second daemon must give way to the first, even to a paused one."""
    populate(rig)
    for node in rig.find("host/0 pool/0 etcd/0"):
        for fault in rig.fault("twin", [node]), rig.paused(node.name):
            with fault:
                twin = node.spawn()
                try:
                    rig.expect(twin.wait(20), f"a second {node.name} exited without an error")
                except subprocess.TimeoutExpired:
                    rig.expect(False, f"a second {node.name} kept running")
                    twin.kill()
            time.sleep(2)
    with rig.fault("corrupt", rig.find("host/0"), pages=math.inf) as (host,):  # The disk is emptied under a daemon that lives on.
        with rig.paused("host/0"):
            host.wipe()
            twin = host.spawn()
            time.sleep(6)
        time.sleep(3)
        twin.kill()
        host.kill()
        host.start()
