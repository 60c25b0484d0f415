"""One run: a cluster and a load that the seed draws, episodes of faults, and a last look at every page."""

import itertools
import pickle
import random
import threading
import time
import traceback
from collections import Counter

from tests.campaign.clients import NOISE, Disk
from tests.campaign.cluster import Cluster
from tests.campaign.faults import FAULTS, disks
from tests.campaign.history import LEASE_WAIT_S, MIB, NEVER, PAGE, READ, ZERO, ZEROES
from tests.campaign.load import Load
from tests.campaign.oversight import NODE_PROBLEMS, Oversight
from tests.campaign.tools import all_ended, now, spawn, until

HEAL_S = 150  # Third copies and the scrub are looked at once a minute.
FAULT_S = 600  # No fault takes this long, unless the cluster is stuck.
YOUNG_HOST = "young-host"  # The one fault that comes before the load.
# Faults that must be alone are seldom drawn, so most runs begin with one of these.
OPENINGS = [None, "upgrade", "migration", "etcd-restored-by-runbook", "lease-ends", "migration", "cut-off-host-replaced"]
SEQUELS = ["troubled-recovery", "troubled-recovery", "late-write", None]  # And they go on with one of these.


def draw_plan(seed):
    rng = random.Random(f"plan {seed}")
    hosts = [dict(mib=rng.choice([4, 6, 8, 8, 12, 16]), dram=rng.choice(["0MiB", "256KiB", "1MiB", "4MiB"]), overbook=1,
                  policy=rng.choice(["heat"] * 4 + ["naive"])) for _ in range(rng.choice([2, 2, 3]))]
    plan = dict(
        seed=seed,
        hosts=hosts,
        pool_nodes=rng.choice([2, 3, 3, 3, 4, 4, 5]),
        pool_mib=rng.choice([16, 24, 32, 40]),
        write_us=rng.choice([20, 20, 300, 2000]),
        write_timeout_s=rng.choice([3, 10]),
        fill=rng.choice([0.7, 0.8, 0.85, 0.85, 1, 1]),  # The share of the pool that the VMs need.
        dense=rng.choice([100, 100, 85, 50]),  # The percentage of pages that do not compress.
        flood=False,  # The last host asks for more than there is.
        power_cuts=seed % 4 > 0,  # A reboot undoes sectors that were not synced.
        brisk=seed % 3 == 0,  # Faults are short, and follow each other quickly.
        new_boot_ids=0 if seed % 3 == 0 else 0.9,  # The share of the hosts' reboots that change the boot id, and so cost a lease.
        io_uring=seed % 5 < 2,  # Without it, reads can be made to fail.
        direct=seed % 11 < 8,  # The nodes bypass the page cache, as they do by default.
        opening=OPENINGS[seed % len(OPENINGS)],
        paged=0.1,  # The share of a host's pages that are its memory guest's.
        copied=0.5,  # The share of the memory guests that pass for a migrating QEMU.
    )
    if rng.random() < 0.35:
        hosts[-1]["overbook"], plan["flood"] = 4, rng.random() < 0.4
    if rng.random() < 0.3:  # Only now is an extent large enough for a batch of evictions that is stored whole.
        plan["pool_mib"], plan["paged"] = 64, 0.5
        for host in hosts[:2]:
            host["mib"] = 64
        if rng.random() < 0.6:  # Most batches are stored whole only while whole extents are free.
            hosts[0].update(mib=192, unused_mib=176)
    plan["sharing"] = "all" if seed % 2 == 0 or plan["opening"] == "upgrade" else None  # None is the default, with a cap for each new guest.
    plan["sequel"] = rng.choice(SEQUELS)
    return plan


class GivenUp(Exception):
    """The cluster is in a state that has already been complained of, and more faults would show nothing new."""


