"""Random sequences of all that a paged QEMU can live through. After each step, every word of the guest
is right, no daemon has ended, and both hosts' memory accounts agree with the kernel's.

Set SEED and ROUNDS to play other sequences."""

import contextlib
import json
import os
import random
import signal
import struct
import unittest
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path

from tests.harness.bare_guests import MIB, RESUMING, BareGuest, BareGuestTest, dimm, finishes
from tests.harness.idle_qemu import EMULATOR
from tests.harness.memory_guest import PAGE
from tests.harness.processes import PATIENCE_S, wait_until

BLOCK_MIB = 32
QUEUE = MIB  # The balloon's, in three pages. The fourth has the numbers of the pages to free.
RAM, DIMM = range(2 * MIB, BLOCK_MIB * MIB, PAGE), range(4096 * MIB, (4096 + BLOCK_MIB) * MIB, PAGE)


class Pc(BareGuest):
    """It stays paused, and the test is the driver of its legacy virtio balloon."""

    MACHINE = "-machine", "pc", "-device", "virtio-balloon-pci,addr=4"
    PORTS = 0xC000

    def pid(self) -> int:
        return self.process.pid

    def start_balloon(self) -> None:
        for register, value in (0x10, self.PORTS), (0x04, 5):  # Its ports' address, and that it may use them and the RAM.
            self._access(f"outl 0xcf8 {0x80002000 + register}")
            self._access(f"outl 0xcfc {value}")
        self._access(f"outl {self.PORTS + 8} {QUEUE // PAGE}")
        self._access(f"outb {self.PORTS + 18} 7")

    def inflate(self, addresses: range) -> None:
        requests = int.from_bytes(self.read(2, QUEUE + 2050), "little") + 1
        self.write(struct.pack(f"<{len(addresses)}I", *(each // PAGE for each in addresses)).ljust(PAGE, b"\0"), QUEUE + 3 * PAGE)
        self.write(struct.pack("<QI2038xH2044x", QUEUE + 3 * PAGE, 4 * len(addresses), requests), QUEUE)
        self._access(f"outw {self.PORTS + 16} 0")

    def held_bytes(self) -> int:
        held = 0
        for fd in Path(f"/proc/{self.pid()}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                held += fd.stat().st_blocks * 512 if "memfd:tierswap-guest" in os.readlink(fd) else 0
        return held

    def receive(self, uri: str) -> None:
        self.monitor("migrate-set-capabilities", capabilities=[{"capability": "events", "state": True}])  # As libvirt does.
        self.monitor("migrate-incoming", uri=uri)

    def await_migration(self) -> None:
        wait_until(lambda: self.monitor("query-migrate").get("status") in ("completed", "failed"), "the migration to end")
        assert (result := self.monitor("query-migrate"))["status"] == "completed", result


@dataclass
class Image:
    """What a guest's memory must hold. The pages that are not listed are zeros."""

    blocks: tuple[range, ...] = (RAM,)
    pages: dict[int, bytes] = field(default_factory=dict)


@dataclass
class Guest:
    name: str
    host: int
    qemu: Pc
    image: Image
    is_paged: bool = True


class GuestLives(BareGuestTest):
    def start(self, name: str, host: int, image: Image, *options: str) -> Guest:
        command = ["env", f"TIERSWAP_SOCKETS={self.cluster.dir}/run/host{host}", "TIERSWAP_RESIDENT=3MiB", EMULATOR, "-name", name,
                   "-m", f"{BLOCK_MIB},slots=2,maxmem=1G", *(dimm(BLOCK_MIB) if DIMM in image.blocks else []), *options]
        guest = self.guests[name] = Guest(name, host, self.enterContext(Pc(self.cluster, command)), replace(image, pages=dict(image.pages)))
        self.assertEqual(guest.qemu.failure(), "")
        return guest

    def boot_blank(self, name: str, host: int) -> None:
        guest = self.start(name, host, Image())
        guest.qemu.start_balloon()
        self.work(guest)

    def some_pages(self, guest: Guest, most: int) -> range:
        block = self.random.choice(guest.image.blocks)
        return block[self.random.randrange(len(block)):][:self.random.randint(1, most)]

    def vms_of(self, guest: Guest) -> list[str]:
        return [vm["name"] for vm in self.cluster.served_vms() if vm["name"].startswith(guest.name) and vm["in_use"]]

    def work(self, guest: Guest) -> None:
        for _ in range(40):
            is_zeros = self.random.random() < 0.1
            for address in self.some_pages(guest, 100):
                guest.image.pages[address] = bytes(PAGE) if is_zeros else self.random.randbytes(PAGE)
                guest.qemu.write(guest.image.pages[address], address)

    def balloon(self, guest: Guest) -> None:
        guest.qemu.inflate(addresses := self.some_pages(guest, 1000))
        for address in addresses:
            guest.image.pages.pop(address, None)

    def plug(self, guest: Guest) -> None:
        if guest.is_paged and DIMM not in guest.image.blocks:
            self.assertTrue(guest.qemu.plug_dimm(BLOCK_MIB))
            guest.image.blocks += (DIMM,)
            self.work(guest)

    def migrate(self, guest: Guest) -> None:
        stream = f"unix:{self.cluster.scratch}/stream{len(self.history)}"
        target = self.start(guest.name, 1 - guest.host, guest.image, *RESUMING).qemu
        target.receive(stream)
        guest.qemu.monitor("migrate", uri=stream)
        if self.random.random() < 0.5:
            self.restart_daemon(self.random.choice([guest, self.guests[guest.name]]))
        for qemu in guest.qemu, target:
            qemu.await_migration()
        guest.qemu.quit()

    def save(self, guest: Guest) -> None:
        guest.qemu.monitor("migrate", uri=f"exec:cat >{self.cluster.scratch}/{guest.name}")
        guest.qemu.await_migration()
        self.saved[guest.name] = guest.image
        self.revert(guest)

    def revert(self, guest: Guest) -> None:
        if guest.name in self.saved:
            guest.qemu.quit()
            qemu = self.start(guest.name, guest.host, self.saved[guest.name], *RESUMING).qemu
            qemu.receive(f"exec:cat {self.cluster.scratch}/{guest.name}")
            qemu.await_migration()

    def unpage(self, guest: Guest) -> None:
        for vm in self.vms_of(guest):
            self.cluster.command("vm", "unpage", vm)
        guest.is_paged = False

    def crash(self, guest: Guest) -> None:
        guest.qemu.process.kill()
        guest.qemu.process.wait()
        self.boot_blank(guest.name, guest.host)

    def restart_daemon(self, guest: Guest) -> None:
        self.cluster.kill(f"host/{guest.host}")
        self.cluster.restart(f"host/{guest.host}")

    def stop(self, guest: Guest) -> None:
        """Its neighbour goes on meanwhile."""
        guest.qemu.stop()
        self.restart_daemon(guest)
        other = next(name for name in self.guests if name != guest.name)
        for _ in range(2):
            self.take(self.random.choice([self.work, self.balloon, self.migrate, self.crash]), other)
        os.kill(guest.qemu.pid(), signal.SIGCONT)

    def check_words(self, guest: Guest) -> None:
        dump = self.cluster.scratch / "dump"
        for block in guest.image.blocks:
            guest.qemu.monitor("pmemsave", val=block.start, size=len(block) * PAGE, filename=str(dump))
            with dump.open("rb") as pages:
                wrong = [hex(address) for address in block if pages.read(PAGE) != guest.image.pages.get(address, bytes(PAGE))]
            self.assertFalse(wrong[:10], f"pages are wrong after {self.history}")

    def imbalance(self) -> str:
        vms = self.cluster.served_vms()
        for number, host in enumerate(json.loads(self.cluster.command("host", "ls", "--json").stdout)):
            guests = [guest for guest in self.guests.values() if guest.host == number and guest.is_paged]
            own = [vm for vm in vms if vm["host"] == f"host/{number}"]
            entitled = sum(vm["resident_limit_bytes"] for vm in own)
            held = sum(guest.qemu.held_bytes() for guest in guests)
            wanted = {"entitled": entitled, "budget": entitled, "promised": sum(vm["resident_min_bytes"] for vm in own), "held": held, "owed": 0}
            shown = {account: host.get(f"memory_{account}_bytes") for account in wanted}
            if shown != wanted or held > entitled or {vm["name"][:3] for vm in own} != {guest.name for guest in guests}:
                return f"host/{number} shows {shown} for {[vm['name'] for vm in own]}, and not {wanted}"
        return ""

    def take(self, step: Callable[[Guest], None], name: str) -> None:
        self.history.append(f"{step.__name__} {name}")
        for part in step, self.check_words:
            self.assertTrue(finishes(partial(part, self.guests[name]), 4 * PATIENCE_S), f"it hangs after {self.history}\n{self.cluster.logs()}")
        for number in 0, 1:
            self.assertTrue(self.cluster.node(f"host/{number}").alive(), f"a daemon has ended after {self.history}\n{self.cluster.logs()}")

    def test_each_step_keeps_the_words_and_the_accounts(self) -> None:
        self.start_cluster(hosts=2, host_nvm="64MiB")
        self.random = random.Random(os.environ.get("SEED", "1"))
        self.guests: dict[str, Guest] = {}
        self.saved: dict[str, Image] = {}
        self.history: list[str] = []
        for name in "one", "two":
            self.boot_blank(name, 0)
        kinds = [self.work, self.balloon, self.plug, self.migrate, self.save, self.revert, self.unpage, self.crash, self.restart_daemon, self.stop]
        for _ in range(int(os.environ.get("ROUNDS", 1))):
            for step in self.random.sample(kinds, len(kinds)):
                self.take(step, self.random.choice(list(self.guests)))
                wait_until(lambda: not self.imbalance(), lambda: f"the accounts to balance after {self.history}: {self.imbalance()}")


if __name__ == "__main__":
    unittest.main()
