"""Scenarios in which an operator changes the cluster while it runs."""

import re
import signal
import subprocess
import tomllib
from pathlib import Path

from tests.audit.limits import saved
from tests.audit.node import Node
from tests.audit.stages import during, lose_host_with, pool_pages, populate, retire, sweep


def changed_quota(rig):
    """An accepted quota holds to the page, also after the host has lost its disk. A refused one changes nothing."""
    populate(rig)
    rig.add_vm("exact", 0, 8, 1)
    rig.keep_disks("host/0")
    for mib, do in (3, "kill"), (2, "reboot"), (4, "rollback"), (1, "wipe"):
        rig.each_page("exact", "trim")
        rig.expect(rig.command("vm", "set", "exact", f"--quota={mib}MiB").returncode == 0, f"{mib} MiB was refused")
        during(rig.down("host/0", do), 0, 0)
        kept = saved(rig.each_page("exact", "write"))
        rig.expect(len(kept) == 256 * mib, f"a quota of {mib} MiB took {len(kept)} pages after a {do}")
        rig.expect(rig.command("vm", "set", "exact", "--quota=512KiB").returncode, "a quota below the use was accepted")
        rig.each_page("exact", "read")
        rig.each_page("exact", "trim", kept[:10])
        rig.expect(len(saved(rig.each_page("exact", "write", kept))) == len(kept), "a refused quota came into force")


def launch(rig, name, config, *flags):
    """Starts a node that cluster.json does not list."""
    like, settings = rig.find(name[:-1] + "*")[0], tomllib.loads(config.read_text())
    argv, log = [*like.argv[:-1], str(config)], config.with_suffix(".log")
    process = subprocess.Popen([*argv, *flags], stdout=open(log, "a"), stderr=subprocess.STDOUT)
    rig.nodes.append(Node({"name": name, "pid": process.pid, "argv": argv, "log": log,
                           "data": config.parent / settings["data"], "addresses": [settings["listen"]]}, None))


def replaced_pool(rig):
    """Each pool node in turn gives way to a new one, until no page is on a disk that it began on."""
    populate(rig, pool_nodes=3, pool_nvm="96MiB")
    for old, new in (0, 3), (1, 4), (2, 5):
        rig.expect(rig.command("pool", "add").returncode == 0, "a pool node could not be added")
        launch(rig, f"pool/{new}", Path(rig.cluster, f"config/pool{new}/pool-node.toml"))
        during(rig.down(f"pool/{new} host/0"), 0.5)
        rig.heal()
        rig.expect(rig.command("pool", "drain", str(old)).returncode == 0, "the drain was refused")
        retire(rig, f"pool/{old}")
    lose_host_with(rig, "pool/3")


def added_host(rig):
    """A new host needs no change to any other node, and its pool pages outlive its disk like any other's."""
    populate(rig, pool_nvm="96MiB")
    rig.expect(rig.command("host", "add").returncode == 0, "a host could not be added")
    launch(rig, "host/2", Path(rig.cluster, "config/host2/host.toml"))
    rig.wait_for("the host to take a VM", lambda: rig.command("vm", "add", "first", "--host=2", "--size=1MiB", "--quota=1MiB").returncode == 0)
    rig.add_vm("new", 2, 16)
    rig.each_page("new", "write")
    rig.wait_for("its pages to reach the pool", lambda: rig.vm("new")["pool_bytes"])
    during(rig.down("host/2", "wipe", spares=pool_pages(rig, "new")), 0)


def copied_disk(rig):
    """A host is started elsewhere on a copy of its disk. When the original wakes, it must harm nothing."""
    populate(rig)
    (original,) = rig.find("host/0")
    config = Path(original.argv[-1])
    settings, elsewhere = config.read_text(), rig.folder / "elsewhere"
    for name, value in ("data", original.old_data), ("runtime", elsewhere), ("sockets", ""), ("metrics", ""):
        settings = re.sub(f"(?m)^{name} = .*", f'{name} = "{value}"', settings)
    settings = re.sub("(?m)^listen = .*", f'listen = "127.0.0.2:{original.ports[0]}"', settings)
    config.with_name("copy.toml").write_text(settings)
    rig.rest()
    try:
        with rig.fault("twin", [original]):
            original.keep_disk(resume=False)
            launch(rig, "host/0", config.with_name("copy.toml"), "--take-over")
            rig.nodes.remove(original)
            for vm in "cold", "a":
                rig.uris[vm] = re.sub("socket=.*/", f"socket={elsewhere}/", rig.uris[vm])
                rig.each_page(vm, "read")
            rig.load("a", "b")
            rig.each_page("a", "write")
            original.signal(signal.SIGCONT)
            rig.expect(not original.alive(within_s=30), "the original ran on beside its copy")
    finally:
        original.kill()
    for do in "kill", "reboot":
        sweep(rig)
        during(rig.down("host/0", do), 0)