class Campaign:
    def __init__(self, top, plan, faults=(), verbose=False):
        self.plan, self.faults = plan, faults
        self.cluster = Cluster(top, plan, verbose)
        self.history, self.oversight = self.cluster.history, Oversight(self.cluster)
        self.load = Load(self.cluster, self.oversight, self.rng_for)
        self.applied, self.given_up = Counter(), False
        # What the faults remember, by node.
        self.bad_blocks, self.growth_kib, self.former_machines = Counter(), Counter(), {}
        self.machines = itertools.count(plan["pool_nodes"])
        self.overloading = threading.Lock()
        spawn(self.oversight.watch)

    def rng_for(self, *purpose):
        return random.Random(f"{self.plan['seed']} {purpose}")

    def give_up(self, why):
        self.cluster.say(f"no more faults: {why}")
        self.given_up = True
        raise GivenUp

    def run(self, seconds):
        """Returns the history."""
        try:
            assert self.oversight.settle(60), "the new cluster is not healthy"
            spawn(self.oversight.watch_listings)
            if YOUNG_HOST in self.faults and (self.plan["seed"] % 4 == 0 or self.faults == [YOUNG_HOST]):
                disks.young_host(self, self.rng_for("young"), self.cluster.all("host")[-1])
                self.applied[YOUNG_HOST] += 1
            self.load.start()
            for turn in "opening", "sequel":
                if self.plan[turn] and self.heal(f"before the {turn}"):
                    self.await_faults([spawn(self.apply, self.plan[turn], self.rng_for(turn))])
                    self.heal(f"after the {turn}")
            self.play_episodes(seconds)
            self.last_look()
        except Exception:
            self.cluster.expect("the campaign itself", False, traceback.format_exc())
        self.history.end = now()
        history = pickle.loads(pickle.dumps(self.history))  # What the closing does is no part of it.
        self.close()
        return history

    def close(self):
        self.cluster.close()
        for host in self.cluster.all("host"):
            self.load.kill_guest(host)

    def apply(self, name, rng):
        fault = FAULTS[name]
        time.sleep(rng.choice([0, 0.3, 0.5 if self.plan["brisk"] else 2]) * rng.random())
        targets = [rng.choice(self.cluster.all(rng.choice(fault.targets)))] if fault.targets else []
        if not all(node.busy.acquire(blocking=False) for node in targets):
            return
        title = " ".join([name, *[node.name for node in targets]])
        try:
            self.cluster.say(title)
            done = not any(node.retired for node in targets) and fault.play(self, rng, *targets) is not False
            self.applied[name] += done
            self.cluster.say(f"  {title} {'is over' if done else 'was not possible'}")
        except GivenUp:
            pass
        finally:
            for node in targets:
                node.busy.release()

    def draw(self, rng, names, count):
        chosen = rng.choices(names, [FAULTS[name].weight for name in names], k=count) if names else []
        return [spawn(self.apply, name, random.Random(rng.random())) for name in chosen]

    def play_episodes(self, seconds):
        """An episode is one fault that must be alone, or up to five that overlap. Many of those begin before the last episode is over."""
        rng, began, end, running = self.rng_for("episodes"), now(), now() + seconds, []
        names = [name for name in self.faults if name in FAULTS and FAULTS[name].weight]
        alone, mixed = [name for name in names if FAULTS[name].alone], [name for name in names if not FAULTS[name].alone]
        if "old-disk" in names:
            for node in (node for node in self.cluster.all() if not node.old_disk):
                disks.copy_disk(self, rng, node)
        while now() < end + self.time_lost_to_leases(began, seconds) and not self.hopeless():
            if alone and (not mixed or rng.random() < 0.3):
                self.await_faults(running)
                if self.heal("before a fault that must be alone"):
                    self.await_faults(self.draw(rng, alone, 1))
                    self.heal("after a fault that was alone")
                continue
            running += self.draw(rng, mixed, rng.choice([1, 2, 3, 3, 4, 5]))
            if rng.random() < 0.6:
                self.await_faults(running)
                self.oversight.settle(20)
            else:
                until(lambda: all_ended(running), rng.uniform(1, 5))
            self.oversight.remove_drained_nodes()
            time.sleep(rng.uniform(0, 0.5))
        self.await_faults(running)

    def time_lost_to_leases(self, since: float, at_most: float) -> float:
        """The faults go on for that much longer, since a host that waits has no load."""
        boots = [int(boot["t"]) for boot in self.history.all("boot id") if boot["t"] > since]
        return min(at_most, len({second for boot in boots for second in range(boot, boot + LEASE_WAIT_S)}))

    def await_faults(self, threads):
        if not self.cluster.expect("P24", until(lambda: all_ended(threads), FAULT_S), "a command that a fault repeats never succeeded"):
            self.given_up = True

    def hopeless(self):
        return self.given_up or sum("the NVM cannot be read" not in end["words"] for end in self.history.all("exit")) > 20

    def heal(self, when):
        """The cluster must become whole with no operator, and its drains must end."""
        began, oversight = now(), self.oversight
        while not (healed := oversight.settle(5) and not oversight.leaving()) and now() < began + HEAL_S and not self.hopeless():
            oversight.remove_drained_nodes()
        if self.given_up:
            return False
        status = oversight.status()
        codes = {problem["code"] for problem in status["problems"]} & NODE_PROBLEMS
        if not healed and codes <= {"SINGLE_COPIES", "DRAINING"} and self.lacks_room(status):
            self.cluster.say("second copies wait for room that does not exist")
        else:
            promise = "P4" if codes == {"SINGLE_COPIES"} else "P44" if oversight.leaving() and codes <= {"DRAINING"} else "P24"
            self.cluster.expect(promise, healed, f"not whole {now() - began:.0f} s {when}: {status['pool']} {status['problems']}")
        self.given_up = not healed
        return healed

    def lacks_room(self, status):
        staying = len(self.cluster.all("pool")) - len(self.oversight.leaving())
        needed = status["pool"]["used_bytes"] + status["pool"]["single_copy_bytes"]
        return any(host["overbook"] > 1 for host in self.plan["hosts"]) and needed > 0.85 * (self.plan["pool_mib"] - 4) * MIB * staying

    def last_look(self):
        """With the load stopped, one pool disk is emptied if status allows that. Then every page is read."""
        cluster, load = self.cluster, self.load
        load.running = False
        healed = self.heal("after the last fault")
        if not until(lambda: all_ended(load.clients), 40 if healed else 5):  # The verdict decides whether a guest had reason to wait.
            for host in cluster.all("host"):
                load.kill_guest(host)
        if healed and not self.plan["flood"]:
            cluster.expect("P24", until(lambda: all_ended(load.clients), HEAL_S), "the clients did not finish")
        if self.faults and healed and self.oversight.settle(5):
            node = self.rng_for("last").choice(cluster.all("pool"))
            cluster.say(f"at last, empty-disk {node.name}")
            disks.empty_disk(self, self.rng_for("last fault"), node)
        readers = [spawn(self.read_at_rest, vm) for vm in self.history.vms.values() if vm.role != "memory" and vm.removing == NEVER]
        cluster.expect("P24", until(lambda: all_ended(readers), HEAL_S if healed else 20), "the last reads did not finish")
        if healed:
            self.heal("after the last empty disk")
            for vm in (vm for vm in self.history.vms.values() if vm.role == "memory" and not load.guests[vm.host].running()):
                freed = until(lambda: (cluster.ask("vm", "show", vm.name) or {}).get("used_bytes") == 0, 20, 0.5)
                cluster.expect("P56", freed, f"{vm} keeps pages without a guest")
        for node in (node for node in cluster.all("host", "pool") if node.nvm.exists()):
            image = node.nvm.read_bytes()
            plaintext = any(NOISE[at:at + 16] in image for at in range(0, MIB, MIB // 4))
            cluster.expect("P60", not plaintext, f"the disk of {node.name} holds plaintext")

    def read_at_rest(self, vm):
        disk, at_rest = Disk(self.cluster, vm), all_ended(self.load.clients)
        reads = [read for read in disk.each(READ, range(vm.pages)) if read.error is not None]
        disk.close()
        shown = self.cluster.ask("vm", "show", vm.name)
        if not shown or not shown["answers"] or not at_rest:
            return
        zeroed = {page for r in self.history.requests if r.vm == vm.serial and r.kind == ZEROES for page in r.pages()}  # Stored, or free.
        stored = sum(read.error == 0 and read.seen != [ZERO] for read in reads)
        doubtful = sum(read.error != 0 or read.seen == [ZERO] and read.page in zeroed for read in reads)
        self.cluster.event("at rest", name=vm.name, shown=shown["used_bytes"] // PAGE, least=stored, most=stored + doubtful)
