"""Memory guests that leave their host's daemon: by migration, and by `vm unpage`."""

import contextlib
import time
from random import Random

from tests.campaign.clients import ZERO_PAGE, contents, identify
from tests.campaign.faults import disks, links, processes, upgrades
from tests.campaign.faults.common import fault
from tests.campaign.history import ZERO, Vm
from tests.campaign.node import Node
from tests.campaign.qemu import ANSWER_S, FIRMWARE_PAGES, Qemu
from tests.campaign.tools import now, spawn, until


@fault(3, ["host"])
def unpage(c, rng: Random, host: Node) -> bool:
    """The daemon may fail meanwhile. If the command succeeds, the guest must check all its memory while the daemon is paused."""
    guest = c.load.guests.get(host.name)
    if host.down or not guest or not guest.record["steps"] or not guest.running():
        return False
    c.cluster.command("host", "set", host.number, "--memory-cap", 0, "--no-wait")
    with c.load.without_new_guests(host):
        guest.may_be_unpaged, results = True, []
        command = spawn(lambda: results.append(c.cluster.command("vm", "unpage", c.history.vms[guest.record["vm"]].name)))
        time.sleep(0.3 * rng.random())
        if interrupt := rng.choice([None, None, processes.kill, processes.pause, upgrades.reload]):
            interrupt(c, rng, host)
        command.join()
        if not (unpaged := results[0]["code"] == 0 and guest.running()):
            guest.ask_to_end()
            c.cluster.reached("unpagings that failed, or whose guest had ended")
        else:
            with host.paused():
                guest.ask_to_end()
                c.cluster.expect("P121", until(lambda: "checked" in guest.record["said"] or not guest.running(), 30),
                                 f"the unpaged guest of {host.name} waits for its daemon")
    return unpaged


class Migrant:
    """A guest's memory, which one QEMU after another holds."""

    def __init__(self, c, rng: Random, vm: Vm, pages: int) -> None:
        self.c, self.rng, self.first_vm, self.vm = c, rng, vm, vm
        self.versions, self.clock = [ZERO] * pages, 0
        self.usable = [page for page in range(pages) if page not in FIRMWARE_PAGES]
        self.qemu = Qemu(c.cluster, vm, pages)
        self.started = [self.qemu]

    def store(self, page: int) -> None:
        self.clock += 1
        self.versions[page] = self.clock if self.rng.random() < 0.95 else ZERO
        self.qemu.write(page, contents(self.first_vm, page, self.clock) if self.versions[page] else ZERO_PAGE)

    def check(self, page: int) -> None:
        seen, wanted = identify(self.first_vm, page, self.qemu.read(page)), self.versions[page]
        self.c.cluster.expect("P120", seen == wanted, seen != wanted and f"page {page} of the QEMU in {self.vm} has write {seen}, not {wanted}")

    def fill(self) -> None:
        self.qemu.ask("qmp_capabilities")
        for page in (page for page in self.usable if page // 40 % 5):  # The others stay untouched.
            self.store(page)

    def work(self) -> None:
        for page in self.rng.sample(self.usable, 8):
            self.rng.choice([self.store, self.check])(page)
        time.sleep(0.01)

    def draw_fault(self, target: Vm) -> None:
        rng, cluster = Random(self.rng.random()), self.c.cluster
        time.sleep(rng.uniform(0, 1))
        node = rng.choice([cluster.nodes[self.vm.host], cluster.nodes[target.host], rng.choice(cluster.all("pool"))])
        play = rng.choice([processes.kill, processes.pause, links.cut, upgrades.reload if node.kind == "host" else disks.empty_disk])
        cluster.say(f"  {play.__name__} {node.name}")
        play(self.c, rng, node)

    def migrate(self, vm: Vm) -> None:
        """The first pass takes about two seconds, and a fault strikes within it."""
        cluster, pages = self.c.cluster, len(self.versions)
        self.started.append(target := Qemu(cluster, vm, pages, source=self.vm))
        target.ask("qmp_capabilities")
        states = {"return-path": True, "pause-before-switchover": True, "multifd": self.rng.random() < 0.3}  # The stores end in that pause.
        for qemu in self.qemu, target:
            qemu.ask("migrate-set-capabilities", capabilities=[{"capability": name, "state": state} for name, state in states.items()])
        uri = f"unix:{cluster.nodes[vm.host].new_folder('stream')}/socket"
        target.ask("migrate-incoming", uri=uri)
        self.qemu.ask("migrate-set-parameters", **{"max-bandwidth": pages * 2048})
        self.qemu.ask("migrate", uri=uri)
        trouble, stores_end = spawn(self.draw_fault, vm), now() + 5

        def outcome() -> str | None:
            return status if (status := self.qemu.ask("query-migrate")["status"]) in ("pre-switchover", "completed", "failed") else None

        while now() < stores_end and not outcome():
            self.work()
        if until(outcome, ANSWER_S) == "pre-switchover":
            self.qemu.ask("migrate-continue", state="pre-switchover")
            until(lambda: outcome() in ("completed", "failed"), ANSWER_S)
        trouble.join()
        if outcome() != "completed" or not until(lambda: target.ask("query-status")["status"] != "inmigrate", ANSWER_S):
            raise ConnectionError(f"the migration has not completed: {self.qemu.ask('query-migrate')}")
        if (cluster.ask("vm", "show", self.vm.name) or {}).get("streamed_bytes"):
            cluster.reached("migrations of QEMU that were seen to stream")
        self.qemu.kill()
        self.qemu, self.vm = target, vm
        for page in self.rng.choice([self.usable, self.rng.sample(self.usable, len(self.usable))]):
            self.check(page)
        cluster.reached("migrations of QEMU")


@fault(4, alone=True)
def migration(c, rng: Random) -> bool:
    """A real QEMU moves back and forth between two hosts while its memory changes. No fault here can take a page's last copy."""
    with_room = c.cluster.all("host")[:-1 if c.plan["flood"] else None]
    hosts = [host for host in with_room if c.load.vms(host, "memory")]
    if len(hosts) < 2 or any(count for name, count in c.bad_blocks.items() if name.startswith("pool")):
        return False
    with contextlib.ExitStack() as loans:
        vms = [loans.enter_context(c.load.borrow_memory_vm(host)) for host in rng.sample(hosts, 2)]
        migrant = Migrant(c, rng, vms[0], min(vm.pages for vm in vms))
        failure = None
        try:
            migrant.fill()
            for count in range(1, 4):
                migrant.migrate(vms[count % 2])
        except OSError as error:
            failure = error
        finally:
            said = [qemu.kill() for qemu in migrant.started]
        c.cluster.expect("P64", not failure, f"a QEMU did not get from {migrant.vm} to the other host: {failure!r} {said}")
    return True
