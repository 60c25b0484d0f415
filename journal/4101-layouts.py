"""A model of local NVM: how much a storm must read for its room, under several layouts of the records.

    python3 journal/4101-layouts.py

Records have one size. Guests replay the recorded VMs under LRU, and a record dies when its page is written.
"""

import random
import subprocess
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass

SLOTS = 512  # Of an extent.
FULL, STORM, BATCH, ROUNDS = 0.85, 0.08, 64, 4
Page = tuple[int, int]  # The VM, and the page's number.


@dataclass
class Event:
    time: float
    page: Page
    is_birth: bool
    life: float = float("inf")
    last_life: float = float("inf")  # Of the page's previous record.


def replayed(vm: int, name: str) -> list[Event]:
    text = subprocess.check_output(["zstd", "-dc", f"workloads/traces/{name}.csv.zst"], text=True)
    rows = [line.split(",") for line in text.splitlines() if line[0].isdigit()]
    accesses = [(int(time) / 1e6, op, int(page)) for time, op, page in rows]
    pages = list({page for _, _, page in accesses})
    limit, length = int(len(pages) / 1.6), accesses[-1][0]
    resident: OrderedDict[int, None] = OrderedDict.fromkeys(pages[:limit])
    stored = set(pages[limit:])
    events = [Event(0, (vm, page), True) for page in stored]
    for turn in range(int(ROUNDS * 370 / length)):
        for time, op, page in accesses:
            if op != "R" and page in stored:
                stored.remove(page)
                events.append(Event(turn * length + time, (vm, page), False))
            resident[page] = None
            resident.move_to_end(page)
            for _ in range(BATCH if len(resident) > limit else 0):
                if (victim := resident.popitem(last=False)[0]) not in stored:
                    stored.add(victim)
                    events.append(Event(turn * length + time, (vm, victim), True))
    return events


def uniform() -> list[Event]:
    pages = [(vm, page) for vm in range(3) for page in range(40_000)]
    events = [Event(0, page, True) for page in pages]
    for step in range(1, 500_000):
        page = random.choice(pages)
        events += [Event(step / 300, page, False), Event(step / 300, page, True)]
    return events


def with_lives(events: list[Event]) -> list[Event]:
    births: dict[Page, Event] = {}
    for event in events:
        earlier = births.get(event.page)
        if event.is_birth:
            event.last_life = earlier.life if earlier else float("inf")
            births[event.page] = event
        elif earlier:
            earlier.life = event.time - earlier.time
    return events


class Disk:
    """Each class of records has extents of its own, and takes another's only if that has twice the room."""

    def __init__(self, extents: int, moves_survivors: bool) -> None:
        self.live: list[dict[int, Page]] = [{} for _ in range(extents)]
        self.classes = [-1] * extents
        self.places: dict[Page, tuple[int, int]] = {}
        self.open: dict[int, tuple[int, list[int]]] = {}
        self.moves_survivors = moves_survivors
        self.writes = 0

    def reopen(self, kind: int) -> None:
        taken = {extent for extent, free in self.open.values() if free}
        extent = max((it for it in range(len(self.live)) if it not in taken),
                     key=lambda it: (SLOTS - len(self.live[it])) * (2 if self.classes[it] == kind else 1))
        survivors = list(self.live[extent].values()) if self.moves_survivors and kind == 0 else []
        for page in survivors:
            self.remove(page)
        self.classes[extent] = kind
        self.open[kind] = extent, [slot for slot in reversed(range(SLOTS)) if slot not in self.live[extent]]
        for page in survivors:
            self.add(page, 1)

    def add(self, page: Page, kind: int) -> None:
        if kind not in self.open or not self.open[kind][1]:
            self.reopen(kind)
        extent, free = self.open[kind]
        self.places[page] = extent, free.pop()
        self.live[extent][self.places[page][1]] = page
        self.writes += 1

    def remove(self, page: Page) -> None:
        extent, slot = self.places.pop(page)
        del self.live[extent][slot]

    def storm(self) -> tuple[float, float]:
        """The bytes read for each byte of room, emptiest extents first, and the mean gap in records."""
        read = room = gaps = 0
        for live in sorted(self.live, key=len):
            if room >= STORM * SLOTS * len(self.live):
                break
            read += SLOTS if live else 0
            room += SLOTS - len(live)
            gaps += sum(slot not in live and (slot == 0 or slot - 1 in live) for slot in range(SLOTS))
        return read / room, room / gaps


def class_of(life: float) -> int:
    return sum(life > limit for limit in (10, 40, 160))


def play(events: list[Event], kind_of: Callable[[Event], int], moves_survivors: bool) -> str:
    live = peak = 0
    for event in events:
        live += 1 if event.is_birth else -1
        peak = max(peak, live)
    disk = Disk(int(peak / FULL / SLOTS) + 1, moves_survivors)
    storms = []
    for step, event in enumerate(events):
        if event.is_birth:
            disk.add(event.page, kind_of(event))
        else:
            disk.remove(event.page)
        if step > len(events) / 2 and step % (len(events) // 40) == 0:
            storms.append(disk.storm())
    read, gap = (sum(column) / len(storms) for column in zip(*storms))
    return f"reads {read:.2f}, gap {gap:.1f}, wear {disk.writes / sum(it.is_birth for it in events):.2f}"


def main() -> None:
    random.seed(1)
    recorded = [replayed(vm, name) for vm, name in enumerate(["vm-shop", "vm-mail", "vm-objects"])]
    end = min(events[-1].time for events in recorded)
    vms = sorted((it for events in recorded for it in events if it.time <= end), key=lambda it: it.time)
    layouts: list[tuple[str, Callable[[Event], int], bool]] = [
        ("as written", lambda event: 0, False),
        ("by VM", lambda event: event.page[0], False),
        ("by the last record's life", lambda event: class_of(event.last_life), False),
        ("fresh apart from survivors", lambda event: 0, True),
        ("by the life to come (an oracle)", lambda event: class_of(event.life), False)]
    for workload, events in (("recorded VMs", with_lives(vms)), ("uniform", with_lives(uniform()))):
        for name, kind_of, moves_survivors in layouts:
            print(f"{workload}, {name}: {play(events, kind_of, moves_survivors)}", flush=True)


if __name__ == "__main__":
    main()
