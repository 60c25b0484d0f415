"""What a history says of the cluster at each moment, and so when a refusal or a wait has a reason."""

import itertools
import re
from collections import defaultdict
from functools import cache

from tests.campaign.history import MIB, NEVER, PAGE
from tests.harness.judging import REPLACEMENT_S, WITNESSES, fewest_witnesses

NOTICE_S = 4  # How long a host may need to notice that a node or a link is back.
STALL_S = 20  # A wait this long, with nothing to wait for, is a hang.
ETCD = ("etcd/0", "etcd/1", "etcd/2")
SCRUB_S = 95  # A pool node rests for a minute between passes, and a pass takes up to 16 s.
ABSENCES = ("down", "paused", "hung", "failing")


class Conditions:
    def __init__(self, history):
        self.history, self.plan = history, history.plan
        self.events, self.spans = defaultdict(list), defaultdict(list)
        for event in history.events:
            self.events[event["kind"]].append(event)
        for span in history.spans:
            self.spans[span.kind, span.node, span.other].append(span)
        self.hosts = {f"host/{number}": settings for number, settings in enumerate(self.plan["hosts"])}
        self.pool = sorted({span.node for span in history.spans if span.node.startswith("pool")})
        self.in_reach, self.has_etcd, self.witnesses = cache(self.in_reach), cache(self.has_etcd), cache(self.witnesses)
        self.eras = [boot["t"] for boot in self.events["boot"] if boot["node"] in ETCD and not self.has_quorum_without(boot["node"], boot["t"])]
        self.shown_restored = [(problem["node"], sample["began"]) for sample in self.events["status"]
                               for problem in sample["status"]["problems"] if problem["code"] == "ETCD_RESTORED"]

    def during(self, kinds, node, start, end, other=None):
        spans = (span for kind in kinds for span in self.spans.get((kind, node, other), ()))
        return [span for span in spans if span.start <= end and start <= span.end]

    def failed_for(self, host, start, end):
        """For how many of those seconds the host's disk failed every read."""
        return sum(min(end, span.end) - max(start, span.start) for span in self.during(["failing"], host, start, end))

    def away(self, node, t):
        return self.during(ABSENCES, node, t - NOTICE_S, t)

    def apart(self, a, b, t):
        return self.during(["cut"], a, t - NOTICE_S, t, b) + self.during(["cut"], b, t - NOTICE_S, t, a)

    def has_quorum_without(self, member: str, t: float) -> bool:
        """Whether the other two stayed up until this member was back. Otherwise its boot may be a cold start or a restore, which begins an era."""
        back = max((span.end for span in self.during(["down"], member, t, t)), default=t)
        return not any(self.during(["down"], other, t, back) for other in ETCD if other != member)

    def open_eras(self, host: str, t: float) -> list[float]:
        """Those for which the host may still owe its roll call: it has not had etcd and the whole pool for long enough since they began."""
        at, calm = int(t), 0
        while at >= 0 and calm <= NOTICE_S:
            calm = calm + 1 if not self.away(host, at) and self.reaches_etcd(host, at) and not self.stranded(host, at) else 0
            at -= 1
        return [began for began in self.eras if at < began <= t]

    def doubts_etcd(self, host: str, t: float) -> bool:
        """In a new era, etcd counts once the host has heard a majority of its witnesses or the whole pool. Until then `status` must say so."""
        if not any(shown == host and t - NOTICE_S <= at <= t for shown, at in self.shown_restored) or not self.stranded(host, t):
            return False
        if not (eras := self.open_eras(host, t)):
            return False
        counted, named = self.witnesses(host, t, named_by=eras[-1] - 1)
        return 2 * counted <= named

    def has_etcd(self, node, t):
        return self.reaches_etcd(node, t) and not self.doubts_etcd(node, t)

    def reaches_etcd(self, node: str, t: float) -> bool:
        up = [member for member in ETCD if not self.away(member, t) and not self.away(member, t - NOTICE_S)]
        return any(not self.apart(a, b, t) and not self.apart(node, a, t) for a, b in itertools.permutations(up, 2))

    def cannot_record(self, host, start, end):
        """Whether the host was surely cut off from etcd, and from half of its witnesses or more, for all of that time.

        It may not have heard of the pool nodes that joined later, so those count only in its favour.
        """
        def is_cut(node):
            spans = self.during(["surely cut"], host, start, end, node) + self.during(["surely cut"], node, start, end, host)
            return any(span.start < start and end < span.end for span in spans)

        if not all(is_cut(member) for member in ETCD):
            return False
        known = set(self.members(end)) & set(self.members(self.history.requests[0].sent))
        return 2 * sum(not is_cut(node) for node in self.unretired(end)) <= min(WITNESSES, len(known))

    def members(self, t):
        return [node for node in self.pool if self.during(["member"], node, t, t)]

    def unretired(self, t):
        gone = {event["node"] for event in self.events["retired"] if event["t"] < t}
        return [node for node in self.pool if node not in gone and self.during(["member"], node, 0, t)]

    def in_reach(self, host, t):
        """The pool nodes that the host can write to. They need not reach each other."""
        return [node for node in self.members(t) if not (self.away(node, t) or self.apart(host, node, t))]

    def stranded(self, host: str, t: float) -> set[str]:
        return {node for node in self.unretired(t) if self.away(node, t) or self.apart(host, node, t)}

    def cuts_in_the_pool(self, t):
        return [f"{a}|{b}" for a, b in itertools.combinations(self.members(t), 2) if self.apart(a, b, t)]

    def witnesses(self, host: str, t: float, named_by: float = NEVER, without: frozenset[str] = frozenset()) -> tuple[int, int]:
        """Of a host without etcd: how many at least can record its changes, and how many it has.

        A node counts only if the host has reached it and etcd at one time since it joined, and since its last boot.
        """
        def can_name(at: int) -> bool:
            return self.has_etcd(host, at) and not self.away(host, at)

        def is_named(node: str) -> bool:
            booted = max((event["t"] for event in self.events["boot"] if event["node"] == node and event["t"] <= t), default=-1)
            return any(node in self.in_reach(host, at) and can_name(at) for at in range(int(min(t, named_by)), int(booted), -1))

        chance: list[int] = []  # The last seconds in which it could replace a witness.
        for at in range(int(min(t, named_by)), -REPLACEMENT_S - 1, -1):
            if len(chance := [*chance, at] if can_name(at) else []) == REPLACEMENT_S:
                break
        pool = set(self.unretired(t))
        lost = pool - set(filter(is_named, self.in_reach(host, t))) | without & pool
        long_gone = {node for node in pool if any(span.start <= chance[-1] for span in self.during(["down", "paused"], node, chance[0], chance[0]))}
        steady = pool.intersection(*(self.in_reach(host, at) for at in chance))
        return fewest_witnesses(len(pool), lost, long_gone, len(steady)), min(WITNESSES, len(pool))

    def refilling(self, t: float) -> set[str]:
        """The pool nodes whose disks were harmed since the last healthy status."""
        return {event["node"] for event in self.events["pool harm"] if event["t"] <= t <= event.get("repaired", NEVER)}

    def damaged(self, t: float) -> set[str]:
        """The pool nodes that may have bad blocks. A scrub in an undisturbed pool mends them, unless the other copy may be bad too."""
        def is_mended(since: float) -> bool:
            calm = 0
            for at in range(int(since) + 1, int(t)):
                calm = 0 if self.cuts_in_the_pool(at) or any(self.away(node, at) for node in self.unretired(at)) else calm + 1
                if calm >= SCRUB_S:
                    return not any(loss["node"] is None and loss["t"] <= at for loss in self.events["loss"])
            return False

        return {event["node"] for event in self.events["pool damage"] if event["t"] <= t and not is_mended(event["t"])}

    def stored(self, host, t, uncompressed):
        """No less than the bytes that the host must store, with 128 bytes of index for each page."""
        def page_bytes(vm):
            return PAGE if uncompressed else (vm.dense * PAGE + (100 - vm.dense) * 2500) / 100

        vms = [vm for vm in self.history.vms.values() if vm.host == host and vm.adding <= t <= vm.removed]
        return sum(vm.quota * (page_bytes(vm) + 128) for vm in vms)

    def reason_to_refuse(self, host, t, swap_disk=True, needs_catalog=True, without=frozenset()):
        """Why the third promise may not cover a write of this host, or None. The pool nodes `without` count as dead."""
        nodes = [node for node in self.in_reach(host, t) if node not in without]
        if len(nodes) < 2:
            return "fewer than two pool nodes in reach"
        if not self.has_etcd(host, t):
            counted, named = self.witnesses(host, t, without=without)
            if swap_disk and 2 * counted <= named:
                return "neither etcd nor a majority of the witnesses to record it"
            if needs_catalog and counted < 3:
                return "neither etcd nor a third witness for a catalog"
        overbooks = self.hosts[host]["overbook"] > 1
        shrunk = any(event["t"] <= t for event in self.events["shrunk"])
        if not overbooks and nodes == self.members(t) and not shrunk and not self.refilling(t):
            return None
        need = 0
        for other, settings in self.hosts.items():
            reserved = overbooks and settings["overbook"] == 1  # The exception 'Reserved room, to a host that overbooks'.
            local_mib = min(0.85 * max(0, settings["mib"] - 4), 0.75 * settings["mib"] if reserved else NEVER)
            need += 2 * max(0, self.stored(other, t, reserved) - local_mib * MIB)
        if need > 0.85 * (self.plan["pool_mib"] - 4) * MIB * len(nodes):
            return "the pool in reach over 85% full"
        return None

    def must_wait(self, host, t, swap_disk, needs_catalog):
        """A pool node with a slow link excuses as much as a dead one."""
        slow = frozenset(node for node in [host, *self.pool] if self.during(["slow"], node, t - NOTICE_S, t))
        if self.away(host, t) or host in slow:
            return True
        stranded = self.stranded(host, t) | slow
        if len(stranded) >= 2 or stranded and (self.refilling(t) | self.damaged(t)) - stranded:
            return True
        return self.reason_to_refuse(host, t, swap_disk, needs_catalog, without=slow)

    def needless_wait(self, host, start, end, swap_disk, excused=(), needs_catalog_until=NEVER):
        """The beginning of STALL_S seconds in which the host had nothing to wait for, or None. `excused` has whole seconds."""
        calm = 0
        for t in range(int(start) + 1, int(min(end, self.history.end))):
            calm = 0 if t in excused or self.must_wait(host, t, swap_disk, t <= needs_catalog_until) else calm + 1
            if calm >= STALL_S:
                return t - calm
        return None

    def longest_calm(self, host: str, start: float, end: float) -> int:
        """The most seconds in a row, after its last order, in which nothing was wrong but that hosts were down."""
        orders = [command["t"] for command in self.events["command"]
                  if re.match(rf"host (trust|discard)-\w+ {host.removeprefix('host/')} ", command["words"]) and command["t"] < end]
        troubles = [span for span in self.history.spans if span.kind != "member" and not (span.kind == "down" and span.node in self.hosts)]
        seconds = range(int(max([start, *orders])) + 1, int(end))
        runs = itertools.groupby(seconds, lambda t: any(span.start <= t and t - NOTICE_S <= span.end for span in troubles))
        return max((len(list(run)) for is_troubled, run in runs if not is_troubled), default=0)
