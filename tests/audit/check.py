"""Checks histories against the promises, and exits non-zero if one is broken.

    python3 -m tests.audit.check --faults faults.json history.jsonl...

faults.json is a list; excuses.py describes its entries. One VM's histories must share a clock.
"""

import argparse
import json
import math
import sys
from bisect import bisect_left
from collections import Counter, defaultdict
from errno import EIO, ENOSPC

from tests.audit.budget import check_budgets
from tests.audit.excuses import LONGEST_WAIT_S, Excuses
from tests.audit.history import assemble, read_events
from tests.audit.lives import check_lives
from tests.audit.order import unexplained
from tests.audit.stamps import GARBAGE, PAGE, PER_PAGE

HOLD_S = 10
MOVE_S = 1  # Ample time for the promotion that a read may start.


def check_contents(by_page):
    for (vm, page), requests in by_page.items():
        if found := unexplained(page, requests):
            step, possible = found
            written = {request.id for request in requests} | {0}
            alien = any(write == GARBAGE or write not in written for write in step.sectors.values())
            yield "wrong" if alien else "stale", f"{vm} page {page}: {step.request}; it could hold {sorted(possible)[:3]}"


def latest_first(neighbours, before):
    return (neighbours[n] for n in reversed(range(bisect_left(neighbours, before, key=lambda other: other.start))))


def last_saved(request, neighbours, counts):
    """When the latest change that counts, of those acknowledged before the request, was sent; or 0."""
    return next((other.start for other in latest_first(neighbours, request.start)
                 if other.op != "read" and other.error == 0 and other.end < request.start and counts(other)), 0)


def may_be_lost(request, page, neighbours, excuses):
    """True if a fault could take the page, and it was not surely replaced between that and the request."""
    replaced = last_saved(request, neighbours, lambda other: len(other.sectors_of(page)) == PER_PAGE)
    return any(start < request.end and replaced < end for start, end in excuses.losses(request.vm))


def surely_occupied(request, neighbours):
    """True if the page counted towards the quota all through the request."""
    written = last_saved(request, neighbours, lambda other: other.op == "write")
    return written and not any(other.op in ("trim", "zero") and other.end > written
                               for other in latest_first(neighbours, request.end))


def check_error(request, by_page, excuses):
    pages = [(page, by_page[request.vm, page]) for page in request.pages]
    if request.error == EIO:
        needed = [(p, near) for p, near in pages if request.op == "read" or len(request.sectors_of(p)) < PER_PAGE]
        if not excuses.unreadable(request) and not any(may_be_lost(request, page, near, excuses) for page, near in needed):
            yield "lost", str(request)
    elif request.error == ENOSPC and request.op != "read":
        vm = excuses.history.vms.get(request.vm)
        at_quota = vm and vm["quota_bytes"] < vm["size_bytes"] and request.op == "write" and not all(
            surely_occupied(request, near) and not may_be_lost(request, page, near, excuses) for page, near in pages)
        if not at_quota and not (request.end - request.start > HOLD_S - 0.1 and excuses.lacks_room(request)):
            yield "refused", f"after {request.end - request.start:.2f} s: {request}"
    else:
        yield "odd error", str(request)


def check_answers(history, by_page, excuses):
    for request in history.requests:
        if request.error:
            yield from check_error(request, by_page, excuses)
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
    """Of any VM, however busy, the loss of the host's disk takes no page that lay untouched in the pool.

    The status only counts such pages. So the untouched pages that are errors afterwards must not outnumber the VM's other pages.
    """
    by_vm = defaultdict(list)
    for request in history.requests:
        by_vm[request.vm].append(request)
    for vm, requests in by_vm.items():
        harms = sorted(excuses.losses(vm))
        for fault in (fault for fault in excuses.of_host(vm) if fault["do"] in ("wipe", "rollback")):
            before = [(began, seen) for began, ended, status in history.samples if ended < fault["start"]
                      for seen in status["vms"] if seen["name"] == vm and seen.get("answers", True)]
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
    complaints = [*check_contents(by_page), *check_answers(history, by_page, excuses), *check_lives(history, excuses),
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
