"""Scenarios in which etcd's members lose their disks, or cannot tell that they have not."""

import time
from contextlib import ExitStack

from stages import during, pool_pages, populate, sweep


def everything_goes_back(rig):
    """No etcd member will vote, so the runbook's way out is taken. The registry is then old as well."""
    populate(rig)
    rig.keep_disks("*")
    for _ in range(2):
        rig.each_page("a", "write")
        during(rig.down("host/0"), 0)
    during(rig.down("*", "rollback"), 0.5, 5)
    with rig.down("etcd/[12]", "wipe"), rig.down("etcd/0"):
        (survivor,) = rig.find("etcd/0")
        survivor.start("--alone")
        rig.wait_for("the survivor", lambda: not any(problem["node"] == "etcd/0" for problem in rig.status()["problems"]))
        survivor.kill()
    sweep(rig)
    rig.each_page("a", "write")
    during(rig.down("host/0", "wipe"), 0)


def etcd_lost(rig):
    """The runbook's way out; a minute later the registry must be fit to recover a host from."""
    populate(rig)
    with rig.down("etcd/*", "wipe"):
        for member in rig.find("etcd/*"):
            member.reboot()
            member.configured_path("first_start").touch()
    rig.heal()
    time.sleep(60)
    during(rig.down("host/0", "wipe", spares=pool_pages(rig, "cold")), 0)


def former_seat(rig):
    """All members reboot, and one has a disk from before it last rejoined. It may exit, as its unit starts it again."""
    populate(rig)
    (member,) = rig.find("etcd/2")
    member.keep_disk()
    during(rig.down("etcd/2", "wipe"), 0)
    rig.heal()
    with rig.down("etcd/[01]", "reboot"):
        with rig.down("etcd/2", "rollback"):
            member.reboot()
        time.sleep(3)
    for _ in range(5):
        if not member.alive(within_s=5):
            member.start()
    if not member.alive(within_s=3):
        raise TimeoutError("a member with a disk from a former seat keeps exiting")


def registry_answers(rig):
    return sum(problem["code"] == "ETCD_DOWN" for problem in rig.status()["problems"]) < 2


def newest_log_away(rig):
    """All members reboot. One missed a write and one has lost it, so those two must wait for the third."""
    populate(rig)
    rig.keep_disks("etcd/1")
    with ExitStack() as later:
        with rig.down("etcd/2", "reboot"):
            rig.wait_for("a quorum", lambda: registry_answers(rig))
            rig.add_vm("late", 0, 1)
            later.enter_context(rig.down("host/0", "wipe"))  # Now only etcd knows of that VM.
            later.enter_context(rig.down("etcd/0", "reboot"))
            with rig.down("etcd/1", "rollback") as (member,):
                member.reboot()
        for _ in range(10):
            time.sleep(1)
            rig.expect(not registry_answers(rig), "a quorum formed without the newest log")
    rig.heal()
    rig.vm("late")


def member_gone_for_good(rig):
    """The others reboot meanwhile. The runbook has two ways out, and neither loses a VM."""
    populate(rig)
    for way in "trust", "replace":
        with rig.down("etcd/2", "wipe") as (gone,):
            gone.reboot()
            rig.wait_for("a quorum", lambda: registry_answers(rig))
            rig.add_vm(way, 0, 1)
            during(rig.down("etcd/[01]", "reboot"), 0, 3)
            if way == "trust":
                with rig.down("etcd/[01]") as waiting:
                    for member in waiting:
                        member.start("--trust-disk")
                    rig.wait_for("the trusted members", lambda: registry_answers(rig))
                    for member in waiting:
                        member.kill()
                rig.wait_for("a quorum of two", lambda: registry_answers(rig))
        rig.heal()
        during(rig.down("host/0", "wipe"), 0)
        rig.vm(way)
