"""Judges the lives of memory guests. No fault excuses wrong contents, and only a lost disk a frame beyond the limit."""

import math
import re
from bisect import bisect_left
from collections import defaultdict
from types import SimpleNamespace

from tests.audit.excuses import LONGEST_WAIT_S, Excuses
from tests.audit.history import Life
from tests.audit.stamps import GARBAGE, ZEROS

WRONG_DISK_FRAMES = 80  # What a guest may hold beyond its limit until its host has given up a lost disk.


class Frees:
    """The frees of one page. Those of different threads may overlap."""

    def __init__(self, frees):
        self.starts, self.latest_end, self.earliest_end = [free.start for free in frees], [-math.inf], [math.inf]
        for free, from_the_last in zip(frees, reversed(frees)):
            self.latest_end.append(max(free.end, self.latest_end[-1]))
            self.earliest_end.append(min(from_the_last.end, self.earliest_end[-1]))
        self.earliest_end.reverse()

    def touch(self, start, end):
        return self.latest_end[bisect_left(self.starts, end)] > start

    def lie_within(self, start, end):
        return self.earliest_end[bisect_left(self.starts, start)] <= end


def first_surprise(steps, frees, torn):
    """A cell has one writer, whose steps are (access, what it saw, what it left). A free that races one may leave `torn`."""
    possible, stored, previous = {ZEROS}, 0, 0
    for access, saw, left in steps:
        if saw is not None:
            if frees.lie_within(stored, access.start):
                possible = {ZEROS}
            elif frees.touch(previous, access.end):
                possible |= {ZEROS, torn}
            if saw not in possible:
                return access, saw, possible
            possible = {saw}
        if left is not None:
            possible, stored = {left}, access.end
        previous = access.start
    return None


def cells_of(life):
    cells, frees = defaultdict(list), defaultdict(list)
    for access in life.accesses.values():
        for n, page in enumerate(access.pages):
            if access.op == "free":
                frees[page].append(access)
            if access.words:
                cells[page, access.lane, "word"].append((access, access.words[n], access.value))
            if access.bodies or access.op == "store":
                cells[page, access.lane, "body"].append((access, access.bodies and access.bodies[n], access.value))
    return cells, defaultdict(lambda: Frees([]), {page: Frees(sorted(all, key=lambda free: free.start)) for page, all in frees.items()})


def check_contents(life):
    cells, frees = cells_of(life)
    for (page, lane, part), steps in cells.items():
        if found := first_surprise(steps, frees[page], GARBAGE if part == "body" else ZEROS):
            access, saw, possible = found
            yield "wrong" if saw == GARBAGE else "stale", f"{life}, {part} {lane} of page {page}: {access} saw {saw}, not {possible}"
    for access in life.accesses.values():
        for page, saw in access.slips:
            if saw != ZEROS or not frees[page].touch(access.start, access.end):
                yield "stale", f"{life}, page {page}: a store of {access} was undone, leaving {saw}"


def has_just_lost_its_disk(life: Life, at: float, excuses: Excuses) -> bool:
    """These guests write, which soon makes their host give that disk up."""
    return any(excuses.unexplained_wait(SimpleNamespace(vm=life.vm, op="access", start=loss.end, end=max(loss.end, at))) <= LONGEST_WAIT_S
               for loss in excuses.losses(life.vm) if loss.is_whole_disk and life.attached < loss.end and loss.start < at)


def check_frames(life, limits, excuses):
    """A higher limit holds once it is asked for. A lower one holds once it is granted, and the guest has been within it."""
    ceiling, changes = life.limit, [change for change in limits if change.vm == life.vm and change.start > life.born]
    for began, ended, least, most in life.frames:
        ceiling = max([ceiling] + [change.pages for change in changes if change.start < ended and began < change.end])
        if most > ceiling + WRONG_DISK_FRAMES or most > ceiling and not has_just_lost_its_disk(life, ended, excuses):
            yield "over the limit", f"{life} held {most} pages at {ended}, and may hold {ceiling}"
        granted = [change.pages for change in changes if change.end < began]
        if granted and least <= granted[-1] and not any(began <= change.end and change.start < ended for change in changes):
            ceiling = granted[-1]


def check_stop(life, excuses):
    """Only a lost page that it needs stops a guest, and it is told which."""
    at, message = life.stop
    harmed = any(loss.start < at and life.attached < loss.end for loss in excuses.losses(life.vm))
    needed = {page for access in life.accesses.values() if access.start < at < access.end + 1 for page in access.pages}
    named = re.search(r"page (\d+) .*lost", message)
    if not (harmed and named and int(named[1]) in needed):
        yield "stopped", f"{life} at {at}: {message!r}"


def check_waits(life, excuses):
    for wait in SimpleNamespace(start=life.born, end=life.attached), *life.accesses.values():
        lasted = SimpleNamespace(vm=life.vm, op="access", start=wait.start, end=min(wait.end, life.last_sign))
        if lasted.end - lasted.start > LONGEST_WAIT_S and excuses.unexplained_wait(lasted) > LONGEST_WAIT_S:
            yield "no progress", f"{life}: {wait}"
    if life.swept is False:
        yield "no progress", f"{life} could not read its pages at the end"


def check_lives(history, excuses):
    for life in history.lives.values():
        yield from check_contents(life)
        yield from check_frames(life, history.limits, excuses)
        yield from check_waits(life, excuses)
        if life.stop:
            yield from check_stop(life, excuses)
    for at, vm, status in history.deaths:
        yield "stopped", f"a guest of {vm} died at {at} with status {status}"
    for vm in {life.vm for life in history.lives.values()}:
        if not any(access.bodies for life in history.lives.values() if life.vm == vm for access in life.accesses.values()):
            yield "no progress", f"no guest of {vm} ever read a page"
