"""Scenarios in which one tenant does its worst, or goes, and the others must not notice."""

import random
import re
import socket
import threading
import time
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path

from tests.audit.client import COMMANDS, Client, dial
from tests.audit.excuses import HOLD_S
from tests.audit.limits import saved
from tests.audit.rig import MIB
from tests.audit.stages import during, pool_pages, populate, serves, sweep
from tests.audit.stamps import PER_PAGE
from tests.harness.nbd_client import TRIM, WRITE


def resident_mib(node):
    pid = node.pid
    return int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) // 1024


def admit_thinnest(rig, name):
    """Adds the largest VM with a quota of 1 MiB that host/0 admits, and returns its URI."""
    for gib in 1024, 256, 64, 16, 8, 4, 2, 1:
        result = rig.command("vm", "add", name, "--host=0", f"--size={gib}GiB", "--quota=1MiB")
        if not result.returncode:
            return result.stdout.strip()
        rig.expect(result.stderr, "a VM was refused without a reason")
    raise RuntimeError(result.stderr)


def free_everything(rig, uri):
    """As `swapon --discard` does. These requests are too long for the history."""
    rig.expect(serves(uri, 120), "the thin VM does not serve")
    wire = dial(uri)
    with closing(wire.socket):
        for offset in range(0, wire.size, 1024 * MIB):
            wire.send(TRIM, offset, 1024 * MIB)
            rig.expect(wire.next_reply()[1] == 0, "a trim was refused")


