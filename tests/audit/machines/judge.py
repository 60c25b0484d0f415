"""Checks one host's histories from a run on separate machines, and exits non-zero if a promise was broken.

    python3 -m tests.audit.machines.judge FOLDER MACHINE_LOG...

FOLDER is the one that machine.py had on that host. The logs are every machine's `machine.log`. The machines' clocks must agree.
"""

import sys
from collections import Counter
from errno import ENOSPC
from pathlib import Path

from tests.audit.check import check, report
from tests.audit.excuses import HOLD_S, RECOVERY_S, kind_of
from tests.audit.history import assemble, read_events

MARGIN_S = 0.5
LEASE_WAIT_S = 33  # A host that has rebooted waits so long before it serves.


def faults_of(logs):
    nodes = {events[0]["name"]: events[0]["nodes"] for events in logs}
    faults = [event for events in logs for event in events if event["event"] == "fault"]
    faults += [{**event, "do": "pause", "target": node} for events in logs for event in events if event["event"] == "standstill" for node in events[0]["nodes"]]
    absences = [fault for fault in faults if fault["do"] in ("power", "pause")]
    for events in logs:
        for gap in (event for event in events if event["event"] == "silence"):
            here, there = events[0]["nodes"], nodes[gap["peer"]]
            if not any(fault["target"] in here + there and fault["start"] - MARGIN_S < gap["start"] and gap["end"] < fault["end"] + MARGIN_S
                       for fault in absences):
                for these, those in (here, there), (there, here):
                    faults += [{**gap, "do": "cut", "target": node, "others": " ".join(those)} for node in these]
    pool = [node for names in nodes.values() for node in names if node.startswith("pool/")]
    return [{**fault, "pool": pool} for fault in faults]


def check_machines(logs):
    for events in logs:
        yield from (("crash", str(event)) for event in events if event["event"] == "exit")
        if not any(event["event"] == "ended" and event["running"] for event in events):
            yield "crash", f"{events[0]['name']} did not end with its daemons running"


def check_refusals(history, faults):
    """Stricter than check.py, to which short outages in a row are one long one: some outage must have lasted for the timeout."""
    long = [fault for fault in faults if fault["end"] - fault["start"] > HOLD_S - 1]
    for request in history.requests:
        if request.error == ENOSPC and not any(fault["start"] < request.end < fault["end"] + RECOVERY_S for fault in long):
            yield "refused", str(request)


def judge(folder, paths):
    logs = [list(read_events([path])) for path in paths]
    faults, history = faults_of(logs), assemble(read_events(sorted(folder.glob("*.jsonl"))))
    here = next(read_events([folder / "machine.log"]))["nodes"]
    for fault in faults:
        if fault["target"] not in here:
            fault.pop("spares", None)  # The other host's histories show whether its pages came back.
    waits = [{**fault, "do": "await", "end": fault["end"] + LEASE_WAIT_S} for fault in faults if fault["do"] == "power" and kind_of(fault) == "host"]
    complaints = [*check(history, faults + waits), *check_refusals(history, faults), *check_machines(logs)]
    print("faults:", dict(Counter(f"{fault['do']} {fault['target'][:4]}" for fault in faults if fault["do"] != "cut")))
    print("unsynced writes lost:", dict(Counter(event["lost"] for events in logs for event in events if event["event"] == "control")))
    print(report(history, faults, complaints))
    return bool(complaints)


if __name__ == "__main__":
    sys.exit(judge(Path(sys.argv[1]), sys.argv[2:]))
