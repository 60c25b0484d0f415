"""What the faults excuse. A fault is {"do", "target", "start", "end"}, in seconds of the wall clock.

`do` is kill, power, reboot, pause, cut, wipe, rollback, corrupt, misread, twin, overbook, or await for a host that must wait for an order
or for a lease to end. `end` is when the node was started again, the network healed, the damage of a misread was undone, or (for a corrupt
pool node) its scrub had passed. "pool" lists the pool's nodes at the time. A cut names what lies beyond it in "others", as patterns.
A fault of a host may add "spares": {VM: pages}, the pages known to be in the pool. A corruption of more than one block adds "pages",
the most records that the damaged bytes can hold. A `roll call` of etcd's members is a time after their restore in which too few pool nodes
can be heard for etcd to count.
"""

import itertools
import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from fnmatch import fnmatch

from tests.audit.history import History, Request
from tests.harness.judging import REPLACEMENT_S, fewest_witnesses

HARMS = ("wipe", "rollback", "corrupt")
DAMAGE = ("corrupt", "misread")  # The node runs on, and answers.
RECOVERY_S, LONGEST_WAIT_S, HOLD_S = 5, 20, 10
SMALLEST_POOL = "pool/0", "pool/1", "pool/2"
FULL = 0.75  # With this share in use, the rest may all be reserves and garbage.
MOST_RECORDS_IN_A_BLOCK = 12  # The audit's pages compress to no less than a tenth.


def kind_of(fault):
    return fault["target"].split("/")[0]


def pool_is_whole(status):
    return not status["pool"]["single_copy_bytes"] and "POOL_NODE" not in str(status["problems"])


def cuts_off(fault: dict, name: str | None) -> bool:
    """Whether the fault keeps its target from the node of that name. None stands for any host."""
    if fault["do"] != "cut":
        return fault["do"] not in (*DAMAGE, "overbook")
    return name is None or any(fnmatch(name, pattern) for pattern in fault.get("others", "*").split())


@dataclass(frozen=True)
class Loss:
    """A time in which up to so many pages of one tier may have lost their last copy."""
    start: float
    end: float
    tier: str  # local or pool
    pages: float = math.inf
    is_whole_disk: bool = False  # Of a host. The daemon has restarted, so a page that reads right afterwards did not come from DRAM.


@dataclass
class Phase:
    """A time in which nothing changes for one host. Each fault counts until RECOVERY_S after its end."""
    start: float
    end: float
    own: set[str]  # What is being done to the host itself.
    pool: set[str]
    silent: set[str]  # The pool nodes that the host cannot reach.
    absent: set[str]  # Those, and the nodes that can reach no partner.
    damaged: set[str]
    has_etcd: bool
    overbooked: set[str]
    has_third_record: bool = True

    @property
    def is_host_away(self) -> bool:
        return bool(self.own - {"cut", *DAMAGE})