def scatter(rig, uri, stride, count):
    """Writes pages far apart, and frees each again, so that the VM stays within its quota. The last few stay."""
    client = Client(f"{uri}#thin{time.time()}", rig.log)
    pages = random.sample(range(0, client.connect(), stride), min(count, client.connect() // stride))
    for first in range(0, len(pages), 200):
        batch = pages[first:first + 200]
        for op in "write", "read", "trim":
            rig.expect(len(saved(client.each_page(op, batch))) == len(batch), f"a {op} of a sparse VM failed within its quota")


def thin_neighbour(rig):
    """The thinnest VM that is admitted touches its whole disk, before and after the host's disk is lost, beside VMs under load."""
    populate(rig)
    (host,) = rig.find("host/0")
    thin = admit_thinnest(rig, "thin")
    for do in "kill", "wipe", "reboot", "wipe":
        during(rig.down("host/0", do, spares=pool_pages(rig, "cold")), 0, 0)
        rig.each_page("a", "write")
        before = resident_mib(host)
        scatter(rig, thin, 512, 6000)
        rig.expect(resident_mib(host) < before + 32, f"the daemon grew from {before} to {resident_mib(host)} MiB")
        if do != "wipe":
            free_everything(rig, thin)
        sweep(rig)
    free_everything(rig, thin)
    during(rig.down("host/0"), 0, 0)
    free_everything(rig, thin)  # If the daemon died before it saw us hang up, the VM is in use until we have connected again.
    rig.wait_for("the thin VM's removal", lambda: not rig.command("vm", "rm", "thin").returncode)


@contextmanager
def flood(uri):
    """Opens more connections than a VM may have. Each sends long reads and writes without end, and reads no reply."""
    wires, stop = [], threading.Event()

    def send(wire, op):
        payload = random.randbytes(MIB) if op == "write" else b""
        with suppress(OSError):
            while not stop.is_set():
                wire.send(COMMANDS[op], random.randrange(8) * MIB, len(payload) or 8 * MIB, payload)

    with suppress(OSError):
        while len(wires) < 40:
            wires.append(dial(uri))
    senders = [threading.Thread(target=send, args=(wire, ("read", "write")[n % 2])) for n, wire in enumerate(wires)]
    for sender in senders:
        sender.start()
    try:
        yield
    finally:
        stop.set()
        for wire, sender in zip(wires, senders):
            with suppress(OSError):
                wire.socket.shutdown(socket.SHUT_RDWR)
            sender.join()
            wire.socket.close()


def flooding_neighbour(rig):
    """Beside two VMs that flood the host, a write is saved; without the pool it is saved or refused on time."""
    populate(rig, pool_nvm="96MiB")
    (host,) = rig.find("host/0")
    rig.add_vm("quiet", 0, 1)
    hogs = [rig.admit(name, 0, 16) for name in ("hog0", "hog1")]
    for uri in hogs:
        wire = dial(uri)
        with closing(wire.socket):
            for offset in range(0, wire.size, MIB):
                wire.send(WRITE, offset, MIB, random.randbytes(MIB))
                wire.next_reply()
    before = resident_mib(host)
    for first, absent in enumerate(["", "pool/*", "pool/[012]"]):
        with rig.paused(absent), flood(hogs[0]), flood(hogs[1]):
            time.sleep(3)
            started = time.time()
            answers = rig.each_page("quiet", "write", range(first * 32, first * 32 + 32))
            rig.expect(time.time() - started < HOLD_S + 5, f"a write took {time.time() - started:.0f} s without '{absent}'")
            rig.expect(absent or len(saved(answers)) == 32, "a write was refused because of a neighbour")
            if not absent:
                rig.each_page("a", "write")
            rig.expect(resident_mib(host) < before + 2 * 16 + 32, f"the daemon grew from {before} to {resident_mib(host)} MiB")
        rig.heal()
        sweep(rig)


def names_change_hands(rig):
    """A busy VM is removed by force and its name is reused, again and again. Its clients keep knocking, and the host
    crashes, or goes back to a disk on which the removed VM still lives."""
    populate(rig)
    (host,) = rig.find("host/0")
    former = []
    for turn, do in enumerate(["kill", "rollback", "reboot", "wipe", "rollback", "kill"]):
        name = f"web{turn}"
        rig.uris[name] = uri = f"{rig.admit('web', int(turn == 2), 2)}#{name}"
        rig.expect(all(saw == [[0, PER_PAGE]] for _, saw in rig.each_page(name, "read").values()), "a new VM was not empty")
        rig.each_page(name, "write")
        rig.load(name)
        if former:
            with rig.down("host/0", do, spares=pool_pages(rig, "cold")):
                if turn == 4:
                    host.reboot()
            sweep(rig)
        for old in former:
            rig.expect(not serves(old, 0.2), f"{old} answers after its removal")
        rig.wait_for("the host", lambda: rig.status()["healthy"])
        host.keep_disk()
        client = Client(uri, rig.log)
        client.connect()
        rig.expect(rig.command("vm", "rm", "web").returncode, "a VM was removed while it was in use")
        rig.expect(client.perform([("write", 0, PER_PAGE)])[0][0] == 0, "a refused removal cut its client off")
        rig.order("vm", "rm", "web", "--force")
        rig.expect(client.perform([("read", 0, PER_PAGE)])[0][0] != 0, "a removed VM answered its client")
        former.append(rig.uris.pop(name))


def name_reused_without_the_pool(rig):
    """The pool never hears that a VM was removed, and the host then loses its disk. The name's next bearer sees none of the old pages."""
    populate(rig)
    for turn, do in enumerate(["wipe", "rollback"]):
        rig.uris["first"] = first = f"{rig.admit('web', 0, 1)}#first{turn}"
        rig.each_page("first", "write")
        rig.wait_for("its pages to reach the pool", lambda: rig.each_page("a", "write") and rig.vm("web")["pool_bytes"])
        del rig.uris["first"]
        rig.keep_disks("host/0")
        spares = pool_pages(rig, "cold")
        with ExitStack() as crash, rig.down("pool/*"):
            removal = rig.command("vm", "rm", "web")
            rig.expect(removal.returncode and "removed, but no majority" in removal.stderr, f"`vm rm` said: {removal.stderr}")
            rig.expect(not serves(first, 0.5) and serves(rig.uris["cold"], 5), "the host has not removed just that VM")
            crash.enter_context(rig.down("host/0", do, spares=spares))
        rig.heal()
        rig.expect(not serves(first, 0.5), "a removed VM came back")
        rig.each_page("cold", "read")
        second = Client(f"{rig.admit('web', 0, 1)}#second{turn}", rig.log)
        rig.expect(all(saw == [[0, PER_PAGE]] for _, saw in second.each_page("read").values()), "a new VM was not empty")
        rig.order("vm", "rm", "web")
