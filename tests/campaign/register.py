"""Checks that one page, or one sector, behaved as an atomic register."""

import bisect
from dataclasses import dataclass

from tests.campaign.history import NEVER, WRITE, ZERO, Request


@dataclass(slots=True)
class Value:
    """A value was in place `by` the first answer that shows it, and `still` there when the last request that shows it was sent."""

    number: int
    is_data: bool
    by: float
    still: float
    witness: Request  # The request that gives `still`.


def last_chance(write):
    return NEVER if write.abandoned else write.done


def changed_nothing(write):
    """A longer write that is refused may have saved some of its pages."""
    return write.error and len(write.pages()) == 1


def broken_promise(writes, reads):
    """`writes` has each write and free by its number, and `reads` pairs each read with what it saw. Returns (promise, text) or None."""
    values = {w.number: Value(w.number, w.kind == WRITE, w.done, w.sent, w) for w in writes.values() if w.error == 0}
    for read, seen in reads:
        write = writes.get(seen)
        if seen == ZERO:
            values[read.number] = Value(read.number, False, read.done, read.sent, read)
        elif not write or write.kind != WRITE or write.sent > read.done:
            return "P7", f"{read} returned torn, corrupt or foreign bytes: {read.seen[:8]}"
        elif changed_nothing(write):
            return "P10", f"{read} returned {write}"
        else:
            value = values.setdefault(seen, Value(seen, True, last_chance(write), write.sent, write))
            value.by = min(value.by, read.done)
            if read.sent > value.still:
                value.still, value.witness = read.sent, read
    in_order = sorted(values.values(), key=lambda value: value.by)
    return overtaken_value(in_order, writes) or unexplained_zeros(in_order, writes, reads)


def overtaken_value(in_order, writes):
    """No two values may each precede the other."""
    times = [value.by for value in in_order]
    latest = [[]]  # For each time, the two values with the latest `still` among those that were in place by then.
    for value in in_order:
        latest.append(sorted(latest[-1] + [value], key=lambda v: -v.still)[:2])
    for value in (value for value in in_order if value.is_data):
        for other in latest[bisect.bisect_left(times, value.still)]:
            if other is not value and other.still > value.by:
                text = f"{value.witness} showed {writes[value.number]}, but {other.witness} came between (value #{other.number})"
                return "P6" if other.is_data else "P8", text
    return None


def unexplained_zeros(in_order, writes, reads):
    frees = [write for write in writes.values() if write.kind != WRITE and not changed_nothing(write)]
    for read in (read for read, seen in reads if seen == ZERO):
        if earlier := [value for value in in_order if value.is_data and value.by < read.sent]:
            last = max(earlier, key=lambda value: value.still)
            if not any(free.sent < read.done and last_chance(free) >= last.still for free in frees):
                return "P9", f"{read} returned zeros after {last.witness}"
    return None
