"""What the faults excuse. A fault is {"do", "target", "start", "end"}, in seconds of the wall clock.

`do` is kill, power, reboot, pause, cut, wipe, rollback, corrupt, twin or overbook. `end` is when the node was started
again, the network healed, or (for a corrupt pool node) its scrub had passed.
A fault of a host may add "spares": {VM: pages}, the pages known to be in the pool.
"""

import itertools
import math

HARMS = ("wipe", "rollback", "corrupt")
RECOVERY_S, LONGEST_WAIT_S = 5, 20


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

    def lacks_room(self, request):
        """May the pool have been full, or out of reach, while this request was held?"""
        faults = self._during(request)
        pool_nodes = {f["target"] for f in faults if kind_of(f) == "pool"}
        return len(pool_nodes) > 1 or any(f["do"] == "overbook" or (f["do"] == "cut" and kind_of(f) != "etcd") for f in faults)

    def unexplained_wait(self, request):
        """How long it waited while nothing was amiss, or only etcd."""
        waited, reached = 0, request.start
        for fault in sorted((f for f in self._during(request) if kind_of(f) != "etcd"), key=lambda f: f["start"]):
            waited += max(0, fault["start"] - reached)
            reached = max(reached, fault["end"] + RECOVERY_S)
        return waited + max(0, request.end - reached)
