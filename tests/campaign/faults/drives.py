"""Drives that misread, stall or finish a write late, and bad bits in an etcd member's disk. None of that excuses an error."""

import contextlib
import os
import signal
import time
from collections.abc import Callable, Iterator
from random import Random

from tests.campaign.faults import processes, upgrades
from tests.campaign.faults.common import WITH_NVM, fault, harm, stop
from tests.campaign.node import Node
from tests.campaign.tools import spawn, until
from tests.harness.drive import Drive


@fault(5, ["host", "host", "pool"])
def misreads(c, rng: Random, node: Node) -> bool:
    """Many blocks read wrong once, while the node runs and as it starts."""
    if node.down or c.plan["io_uring"]:
        return False
    with node.sick_disk("misreading"):
        for _ in range(rng.choice([0, 0, 1, 3])):
            time.sleep(rng.uniform(0, 1))
            stop(c, node)
            node.start()
        time.sleep(rng.uniform(0.5, 4))
    return True


@fault(2, WITH_NVM)
def stalled_drive(c, rng: Random, node: Node) -> bool:
    """A drive hangs in a storm, for longer than a write is held."""
    if node.down:
        return False
    with c.load.storm(node if node.kind == "host" else rng.choice(c.cluster.all("host"))):
        time.sleep(1)
        with node.sick_disk("hung"):
            time.sleep(c.plan["write_timeout_s"] + rng.uniform(1, 5))
    return True


class DriveBesideClients(Drive):
    def _serve(self, fuse: int, announce: Callable[[], None]) -> None:
        """The fork must not keep the clients' connections and the guests' pipes open."""
        os.closerange(3, fuse)
        os.closerange(fuse + 1, os.sysconf("SC_OPEN_MAX"))
        super()._serve(fuse, announce)


@contextlib.contextmanager
def on_a_drive(c, node: Node) -> Iterator[Drive]:
    """Moves the node from its file to a block device, and afterwards back."""
    stop(c, node)
    node.unsynced.unlink(missing_ok=True)
    with DriveBesideClients(node.nvm.stat().st_size) as drive:
        drive.contents[:] = node.nvm.read_bytes()
        node.nvm.unlink()
        node.configure(nvm_device=drive.attach())
        node.start()
        until(lambda: not node.down, 60)
        yield drive
        stop(c, node)
        time.sleep(1)
        node.nvm.write_bytes(drive.contents)
    node.configure(nvm_device="")
    node.start()


@fault(3, ["host"], alone=True)
def late_write(c, rng: Random, host: Node) -> None:
    """A daemon is replaced while the drive has some of its writes, which land seconds later."""
    with on_a_drive(c, host) as drive:
        if rng.random() < 0.8:
            upgrades.replace_daemon(c, rng, host, "none")
            until(lambda: not host.down, 60)
        with c.load.storm(host):
            time.sleep(2)
            with drive.holding_writes():
                pass
            reload = spawn(upgrades.replace_daemon, c, rng, host, "none")
            time.sleep(rng.uniform(2, 8))
            drive.finish_writes()
        reload.join()
        until(lambda: not host.down, 60)
    c.load.sweep(host)


def flip_bits(rng: Random, member: Node) -> None:
    file = rng.choice([member.data / "member/snap/db", max(member.data.glob("member/wal/*.wal"))])
    contents = bytearray(file.read_bytes().rstrip(b"\0"))
    places = rng.choices([at for at, byte in enumerate(contents) if byte], k=rng.choice([1, 1, 20]))
    member.note(f"{file.name} is damaged at {places}")
    for at in places:
        contents[at] ^= 1 << rng.randrange(8)
    with file.open("r+b") as disk:
        disk.write(contents)


@fault(4, ["etcd"])
def damaged_member(c, rng: Random, member: Node) -> bool:
    """A member starts with bad bits in its log or its database. The others may then reboot in turn, and so copy from it."""
    if member.down or not harm(c, member):
        return False
    member.end_by(rng.choice([signal.SIGTERM, signal.SIGTERM, signal.SIGKILL]))  # Only after an orderly stop does it trust its own disk.
    flip_bits(rng, member)
    c.cluster.event("etcd loss", member.name)
    member.note_new_boot("damaged disk")
    member.start()
    for other in c.cluster.all("etcd") if rng.random() < 0.4 else ():
        if until(lambda: not any(node.down for node in c.cluster.all("etcd")), 10):
            processes.together(c, rng, [other], power=True)
    return True
