"""What the faults excuse. A fault is {"do", "target", "start", "end"}, in seconds of the wall clock.

`do` is kill, power, reboot, pause, cut, wipe, rollback, corrupt, misread, twin, overbook, or await for a host that must wait for an order.
`end` is when the node was started
again, the network healed, the damage of a misread was undone, or (for a corrupt pool node) its scrub had passed.
"pool" lists the pool's nodes at the time. A cut names what lies beyond it in "others", as patterns.
A fault of a host may add "spares": {VM: pages}, the pages known to be in the pool.
"""

import itertools
import math
from fnmatch import fnmatch

HARMS = ("wipe", "rollback", "corrupt")
RECOVERY_S, LONGEST_WAIT_S = 5, 20
SMALLEST_POOL = "pool/0", "pool/1", "pool/2"
WITNESSES = 4  # At most, for each host.
FULL = 0.75  # With this share in use, the rest may all be reserves and garbage.


def kind_of(fault):
    return fault["target"].split("/")[0]


def pool_is_whole(status):
    return not status["pool"]["single_copy_bytes"] and "POOL_NODE" not in str(status["problems"])


class Excuses:
    def __init__(self, faults, history):
        self.faults, self.history = faults, history
        self.double_losses = list(self._double_losses())

    def _repaired(self, fault):
        return min((ended for began, ended, status in self.history.samples
                    if began > fault["end"] + 1 and pool_is_whole(status)), default=math.inf)

    def _double_losses(self):
        harms = sorted((f for f in self.faults if f["do"] in HARMS and kind_of(f) == "pool"), key=lambda f: f["start"])
        for first, second in itertools.combinations(harms, 2):
            if first["target"] != second["target"] and second["start"] < self._repaired(first):
                yield second["start"], max(first["end"], second["end"])

    def of_host(self, vm):
        """Without a status that says where the VM runs, any host may be its own."""
        host = self.history.vms.get(vm, {}).get("host")
        return [f for f in self.faults if kind_of(f) == "host" and host in (None, f["target"])]

    def losses(self, vm):
        """The spans in which a page of this VM may have lost its last copy."""
        return [(f["start"], f["end"]) for f in self.of_host(vm) if f["do"] in HARMS] + self.double_losses

    def next_boot(self, request):
        """A client that lost power with its host noted no hang-up. What it sent cannot take effect after this."""
        return min((f["end"] for f in self.of_host(request.vm) if f["do"] == "power" and f["end"] > request.start), default=math.inf)

    def _during(self, request):
        return [f for f in self.faults if f["start"] < request.end and request.start < f["end"] + RECOVERY_S]

    def unreadable(self, request):
        """Damage that is later undone excuses errors only while it lasts."""
        return any(f["do"] == "misread" and f["start"] < request.end and request.start < f["end"] for f in self.faults)

    def _out_of_reach(self, fault, vm):
        """The pool nodes that a fault keeps this VM's host from using."""
        host, pool = self.history.vms.get(vm, {}).get("host"), fault.get("pool", SMALLEST_POOL)
        if fault["do"] != "cut":
            return {fault["target"]} if kind_of(fault) == "pool" else set()

        def beyond_cut(name):
            return name is None or any(fnmatch(name, pattern) for pattern in fault.get("others", "*").split())

        if kind_of(fault) == "pool":
            alone = all(beyond_cut(name) for name in pool if name != fault["target"])
            return {fault["target"]} if alone or beyond_cut(host) else set()
        return set(filter(beyond_cut, pool)) if fault in self.of_host(vm) else set()

    def _without_third_record(self, request):
        """The spans in which the host may have reached neither a quorum of etcd nor three of its witnesses, whichever nodes those are."""
        def cuts_off(fault, name):
            return fault["do"] != "cut" or any(fnmatch(name, pattern) for pattern in fault.get("others", "*").split())

        host, faults = self.history.vms.get(request.vm, {}).get("host", "host/0"), self._during(request)
        for start, end in itertools.pairwise(sorted({t for f in faults for t in (f["start"], f["end"] + RECOVERY_S)})):
            now = [f for f in faults if f["start"] <= start and end <= f["end"] + RECOVERY_S]
            members = {f["target"] for f in now if kind_of(f) == "etcd" and cuts_off(f, "etcd/0")}
            pool = set().union(*(f.get("pool", SMALLEST_POOL) for f in now))
            absent = set().union(*(self._out_of_reach(f, request.vm) for f in now if kind_of(f) != "pool" or cuts_off(f, host)))
            if len(members) >= 2 and min(WITNESSES, len(pool)) - len(absent) < 3 and start < request.end and request.start < end:
                yield start, end

    def lacks_room(self, request):
        """May the pool have been full, fewer than two of its nodes in reach, or no third record possible, while this request was held?"""
        faults = self._during(request)
        if any(f["do"] == "overbook" for f in faults) or any(self._without_third_record(request)):
            return True
        absent = set().union(*(self._out_of_reach(f, request.vm) for f in faults))
        if len(absent) < 2:
            return False
        pool = set().union(*(f.get("pool", SMALLEST_POOL) for f in faults))
        before = [status["pool"] for _, ended, status in self.history.samples if ended < request.start and status["healthy"]]
        share = len(pool - absent) / len(pool)
        return len(pool - absent) < 2 or any(p["used_bytes"] > FULL * share * p["capacity_bytes"] for p in before[-1:])

    def unexplained_wait(self, request):
        """How long it waited while its own host was well, and at most one pool node was out of reach.

        All but a disk's reads may also wait for a third record.
        """
        faults = self._during(request)
        absent = set().union(*(self._out_of_reach(f, request.vm) for f in faults))
        causes = [f for f in faults if (f in self.of_host(request.vm) and f["do"] != "cut")
                  or (len(absent) > 1 and self._out_of_reach(f, request.vm))]
        spans = [(f["start"], f["end"] + RECOVERY_S) for f in causes]
        spans += [] if request.op == "read" else self._without_third_record(request)
        waited, reached = 0, request.start
        for start, end in sorted(spans):
            waited += max(0, start - reached)
            reached = max(reached, end)
        return waited + max(0, request.end - reached)
