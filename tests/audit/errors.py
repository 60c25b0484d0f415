"""Judges the requests of swap disks that were answered with an error."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterator
from errno import EIO, ENOSPC
from functools import cache

from tests.audit.excuses import HOLD_S, Excuses, Loss
from tests.audit.history import Request
from tests.audit.stamps import PAGE, ZEROS
from tests.harness.judging import fewest_pages

Complaints = Iterator[tuple[str, str]]


def latest_first(neighbours: list[Request], before: float) -> Iterator[Request]:
    return (neighbours[n] for n in reversed(range(bisect_left(neighbours, before, key=lambda other: other.start))))


def last_success(request: Request, neighbours: list[Request], counts: Callable[[Request], bool]) -> float:
    """When the latest request that counts, of those that succeeded before this one, was sent; or 0."""
    return next((other.start for other in latest_first(neighbours, request.start)
                 if other.error == 0 and other.end < request.start and counts(other)), 0)


def times_in_use(page: int, requests: list[Request]) -> Iterator[tuple[float, float]]:
    """When the page may have counted towards the quota: from a write until a later trim, or a later read of zeros."""
    since, settled = None, 0.0
    for request in requests:
        if request.op in ("write", "zero"):
            if not request.error or len(request.pages) > 1:
                since, settled = request.start if since is None else since, max(settled, request.end)
            elif since is None and request.end - request.start > HOLD_S - 1:  # It was charged while it waited.
                yield request.start, request.end
        elif since is not None and request.error == 0 and request.start > settled and request.covers(page):
            if request.op == "trim" or request.saw == [[ZEROS, request.count]]:
                yield since, request.end
                since = None
    if since is not None:
        yield since, math.inf


class Errors:
    def __init__(self, by_page: dict[tuple[str, int], list[Request]], excuses: Excuses) -> None:
        self.by_page, self.excuses, self.history = by_page, excuses, excuses.history
        self.losses, self.use = cache(excuses.losses), cache(self._use)
        self.failures: list[tuple[Request, list[Loss]]] = []  # Each EIO that losses explain, with those.

    def check(self) -> Complaints:
        for request in (request for request in self.history.requests if request.error):
            if request.error == EIO:
                yield from self._check_failure(request)
            elif request.error != ENOSPC or request.op == "read":
                yield "odd error", str(request)
            elif not self._may_exceed_quota(request) and not (request.end - request.start > HOLD_S - 0.1 and self.excuses.lacks_room(request)):
                yield "refused", f"after {request.end - request.start:.2f} s: {request}"
        yield from self._check_cost_of_damage()
        yield from self._check_local_pages_outlive_the_pool()

    # Lost pages.

    def _causes(self, request: Request, page: int) -> list[Loss]:
        """The losses that could take the page, unless it was replaced since, or was seen to have outlived its host's disk."""
        neighbours = self.by_page[request.vm, page]
        replaced = last_success(request, neighbours, lambda other: other.op != "read" and other.covers(page))
        read = last_success(request, neighbours, lambda other: other.op == "read")
        return [loss for loss in self.losses(request.vm)
                if loss.start < request.end and max(replaced, read if loss.is_whole_disk else 0) < loss.end]

    def _check_failure(self, request: Request) -> Complaints:
        needed = [page for page in request.pages if request.op == "read" or not request.covers(page)]
        if needed and self.excuses.unreadable(request):
            return
        if causes := [loss for page in needed for loss in self._causes(request, page)]:
            self.failures.append((request, causes))
        else:
            yield "lost", str(request)

    def _check_cost_of_damage(self) -> Complaints:
        """At no time has a host lost more pages to damage than the bytes that were damaged by then can hold."""
        by_host = defaultdict(list)
        for request, causes in self.failures:
            if all(loss.pages < math.inf for loss in causes):
                by_host[self.excuses.host_of(request.vm)].append(request)
        for host, requests in by_host.items():
            damage = [loss for loss in self.losses(requests[0].vm) if loss.pages < math.inf]
            for until in sorted({math.inf, *(loss.start for loss in damage)}):
                cost = sum(fewest_pages({r.pages for r in requests if r.vm == vm and r.end < until}) for vm in {r.vm for r in requests})
                if cost > (limit := sum(loss.pages for loss in damage if loss.start < until)):
                    yield "lost", f"before {until}, damage that can hold {limit} records cost {host} {cost} pages"

    def _check_local_pages_outlive_the_pool(self) -> Complaints:
        """The status only counts local pages. So the pages that the pool had lost by then must not outnumber the VM's other ones."""
        by_vm = defaultdict(list)
        for request, causes in self.failures:
            if all(loss.tier == "pool" for loss in causes):
                by_vm[request.vm, max(loss.end for loss in causes)].append(request)
        for (vm, lost_by), requests in by_vm.items():
            for _, ended, seen in [sight for sight in self.history.sights(vm) if sight[0] > lost_by][:1]:
                cost, others = fewest_pages({r.pages for r in requests if r.start > ended}), (seen["size_bytes"] - seen["local_bytes"]) // PAGE
                if cost > others:
                    yield "lost", f"at {ended} {vm} had {others} pages that were not local, and {cost} were lost with the pool's disks"

    # Quotas.

    def _use(self, vm: str) -> tuple[list[float], list[float], float]:
        """When its pages may have begun to count, when they had surely ceased to, and its least quota in pages."""
        times = [span for (name, page), requests in self.by_page.items() if name == vm for span in times_in_use(page, requests)]
        quotas = [seen["quota_bytes"] // PAGE for _, _, seen in self.history.sights(vm)]
        return sorted(start for start, _ in times), sorted(end for _, end in times), min(quotas, default=math.inf)

    def _is_surely_charged(self, request: Request, page: int) -> bool:
        neighbours = self.by_page[request.vm, page]
        written = last_success(request, neighbours, lambda other: other.op == "write")
        return bool(written) and not self._causes(request, page) and not any(
            other.op in ("trim", "zero") and other.end > written for other in latest_first(neighbours, request.end))

    def _may_exceed_quota(self, request: Request) -> bool:
        vm = self.history.vms.get(request.vm)
        if not vm or vm["quota_bytes"] >= vm["size_bytes"] or request.op != "write":
            return False
        starts, ends, quota = self.use(request.vm)
        new = sum(not self._is_surely_charged(request, page) for page in request.pages)
        return new > 0 and bisect_left(starts, request.end) - bisect_left(ends, request.start) + new > quota
