"""The VMs, and the work that their clients do. A VM has one of four roles.

busy     up to three connections read, write and free its pages, and race for a hot spot
cold     is written, rests until it has sunk to the pool, and is read
memory   has one memory guest after another
tight    lives at its quota, has that changed, and is removed and added again
"""

import contextlib
import itertools
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterator

from tests.campaign.clients import Disk, Guest
from tests.campaign.history import MIB, NEVER, PAGE, READ, TRIM, WRITE, ZERO, ZEROES, Vm
from tests.campaign.tools import all_ended, now, spawn, until

# The commands' definite refusals. After any other failure the outcome is unknown.
NO_ROOM = ("cannot reserve", "does not fit")
OVER_QUOTA = ("swapped out",)
NO_SUCH_VM = ("there is no VM",)


class Load:
    def __init__(self, cluster, oversight, rng_for):
        self.cluster, self.oversight, self.rng_for = cluster, oversight, rng_for
        self.history, self.plan = cluster.history, cluster.plan
        self.running, self.clients, self.guests, self.serials = True, [], {}, itertools.count()
        self.resting = set()  # The hosts whose busy and cold clients send nothing.
        self.storms = Counter()  # For each host, the faults that want its clients to go flat out.
        self.lent = set()  # The hosts whose memory VM a fault has borrowed.
        self.sweeps_asked, self.sweeps_done = Counter(), Counter()  # For each host, and for each VM.
        self.sweeping = defaultdict(threading.Lock)

    def add_vm(self, name, host, role, pages, quota):
        """None if it does not fit."""
        began = now()
        result = self.oversight.insist("vm", "add", name, "--host", host.number, "--size", f"{pages * 4}KiB", "--quota", f"{quota * 4}KiB",
                                       unless=NO_ROOM + ("already",))
        if any(text in result["error"] for text in NO_ROOM) and (result["tries"] == 1 or not self.cluster.ask("vm", "show", name)):
            return None
        shown = until(lambda: (vm := self.cluster.ask("vm", "show", name)) and vm["answers"] and vm, 300, 0.5)
        assert shown, f"{name} cannot be found after `vm add` said: {result['error']}"
        vm = Vm(next(self.serials), name, host.name, role, pages, quota, self.plan["dense"], shown["id"], shown["uri"], now(),
                adding=began, quotas=[[now(), NEVER, quota]])
        self.cluster.expect("P49", all(vm.id != other.id for other in self.history.vms.values()), f"the new {name} has a removed VM's id")
        self.history.vms = {**self.history.vms, vm.serial: vm}  # Other threads may be iterating over the former one.
        return vm

    def remove_vm(self, vm):
        """That the VM does not exist is believed only once its host has said so too, so that one false denial breaks one promise."""
        vm.removing = min(vm.removing, now())
        while not self.cluster.closed:
            result = self.oversight.insist("vm", "rm", vm.name, "--id", vm.id, "--force", unless=NO_SUCH_VM)
            if result["code"] == 0 or self.host_lacks(vm):
                break
            time.sleep(0.5)
        vm.removed = now()

    def host_lacks(self, vm):
        since = now()
        status = until(lambda: self.oversight.status(since), 30)
        return status and not self.was_down(vm.host, since) and not any(shown["id"] == vm.id for shown in status["vms"]) and not any(
            problem["node"] == vm.host and problem["code"] in ("HOST_DOWN", "HOST_RECOVERING") for problem in status["problems"])

    def was_down(self, host, since):
        return any(span.kind == "down" and span.node == host and span.end > since for span in self.history.spans)

    def vms(self, host, *roles):
        return [vm for vm in self.history.vms.values() if vm.host == host.name and vm.role in roles and vm.removing == NEVER]

    def add_all_vms(self):
        """They fill the hosts to 85% and the pool to the plan's `fill`, by the third promise's sums. At 1, admission is the limit."""
        plan, hosts = self.plan, self.cluster.all("host")
        spare_mib = 4 if plan["fill"] < 1 else 0
        pool_pages = plan["pool_nodes"] * (plan["pool_mib"] - spare_mib) * MIB / 2 / (PAGE + 128) / len(hosts)
        self.add_vm("tight", hosts[0], "tight", 256, 128)
        for host, settings in zip(hosts, plan["hosts"]):
            share = 0.85 * max(0, settings["mib"] - settings.get("unused_mib", 0) - spare_mib) * MIB / (PAGE + 128) + plan["fill"] * pool_pages
            share = share * (2.2 if plan["flood"] and host is hosts[-1] else 1) - 128 * (host is hosts[0])
            for name, role, part in ("mem", "memory", plan["paged"]), ("cold", "cold", 0.25), ("a", "busy", 0.6), ("b", "busy", 1):
                pages = max(512, int(share * part) // 256 * 256) if role == "memory" else int(share * part)
                while pages > 64 and not self.add_vm(f"{name}{host.number}", host, role, pages, pages):
                    pages = 0 if role == "memory" else pages * 15 // 16
                share -= pages

    def start(self):
        spares = [self.add_vm(f"spare{host.number}", host, "cold", 32, 32) for host in self.cluster.all("host")]
        self.add_all_vms()
        for spare in spares:  # They leave room for the small VMs that some faults add.
            self.remove_vm(spare)
        vms = [vm for vm in self.history.vms.values() if vm.removing == NEVER]
        self.clients = [spawn(self.fill, vm) for vm in vms if vm.role == "busy"]
        until(lambda: all_ended(self.clients), 10)
        work = {"busy": self.busy_client, "cold": self.cold_client, "memory": self.memory_client, "tight": self.tight_client}
        for vm in vms:
            connections = self.rng_for(vm.name).choice([1, 2, 3]) if vm.role == "busy" else 1
            self.clients += [spawn(work[vm.role], vm, self.rng_for(vm.name, number)) for number in range(connections)]

    def fill(self, vm):
        disk = Disk(self.cluster, vm)
        disk.each(WRITE, range(vm.pages), give_up=True)
        disk.close()

    # What faults ask of the clients.

    @contextlib.contextmanager
    def rest(self, host):
        self.resting.add(host.name)
        try:
            yield
        finally:
            self.resting.discard(host.name)

    @contextlib.contextmanager
    def storm(self, host) -> Iterator[None]:
        def change(step: int) -> None:
            self.storms[host.name] += step
            if guest := self.guests.get(host.name):
                guest.set_storming(self.storms[host.name] > 0)

        change(1)
        try:
            yield
        finally:
            change(-1)

    @contextlib.contextmanager
    def without_new_guests(self, host) -> Iterator[None]:
        with host.state:
            self.lent.add(host.name)
        try:
            yield
        finally:
            self.lent.discard(host.name)

    @contextlib.contextmanager
    def borrow_memory_vm(self, host) -> Iterator[Vm]:
        with self.without_new_guests(host):
            if guest := self.guests.get(host.name):
                guest.ask_to_end()
                until(lambda: not guest.running(), 10)
                guest.kill()
            yield self.vms(host, "memory")[0]

    def sweep(self, host):
        """Has each busy and cold VM of the host read whole, before it is written again."""
        self.sweeps_asked[host.name] += 1

    def kill_guest(self, host):
        if guest := self.guests.get(host.name):
            guest.kill()

    def must_attend(self, vm):
        return vm.host in self.resting or self.sweeps_done[vm.serial] < self.sweeps_asked[vm.host]

    def attend(self, vm, disk):
        disk.finish()
        until(lambda: vm.host not in self.resting, NEVER, 0.02)
        with self.sweeping[vm.serial]:
            while (asked := self.sweeps_asked[vm.host]) > self.sweeps_done[vm.serial]:
                disk.each(READ, range(vm.pages))
                self.sweeps_done[vm.serial] = asked

    # The clients.

    def busy_client(self, vm, rng):
        disk, habits = Disk(self.cluster, vm), Habits(vm, rng)
        while self.running and disk.connected():
            self.attend(vm, disk)
            habits.change(storming=self.storms[vm.host] > 0)
            end = now() + rng.uniform(0.5, 4)
            while now() < end and self.running and disk.socket and not self.must_attend(vm):
                count = habits.depth - len(disk.pending)
                for _ in range(count):
                    habits.send_one(disk)
                rest = now() + habits.pace * count
                while disk.socket and now() < rest:
                    disk.pump(max(rest - now(), 0.001))
                disk.finish(leave=habits.depth - 1)
            if rng.random() < 0.03:
                disk.close()
        disk.finish()
        disk.close()

    def cold_client(self, vm, rng):
        disk, pages = Disk(self.cluster, vm), range(vm.pages)
        while self.running:
            disk.each(WRITE, pages, give_up=True)
            until(lambda: self.must_attend(vm) or not self.running, rng.uniform(10, 40))
            self.attend(vm, disk)
            reads = disk.each(READ, rng.sample(range(vm.pages), vm.pages))
            pages = sorted({read.page for read in reads if read.error or read.seen == [ZERO] or rng.random() < 0.2})
        disk.close()

    def memory_client(self, vm, rng):
        host = self.cluster.nodes[vm.host]
        while self.running:
            with host.state:  # Not in the middle of a reboot.
                guest = None
                if not host.closed_to_clients and vm.host not in self.lent:
                    resident = max(128, int(vm.pages * rng.uniform(0.15, 0.5)))
                    self.guests[vm.host] = guest = Guest(self.cluster, vm, resident, rng.choice([2, 4, 6]), rng.randrange(1, 60000),
                                                         copied=rng.random() < self.plan["copied"])
                    guest.set_storming(self.storms[vm.host] > 0)
            if guest:
                if not self.plan.get("sharing", "all"):  # It would borrow all that it needs, and never be paged.
                    cap = "host", "set", host.number, "--memory-cap", f"{5 * resident}KiB", "--no-wait"
                    while self.running and guest.running() and self.cluster.command(*cap, record=False)["code"] != 0:
                        time.sleep(1)
                self.outlive(vm, guest, rng)
            time.sleep(0.5)

    def outlive(self, vm, guest, rng):
        until(lambda: not guest.running() or not self.running, rng.uniform(20, 150))
        if guest.record["steps"] and guest.running() and vm.host not in self.lent:
            with contextlib.closing(Disk(self.cluster, vm)) as disk:
                self.cluster.expect("P52", not disk.dial() or guest.may_be_unpaged, f"the disk of {vm}, a memory guest, took a client")
        if self.running and rng.random() < 0.3:
            guest.kill()
        else:
            guest.ask_to_end()
        while guest.running() and not self.cluster.closed:
            if now() > max(guest.record["progress"], default=guest.record["t"]) + 60:  # The verdict decides whether it had a reason.
                guest.kill()
            time.sleep(0.1)

    def tight_client(self, vm, rng):
        host, removed = self.cluster.nodes[vm.host], None
        while vm:
            disk = Disk(self.cluster, vm)
            disk.each(READ, range(vm.pages))
            if removed:
                self.cluster.expect("P49", not Disk(self.cluster, removed).dial(), "the URI of a removed VM still answers")
            self.live_at_quota(vm, disk, rng)
            if not self.running:
                disk.close()
                return
            with host.commands:
                self.remove_while_in_use(vm, disk, force=rng.random() < 0.3)
            vm, removed = None, vm
            while self.running and not vm:
                with host.commands:
                    vm = self.add_vm("tight", host, "tight", 256, 128)
                time.sleep(0 if vm else 1)

    def live_at_quota(self, vm, disk, rng):
        setters = []
        for _ in range(rng.randint(20, 200)):
            if not self.running:
                break
            disk.each(rng.choices([WRITE, TRIM, READ], [6, 1, 2])[0], rng.sample(range(vm.pages), rng.choice([1, 8, 32])), repeat=False)
            time.sleep(0.05 if all_ended(setters) else 0.005)
            if rng.random() < 0.05 and all_ended(setters):
                disk.each(TRIM, rng.sample(range(vm.pages), 100), repeat=False)
                setters = [spawn(self.set_quota, vm, rng.randint(80, vm.quota))]  # It races with the next writes.
        until(lambda: all_ended(setters), NEVER)

    def remove_while_in_use(self, vm, disk, force):
        disk.connected()
        vm.removing = now()
        result = self.cluster.command("vm", "rm", vm.name, "--id", vm.id, *["--force"] * force)
        removed = result["code"] == 0
        self.cluster.expect("P71", NO_SUCH_VM[0] not in result["error"], f"`vm rm` denied that {vm} exists: {result['error']}")
        if not force and not self.was_down(vm.host, disk.dialled):
            self.cluster.expect("P50", not removed, "`vm rm` removed a VM whose disk had a client")
        disk.close()
        if removed:
            vm.removed = now()
        else:
            self.remove_vm(vm)

    def set_quota(self, vm, pages):
        def order(quota, refusals):
            return self.oversight.insist("vm", "set", vm.name, "--id", vm.id, "--quota", f"{quota * 4}KiB", unless=refusals)

        with self.cluster.nodes[vm.host].commands:
            before = vm.quotas[-1][2]
            vm.quotas[-1][1] = now()
            result = order(pages, NO_ROOM + OVER_QUOTA)
            if result["code"] == 0:
                quota = pages
            elif result["tries"] == 1:
                quota = before
            else:  # An earlier try may have taken effect, so only a success ends the doubt.
                quota = vm.quota if order(vm.quota, NO_ROOM)["code"] == 0 else None
            vm.quotas.append([now(), NEVER, quota])


class Habits:
    """How one connection of a busy VM chooses its requests, for a few seconds at a time."""

    def __init__(self, vm, rng):
        self.vm, self.rng, self.cursor, self.written = vm, rng, 0, [0]
        self.change()

    def change(self, storming: bool = False):
        rng = self.rng
        self.depth, self.pace = rng.choice([1, 4, 16, 64, 128]), rng.choice([0.001, 0.003, 0.003, 0.01])
        self.writes, self.pattern = rng.choice([0.05, 0.3, 0.5, 0.9]), rng.choice(["hot", "hot", "uniform", "scan", "revisit"])
        self.storming = storming
        if storming:
            self.depth, self.pace, self.writes, self.pattern = 16, 0.002, 0.7, rng.choice(["uniform", "scan"])

    def choose_pages(self):
        rng, pages = self.rng, self.vm.pages
        pattern = self.pattern if rng.random() < 0.85 else "hot"
        hot = int(now() / 7) * 977 + int(rng.paretovariate(0.5))  # All connections share this spot, which moves.
        page = {"hot": hot, "uniform": rng.randrange(pages), "scan": self.cursor, "revisit": rng.choice(self.written)}[pattern] % pages
        length = min(pages - page, rng.choices([1, rng.randint(2, 8), rng.randint(9, 40), 200], [880, 110, 9.7, 0.3])[0])
        if self.storming:
            length = min(pages - page, rng.randint(8, 32))
        if pattern == "scan":
            self.cursor = page + length
        return page, length

    def send_one(self, disk):
        rng, (page, length) = self.rng, self.choose_pages()
        kind = READ if rng.random() > self.writes else rng.choices([WRITE, TRIM, ZEROES], [94, 3, 3])[0]
        if kind in (WRITE, ZEROES) and page % 8 == 7 and rng.random() < 0.5:  # Only two pages in eight are ever written in part.
            first = rng.randrange(8)
            disk.send(kind, page * 8 + first, rng.randint(1, min(15, (self.vm.pages - page) * 8) - first))
        else:
            disk.send(kind, page * 8, length * 8, flags=int(kind == WRITE and rng.random() < 0.05))  # The flag is FUA.
        if kind == WRITE:
            self.written = self.written[-1500:] + [page]
