"""Is there one order of a page's requests, true to real time, that explains every answer?

A page is the authors of its eight sectors. The search keeps every (page, steps taken early) that is still possible.
"""

import math
from dataclasses import dataclass

from tests.audit.stamps import PER_PAGE, ZEROS


@dataclass(eq=False)
class Step:
    request: object
    sectors: dict  # The author that it leaves in, or saw in, each sector of the page.
    changes: bool
    end: float
    optional: bool = False


def steps_of(page, requests):
    steps, first_seen = [], {}
    for request in requests:
        if request.op == "read" and request.error == 0:
            saw = [write for write, count in request.saw for _ in range(count)]
            sectors = {sector % PER_PAGE: saw[sector - request.first] for sector in request.sectors_of(page)}
            steps.append(Step(request, sectors, False, request.end))
            for write in sectors.values():
                first_seen[write] = min(request.end, first_seen.get(write, math.inf))
    for request in requests:
        if request.op == "read" or (request.error and len(request.pages) == 1):
            continue
        author = request.id if request.op == "write" else ZEROS
        sectors = {sector % PER_PAGE: author for sector in request.sectors_of(page)}
        if request.error == 0 or author == ZEROS:
            steps.append(Step(request, sectors, True, request.end, optional=request.error != 0))
        elif author in first_seen:  # A doubtful write that nobody saw might as well not have happened.
            steps.append(Step(request, sectors, True, max(request.start, min(request.end, first_seen[author]))))
    return steps


def with_reads(page, taken, running):
    """A read that fits now loses nothing by being taken now."""
    fitting = (step for step in running if not step.changes and all(page[s] == w for s, w in step.sectors.items()))
    return page, taken.union(fitting)


def finish(step, possible, running):
    """The possibilities once this step has ended."""
    after, seen = set(), set()
    pending = [with_reads(page, taken, running) for page, taken in possible]
    while pending:
        state = page, taken = pending.pop()
        if state in seen:
            continue
        seen.add(state)
        if step in taken or step.optional:
            after.add((page, taken - {step}))
        if step not in taken:
            for change in running:
                if change.changes and change not in taken:
                    changed = tuple(change.sectors.get(s, page[s]) for s in range(PER_PAGE))
                    pending.append(with_reads(changed, taken | {change}, running))
    return after


def unexplained(page, requests):
    """The first step that no order explains, and what the page could have held instead; or None."""
    steps = steps_of(page, requests)
    moments = [(step.request.start, False, step) for step in steps] + [(step.end, True, step) for step in steps]
    possible, running = {((ZEROS,) * PER_PAGE, frozenset())}, set()
    for at, ends, step in sorted(moments, key=lambda moment: moment[:2]):
        if at == math.inf:
            break
        if not ends:
            running.add(step)
            continue
        before, possible = possible, finish(step, possible, running)
        running.remove(step)
        if not possible:
            return step, {contents for contents, _ in before}
    return None
