"""Checks histories against the promises, and exits non-zero if one is broken.

    python3 -m tests.audit.check --faults faults.json history.jsonl...

faults.json is a list; excuses.py describes its entries. One VM's histories must share a clock.
"""

import argparse
import json
import math
import sys
from collections import Counter, defaultdict
from errno import EIO, ENOSPC

from tests.audit.budget import check_budgets
from tests.audit.errors import Errors
from tests.audit.excuses import HARMS, LONGEST_WAIT_S, Excuses
from tests.audit.history import assemble, read_events
from tests.audit.lives import check_lives
from tests.audit.order import unexplained
from tests.audit.stamps import GARBAGE, PAGE, PER_PAGE

MOVE_S = 1  # Ample time for the promotion that a read may start.


def check_contents(by_page):
    for (vm, page), requests in by_page.items():
        if found := unexplained(page, requests):
            step, possible = found
            written = {request.id for request in requests} | {0}
            alien = any(write == GARBAGE or write not in written for write in step.sectors.values())
            yield "wrong" if alien else "stale", f"{vm} page {page}: {step.request}; it could hold {sorted(possible)[:3]}"


def check_waits(history, excuses):
    for request in history.requests:
        slow = request.error is not None and request.end - request.start > LONGEST_WAIT_S
        if request.ignored or (slow and excuses.unexplained_wait(request) > LONGEST_WAIT_S):
            yield "no progress", str(request)


def check_spared(history, faults):
    """Of a VM that is only read, the pages that were in the pool outlive the host's disk. Pages written afterwards do not count."""
    for fault in faults:
        for vm, pages in fault.get("spares", {}).items():
            good, rewritten = set(), set()
            for request in (request for request in history.requests if request.vm == vm and request.start > fault["start"]):
                if request.op != "read" and not request.error:
                    rewritten.update(request.pages)
                elif request.error == 0 and request.start > fault["end"] and request.first // PER_PAGE not in rewritten:
                    good.add(request.first // PER_PAGE)
            if len(good) < pages:
                yield "lost", f"{vm} had {pages} pages in the pool, and {len(good)} after {fault}"


def check_pool_pages_return(history, excuses):
    """Of any VM, however busy, harm to the host's disk takes no page that lay untouched in the pool.

    The status only counts such pages. So the untouched pages that are errors afterwards must not outnumber the VM's other pages.
    """
    by_vm = defaultdict(list)
    for request in history.requests:
        by_vm[request.vm].append(request)
    for vm, requests in by_vm.items():
        harms = [(loss.start, loss.end) for loss in excuses.losses(vm)]
        for fault in (fault for fault in excuses.of_host(vm) if fault["do"] in HARMS):
            before = [(began, seen) for began, ended, seen in history.sights(vm) if ended < fault["start"]]
            if not before:
                continue
            since, seen = before[-1]
            if sum(start <= fault["end"] and since < end for start, end in harms) > 1:
                continue
            until = min((start for start, _ in harms if start > fault["start"]), default=math.inf)
            touched = {page for r in requests if r.end > since - MOVE_S and r.start < fault["end"] for page in r.pages}
            lost = {r.pages[0] for r in requests if r.error == EIO and len(r.pages) == 1 and fault["start"] < r.end < until}
            others = (seen["size_bytes"] - seen["pool_bytes"]) // PAGE
            if len(lost - touched) > others:
                yield "lost", f"{vm} had {others} pages outside the pool, and lost {len(lost - touched)} untouched ones to {fault}"


def check_status(history, faults):
    for began, ended, status in history.samples:
        pool = status["pool"]
        if max(pool["granted_bytes"], pool["used_bytes"]) > pool["capacity_bytes"]:
            yield "over capacity", f"at {began}: {pool}"
        for vm in status["vms"]:
            if vm["used_bytes"] > vm["quota_bytes"]:
                yield "over quota", f"at {began}: {vm}"
            if vm["used_bytes"] != vm["local_bytes"] + vm["pool_bytes"]:
                yield "bad sums", f"at {began}: {vm}"
        for fault in faults:
            down = fault["do"] in ("kill", "power", "reboot", "pause", "wipe", "rollback")
            if down and status["healthy"] and fault["start"] + 1 < began and ended < fault["end"] - 1:
                yield "false health", f"at {began}, during {fault}"


def check(history, faults):
    """Returns the complaints, each (kind, details)."""
    by_page, excuses = defaultdict(list), Excuses(faults, history)
    for request in history.requests:
        if request.end == math.inf:
            request.end = excuses.next_boot(request)
        for page in request.pages:
            by_page[request.vm, page].append(request)
    complaints = [*check_contents(by_page), *Errors(by_page, excuses).check(), *check_waits(history, excuses), *check_lives(history, excuses),
                  *check_spared(history, faults), *check_pool_pages_return(history, excuses), *check_status(history, faults),
                  *check_budgets(history, excuses)]
    disks = history.requests or not history.lives
    if disks and not any(request.op == "read" and request.error == 0 for request in history.requests):
        complaints.append(("no progress", "nothing was ever read"))
    return complaints


def report(history, faults, complaints):
    outcomes = Counter({None: "unanswered", 0: "good", EIO: "EIO", ENOSPC: "ENOSPC"}.get(request.error, "odd")
                       for request in history.requests)
    lives = history.lives.values()
    pages = sum(len(access.pages) for life in lives for access in life.accesses.values())
    lines = [f"{len(history.requests)} requests {dict(outcomes)}, {pages} pages touched in {len(lives)} lives "
             f"({sum(bool(life.stop) for life in lives)} stopped), {len(history.samples)} samples, {len(faults)} faults"]
    for kind, count in Counter(kind for kind, _ in complaints).items():
        lines += [f"BROKEN {kind} ({count})"] + [f"    {text}" for other, text in complaints if other == kind][:5]
    return "\n".join(lines)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("histories", nargs="+")
    parser.add_argument("--faults", type=argparse.FileType(), required=True)
    options = parser.parse_args()
    history, faults = assemble(read_events(options.histories)), json.load(options.faults)
    complaints = check(history, faults)
    print(report(history, faults, complaints))
    sys.exit(bool(complaints))
