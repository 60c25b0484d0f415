"""Reads recorded histories back. Nothing here judges them."""

import json
import math
from dataclasses import dataclass, field

from stamps import PER_PAGE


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


@dataclass
class History:
    requests: list = field(default_factory=list)
    samples: list = field(default_factory=list)  # (began, ended, status)
    vms: dict = field(default_factory=dict)  # What the status last said of each.


def read_events(paths):
    for path in paths:
        with open(path) as lines:
            # A line without its end was cut off with its recorder.
            yield from (json.loads(line) for line in lines if line.endswith("}\n"))


def assemble(events):
    history, requests = History(), {}
    for event in events:
        kind, at = event["event"], event["at"]
        if kind == "request":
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
            history.vms.update((vm["name"], vm) for vm in event["status"].get("vms", []))
    history.requests = sorted(requests.values(), key=lambda request: request.start)
    history.samples.sort(key=lambda sample: sample[0])
    return history
