"""Scenarios about when a node may serve, and what it makes of the disk that it finds."""

import random
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress

from tests.audit.damage import frames
from tests.audit.excuses import pool_is_whole
from tests.audit.limits import saved
from tests.audit.stages import during, pool_pages, populate, sweep
from tests.audit.stamps import SECTOR


def shows(rig, code, name):
    return any((problem["code"], problem["node"]) == (code, name) for problem in rig.status()["problems"])


def rebooted_host(rig):
    """It serves only with etcd and two of its four witnesses, and needs no more than those."""
    populate(rig)
    rig.add_vm("unused", 0, 1)
    for absent in "etcd/[01]", "pool/[012]":
        with ThreadPoolExecutor(1) as threads, rig.down(absent):
            during(rig.down("host/0", "reboot"), 0, 0)
            read = threads.submit(rig.each_page, "unused", "read", [0])
            rig.expect(not wait([read], timeout=6).done, f"it served without {absent}")
            rig.expect(shows(rig, "HOST_RECOVERING", "host/0"), f"the status did not say that it waits for {absent}")
        read.result()
        rig.heal()
    with rig.down("etcd/0 pool/0"):
        during(rig.down("host/0", "reboot"), 0)
        sweep(rig)


def old_pool_disk(rig):
    """The node catches up until it has heard every other, and brings back no segment that was deleted meanwhile."""
    populate(rig)
    rig.rest()
    rig.keep_disks("pool/0")
    for vm in rig.status()["vms"]:
        rig.expect(rig.command("vm", "rm", vm["name"]).returncode == 0, f"{vm['name']} could not be removed")
    rig.uris.clear()
    rig.wait_for("the pool to empty", lambda: rig.status()["pool"]["used_bytes"] == 0)
    with rig.down("host/*"):  # So that no owner can delete them again.
        with rig.down("pool/3"):
            during(rig.down("pool/0", "rollback"), 0, 5)
            rig.expect(shows(rig, "POOL_NODE_CATCHING_UP", "pool/0"), "it caught up without one of the others")
        rig.wait_for("the pool to catch up", lambda: pool_is_whole(rig.status()))
        rig.wait_for("deleted segments to stay away", lambda: rig.status()["pool"]["used_bytes"] == 0, patience_s=20)


def bad_sectors(rig):
    """One copy of every frame of every journal is overwritten. No fault is noted that would excuse the loss of a page."""
    populate(rig)
    for do in "kill", "reboot":
        with rig.down("host/* pool/*", do) as nodes:
            for path in (file for node in nodes for file in node.files() if file.name.startswith("nvm")):
                found = frames(path.read_bytes())
                rig.expect(found, f"no frame was found in {path}")
                with open(path, "r+b", buffering=0) as file:
                    for copies in found:
                        file.seek(random.choice(copies))
                        file.write(random.randbytes(SECTOR))
        rig.heal()
        sweep(rig)


def deleted_file(rig):
    """A daemon whose NVM file is deleted acknowledges nothing more, and stops."""
    populate(rig)
    for node in rig.find("host/0") + rig.find("pool/0"):
        with rig.fault("wipe", [node], spares=pool_pages(rig, "cold")):
            for file in node.files():
                file.unlink()
            with suppress(TimeoutError):
                rig.expect(node.name != "host/0" or not saved(rig.each_page("a", "write", [0], 3)), "a write was saved in no file")
            rig.expect(not node.alive(within_s=30), f"{node.name} ran on without its file")
            node.kill()
            node.start()
        rig.heal()
        sweep(rig)


def lost_pages_are_free(rig):
    """After a lost disk, a VM that was at its quota is charged only for what came back. A write to a lost page is a new page."""
    populate(rig)
    rig.add_vm("exact", 0, 4, 1)
    rig.each_page("exact", "write", range(256))
    rig.wait_for("its pages to reach the pool", lambda: rig.each_page("a", "write") and rig.vm("exact")["pool_bytes"])
    time.sleep(1.5)
    rig.rest()
    rig.each_page("exact", "write", range(128))
    during(rig.down("host/0", "wipe"), 0)
    lost = sorted(set(range(256)) - set(saved(rig.each_page("exact", "read", range(256)))))
    rig.expect(lost, "no page was lost")
    taken = saved(rig.each_page("exact", "write", range(256, 1024)))
    rig.expect(len(taken) == len(lost), f"{len(lost)} lost pages made room for {len(taken)}")
    rig.expect(not saved(rig.each_page("exact", "write", lost)), "a lost page was written beyond the quota")
