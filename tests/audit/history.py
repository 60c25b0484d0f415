"""Reads recorded histories back. Nothing here judges them."""

import json
import math
from dataclasses import dataclass, field

from tests.audit.stamps import PER_PAGE


@dataclass
class Request:
    id: int
    vm: str
    op: str
    first: int
    count: int
    start: float
    end: float = math.inf  # When it was answered, or the server hung up.
    error: int = None  # None: there was no answer.
    saw: list = None
    ignored: bool = False  # The client gave up waiting.

    @property
    def pages(self):
        return range(self.first // PER_PAGE, (self.first + self.count - 1) // PER_PAGE + 1)

    def sectors_of(self, page):
        return range(max(self.first, page * PER_PAGE), min(self.first + self.count, (page + 1) * PER_PAGE))

    def covers(self, page: int) -> bool:
        return len(self.sectors_of(page)) == PER_PAGE


@dataclass(slots=True)
class Access:
    """What one thread of a memory guest did to its lane of some pages. A free takes the pages whole."""
    id: int
    op: str
    lane: int
    pages: list = field(repr=False)
    start: float
    end: float = math.inf
    value: int = None  # What a store left in the bodies, or a hammer in the words.
    words: list = field(default=None, repr=False)  # What it found in each page.
    bodies: list = field(default=None, repr=False)
    slips: list = field(default=(), repr=False)  # (page, word) where a hammer did not find its own last store.


@dataclass
class Life:
    name: str
    vm: str
    limit: int
    born: float
    attached: float = math.inf  # For the first time.
    last_sign: float = 0
    stop: tuple = None  # When the daemon stopped it, and why.
    swept: bool = None  # Whether it could read every page at the end. None: it was stopped or killed.
    accesses: dict = field(default_factory=dict)  # By id, each lane's in order.
    frames: list = field(default_factory=list)  # (began, ended, least, most)

    def __str__(self):
        return f"guest {self.name} of {self.vm}"

    def add(self, kind, at, event):
        self.last_sign = max(at, self.last_sign)
        if kind == "access":
            self.accesses[event["id"]] = Access(event["id"], event["op"], event["lane"], event["pages"], at, value=event.get("value"))
        elif kind == "done":
            access = self.accesses[event["id"]]
            access.end, access.words, access.bodies, access.slips = at, event.get("words"), event.get("bodies"), event.get("slips", ())
        elif kind == "frames":
            self.frames.append((event["began"], at, event["least"], event["most"]))
        elif kind == "attached":
            self.attached = min(at, self.attached)
        elif kind == "stopped":
            self.stop = at, event["message"]
        elif kind == "ended":
            self.swept = event["swept"]


@dataclass
class Limit:
    """A resident limit that `vm set` granted."""
    vm: str
    pages: int
    start: float
    end: float


@dataclass
class History:
    requests: list = field(default_factory=list)
    samples: list = field(default_factory=list)  # (began, ended, status)
    vms: dict = field(default_factory=dict)  # What the status last said of the first VM of each name.
    lives: dict = field(default_factory=dict)
    limits: list = field(default_factory=list)
    holdings: list = field(default_factory=list)  # (when, host, pages held, budget), as budget.py measures them.
    deaths: list = field(default_factory=list)  # (when, VM, exit status) of guests that ended unasked and untold.

    def sights(self, vm: str) -> list[tuple[float, float, dict]]:
        """The samples in which the VM's host answered, each with only that VM's figures."""
        return [(began, ended, seen) for began, ended, status in self.samples for seen in status["vms"] if seen["name"] == vm and seen.get("answers", True)]


def read_events(paths):
    for path in paths:
        with open(path) as lines:
            # A line without its end was cut off with its recorder.
            yield from (json.loads(line) for line in lines if line.endswith("}\n"))


def assemble(events):
    history, requests = History(), {}
    for event in events:
        kind, at = event["event"], event["at"]
        if kind == "born":
            history.lives[event["life"]] = Life(event["life"], event["vm"], event["limit"], at)
        elif "life" in event:
            history.lives[event["life"]].add(kind, at, event)
        elif kind == "died":
            history.deaths.append((at, event["vm"], event["status"]))
        elif kind == "holding":
            history.holdings.append((at, event["host"], event["pages"], event["budget"]))
        elif kind == "limit":
            history.limits.append(Limit(event["vm"], event["pages"], event["began"], at))
        elif kind == "request":
            requests[event["id"]] = Request(*(event[key] for key in ("id", "vm", "op", "first", "count", "at")))
        elif kind == "answer":
            request = requests[event["id"]]
            request.end, request.error, request.saw = at, event["error"], event["saw"]
        elif kind == "hangup":
            requests[event["id"]].end = at
        elif kind == "silence":
            requests[event["id"]].ignored = True
        elif kind == "reborn":  # The VM was removed and added again, which frees all its pages.
            count = max(r.first + r.count for r in requests.values() if r.vm == event["vm"])
            requests[at] = Request(0, event["vm"], "trim", 0, count, at, at, 0)
        elif event["status"]:
            history.samples.append((event["began"], at, event["status"]))
            for vm in event["status"].get("vms", []):
                if history.vms.get(vm["name"], vm).get("id") == vm.get("id"):
                    history.vms[vm["name"]] = vm
    history.requests = sorted(requests.values(), key=lambda request: request.start)
    history.samples.sort(key=lambda sample: sample[0])
    return history
