"""Planned changes of daemon: a reload, and the upgrade from the last release."""

import contextlib
import copy
import shutil
import signal
import socket
import time
from random import Random

from tests.campaign.faults import processes
from tests.campaign.faults.common import fault, stop
from tests.campaign.node import Node
from tests.campaign.tools import until
from tests.harness.node import copy_folder
from tests.harness.processes import TIERSWAP

MISHAPS = ["none"] * 3 + ["old killed", "old paused", "new killed", "new paused", "two new"]


def replace_daemon(c, rng: Random, host: Node, mishap: str) -> None:
    """One daemon at most may be left. None may end but by a kill, or by saying that another has won."""
    with host.state:
        host.supervised = False
        host.count_as_down()
    host.note(f"reload; mishap: {mishap}")
    old, new = host.process, [host.spawn("--replace") for _ in range(2 if mishap == "two new" else 1)]
    time.sleep(0.2 * rng.random() ** 2)
    victim = old if mishap.startswith("old") else new[0]
    if mishap.endswith(("killed", "paused")):
        victim.send_signal(signal.SIGKILL if mishap.endswith("killed") else signal.SIGSTOP)
    if mishap == "new paused":  # It falls behind the journal.
        time.sleep(rng.choice([0.1, 1, 4]))
        victim.send_signal(signal.SIGCONT)

    def living() -> list:
        return [process for process in (old, *new) if process.poll() is None]

    c.cluster.expect("P128", until(lambda: len(living()) < 2, 60, 0.01), f"{host.name} has had two daemons for a minute")
    codes = [process.poll() for process in new]
    is_orderly = old.poll() in (None, -signal.SIGKILL) and set(codes) <= {None, 1, -signal.SIGKILL}
    c.cluster.expect("P128", is_orderly and (mishap != "none" or codes == [None]),
                     f"a reload of {host.name} with the mishap '{mishap}' ended with {old.poll()} and {codes}: {host.last_words()}")
    survivor, *others = living() or [old]
    for process in others:
        process.kill()
    host.process, host.pid = survivor, survivor.pid
    if mishap != "none":  # The survivor may have found no daemon to replace, or have a signal on its way.
        until(lambda: host.ended() or host.serves(), 30)
        if until(host.ended, 0.3):
            c.cluster.expect("P128", survivor.returncode in (1, -signal.SIGKILL), f"{host.name} crashed in a reload: {host.last_words()}")
            host.start()
    host.supervised = True
    c.cluster.reached("reloads that took over" if host.process in new else "reloads that were cut short")


@fault(6, ["host"])
def reload(c, rng: Random, host: Node) -> bool:
    for count in range(rng.randint(1, 4)):
        if not until(lambda: not host.down, 3):
            return count > 0
        replace_daemon(c, rng, host, rng.choice(MISHAPS))
        time.sleep(rng.uniform(0, 1))
    return True


@fault(4, ["host"])
def reload_in_storm(c, rng: Random, host: Node) -> bool:
    with c.load.storm(host):
        time.sleep(rng.uniform(2, 4))
        return reload(c, rng, host)


@fault(4, ["host"])
def refused_reload(c, rng: Random, host: Node) -> bool:
    """The new daemon's config has a mistake. The old one must serve on, and hang up on nobody."""
    if host.down:
        return False
    successor, scratch = copy.copy(host), host.new_folder("mistake")
    successor.config = shutil.copy(host.config, host.config.with_name("mistaken.toml"))
    successor.argv = [*host.argv[:-1], successor.config]
    with host.paused():
        copy_folder(host.data, scratch / "copy")
    other = rng.choice([other for other in c.cluster.all("host") if other is not host])
    with socket.create_server((host.address, 0)) as taken:
        port = "%s:%d" % taken.getsockname()
        mistake = rng.choice([dict(listen=port), dict(metrics=port), dict(data=str(scratch / "copy")), dict(secret=str(other.configured_path("secret")))])
        successor.configure(**mistake)
        host.note(f"reload with {mistake}")
        old, new = host.process, successor.spawn("--replace")
        until(lambda: new.poll() is not None or old.poll() is not None, 60)
    c.cluster.expect("P128", (old.poll(), new.poll()) == (None, 1),
                     f"a reload of {host.name} with {mistake} ended with {old.poll()} and {new.poll()}: {host.last_words()}")
    new.kill()
    new.wait()
    shutil.rmtree(scratch)
    return True


def expect_no_way_back(c, node: Node) -> None:
    stop(c, node)
    image, node.argv[0] = node.nvm.read_bytes(), c.cluster.programs[0]
    node.start(supervised=False)
    refused = until(node.ended, 30) and node.process.returncode > 0
    stop(c, node)
    c.cluster.expect("P88", refused and node.nvm.read_bytes() == image, f"the last release took the disk of {node.name}: {node.last_words()}")
    node.argv[0] = TIERSWAP
    node.start()


@fault(0, alone=True)
def upgrade(c, rng: Random) -> None:
    """It can only open a run. The steps are those of CHANGELOG.md, and a first start may be interrupted. `old-disk` may bring back an earlier disk."""
    time.sleep(rng.uniform(5, 12))
    nodes = c.cluster.all("etcd") + c.cluster.all("pool") + c.cluster.all("host")
    guests = list(c.load.guests.values())
    with c.load.storm(nodes[-1]) if rng.random() < 0.5 else contextlib.nullcontext():
        time.sleep(2)
        for node in reversed(nodes):
            node.end_by(rng.choice([signal.SIGTERM, signal.SIGKILL]))
            node.copy_disk()
        c.cluster.programs.append(TIERSWAP)
        for node in nodes:
            node.argv[0] = TIERSWAP
            node.start()
            for _ in range(rng.choice([0, 0, 1, 3])):
                time.sleep(rng.uniform(0.01, 0.3))
                processes.kill(c, rng, node)
    if not c.heal("after the upgrade"):
        return
    c.cluster.expect("P133", until(lambda: len(set(c.oversight.status()["versions"].values())) == 1, 70), "status names several releases")
    for host in c.cluster.all("host"):
        c.load.sweep(host)
    for guest in guests:
        steps = guest.record["steps"]
        if until(lambda: guest.record["steps"] > steps, 3):
            c.cluster.reached("guests that outlived an upgrade")
    expect_no_way_back(c, rng.choice(c.cluster.all("host", "pool")))
    for host in c.cluster.all("host"):  # `late-write` changes this setting, which 0.1.0 lacks.
        if "nvm_device" not in (text := host.config.read_text()):
            host.config.write_text('nvm_device = ""\n' + text)