class Excuses:
    def __init__(self, faults: list[dict], history: History) -> None:
        self.faults, self.history = faults, history
        self.double_losses = list(self._double_losses())
        self.phases: dict[str | None, list[Phase]] = {}

    def host_of(self, vm: str) -> str | None:
        """Without a status that says where the VM runs, any host may be its own."""
        return self.history.vms.get(vm, {}).get("host")

    def of_host(self, vm):
        return [f for f in self.faults if kind_of(f) == "host" and self.host_of(vm) in (None, f["target"])]

    def next_boot(self, request):
        """A client that lost power with its host noted no hang-up. What it sent cannot take effect after this."""
        return min((f["end"] for f in self.of_host(request.vm) if f["do"] == "power" and f["end"] > request.start), default=math.inf)

    # Errors.

    def _repaired(self, fault):
        return min((ended for began, ended, status in self.history.samples
                    if began > fault["end"] + 1 and pool_is_whole(status)), default=math.inf)

    def _double_losses(self) -> Iterator[Loss]:
        harms = sorted((f for f in self.faults if f["do"] in HARMS and kind_of(f) == "pool"), key=lambda f: f["start"])
        for first, second in itertools.combinations(harms, 2):
            if first["target"] != second["target"] and second["start"] < self._repaired(first):
                yield Loss(second["start"], max(first["end"], second["end"]), "pool")

    def losses(self, vm: str) -> list[Loss]:
        return [Loss(f["start"], f["end"], "local", f.get("pages", MOST_RECORDS_IN_A_BLOCK)) if f["do"] == "corrupt" else
                Loss(f["start"], f["end"], "local", is_whole_disk=True) for f in self.of_host(vm) if f["do"] in HARMS] + self.double_losses

    def unreadable(self, request: Request) -> bool:
        """Damage that is later undone excuses errors only while it can hide every copy: on the VM's host, or on two pool nodes at once."""
        misreads = [f for f in self.faults if f["do"] == "misread" and f["start"] < request.end and request.start < f["end"]]
        pairs = itertools.combinations((f for f in misreads if kind_of(f) == "pool"), 2)
        return any(f in self.of_host(request.vm) for f in misreads) or any(
            a["target"] != b["target"] and a["start"] < b["end"] and b["start"] < a["end"] for a, b in pairs)

    # Refusals and waits.

    def _phase(self, vm: str, start: float, end: float) -> Phase:
        now = [f for f in self.faults if f["start"] <= start and end <= f["end"] + RECOVERY_S]
        own = [f for f in now if kind_of(f) == "host" and self.host_of(vm) in (None, f["target"])]
        in_pool = [f for f in now if kind_of(f) == "pool"]
        pool = set().union(*(f.get("pool", SMALLEST_POOL) for f in now))
        silent = {f["target"] for f in in_pool if cuts_off(f, self.host_of(vm))}
        silent |= {name for f in own if f["do"] == "cut" for name in pool if cuts_off(f, name)}
        alone = {f["target"] for f in in_pool if f["do"] == "cut" and all(cuts_off(f, name) for name in pool - {f["target"]})}
        members = {f["target"] for f in now if kind_of(f) == "etcd" and cuts_off(f, "etcd/0")}
        return Phase(start, end, {f["do"] for f in own}, pool, silent, silent | alone, {f["target"] for f in in_pool if f["do"] in DAMAGE},
                     has_etcd=len(members) < 2, overbooked={f["target"] for f in now if f["do"] == "overbook"})

    @staticmethod
    def _last_chance_to_replace(phases: list[Phase]) -> list[Phase]:
        """The last of these in which the host was undisturbed and had etcd for REPLACEMENT_S."""
        chance: list[Phase] = []
        for phase in reversed(phases):
            chance = [phase, *chance] if phase.has_etcd and not phase.own else []
            if chance and chance[-1].end - phase.start >= REPLACEMENT_S:
                break
        return chance

    def _phases(self, vm: str, start: float, end: float) -> list[Phase]:
        if (host := self.host_of(vm)) not in self.phases:
            times = sorted({-math.inf, math.inf, *(t for f in self.faults for t in (f["start"], f["end"] + RECOVERY_S))})
            self.phases[host] = phases = [self._phase(vm, *span) for span in itertools.pairwise(times)]
            for number, phase in enumerate(phases):
                if not phase.has_etcd:
                    away = [earlier.silent for earlier in self._last_chance_to_replace(phases[:number])]
                    steady = len(phase.pool.difference(*away))
                    phase.has_third_record = fewest_witnesses(len(phase.pool), phase.silent, set.intersection(*away), steady) >= 3
        return [phase for phase in self.phases[host] if phase.start < end and start < phase.end]

    def _is_full(self, request: Request, phase: Phase) -> bool:
        """Only an overbooked pool can be, or one that lacks two nodes. Its figures must then bear that out."""
        if not phase.overbooked and len(phase.absent) < 2:
            return False
        samples = [(ended, status["pool"]) for _, ended, status in self.history.samples if status["healthy"]]
        figures = [pool for ended, pool in samples if ended < request.start][-1:]
        figures += [pool for ended, pool in samples if request.start <= ended < request.end and phase.overbooked]
        share = 1 - len(phase.absent) / len(phase.pool) if phase.absent else 1
        return any(pool["used_bytes"] > FULL * share * pool["capacity_bytes"] for pool in figures)

    def _unexplained(self, vm: str, start: float, end: float, explains: Callable[[Phase], bool]) -> float:
        return sum(min(end, phase.end) - max(start, phase.start) for phase in self._phases(vm, start, end)
                   if not phase.is_host_away and not explains(phase))

    def lacks_room(self, request: Request) -> bool:
        """Was the pool full, were fewer than two of its nodes in reach, or was no third record possible, for the whole time before this refusal?"""
        def has_reason(phase: Phase) -> bool:
            is_gone = len(phase.absent) >= 2 > len(phase.pool - phase.absent)
            return is_gone or not phase.has_third_record or self._is_full(request, phase)

        since = request.end - HOLD_S + 1
        return any(map(has_reason, self._phases(request.vm, request.end - 0.5, request.end))) and not self._unexplained(
            request.vm, since, request.end - 0.5, has_reason)

    def unexplained_wait(self, request: Request) -> float:
        """How long it waited while its own host was well, and at most one pool node was out of reach or damaged.

        All but a disk's reads may also wait for a third record. A memory guest waits where a disk gives an error: for a damaged local page, or for room.
        """
        def has_reason(phase: Phase) -> bool:
            return (len(phase.absent | phase.damaged) > 1 or request.op != "read" and not phase.has_third_record
                    or request.op == "access" and bool(phase.own.intersection(DAMAGE))
                    or request.op == "access" and len(phase.absent | phase.overbooked) > 1 and self._is_full(request, phase))

        return self._unexplained(request.vm, request.start, request.end, has_reason)
