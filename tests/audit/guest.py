"""One life of a memory guest: it attaches, writes every page, races with its pager, and on SIGTERM reads every page.

    python3 -m tests.audit.guest HISTORY URI

The URI is 'memory:///VM?socket=PATH&pages=N&resident=N[&pause_ms=MEAN][&idle=1][&freeing=1][&unmapping=1][&thrashing=1][&reading=1][&pinning=1]'

With &borrows=1 it may hold more than `resident`, and only its host's budget binds it. With &busy_s=N it works for N seconds and rests for as many, in turns.
"""

import itertools
import os
import random
import secrets
import signal
import sys
import threading
import time
import traceback
from urllib.parse import parse_qsl, urlparse

from tests.audit.client import PATIENCE_S, Log
from tests.audit.lanes import LANES, Lane
from tests.audit.memory import Memory, compile_accesses
from tests.harness.nbd_client import export_name

BURSTS_S = 0, 0.0005  # One store to each page, or as many as fit.


class Habits:
    """Where a guest's threads go. They share a cursor, and so meet on the pages that are being fetched ahead.

    The last quarter is quiet. Its pages mostly leave unchanged, and take turns among zeros and two other contents.
    """

    WEIGHTS = 20, 15, 25, 8, 10, 15, 7  # Of the acts in choose().

    def __init__(self, memory):
        self.memory, self.cursor, self.quiet = memory, 0, memory.pages * 3 // 4

    def near(self, longest):
        anywhere = random.random() < 0.3
        first = (random.randrange(self.quiet) if anywhere else self.cursor + random.randint(-4, 32)) % self.quiet
        return range(first, min(first + random.randint(1, longest), self.quiet))

    def scan(self, lane):
        stride = random.choice([1, 1, 1, 1, -1, 3])
        first = self.cursor if random.random() < 0.9 else random.randrange(self.memory.pages)
        pages = [(first + n * stride) % self.memory.pages for n in range(random.randint(4, 32))]
        self.cursor = pages[-1] + stride
        lane.load(pages)

    def load(self, lane):
        lane.load([random.randrange(self.memory.pages)])

    def store(self, lane):
        pages = self.near(8)
        if random.random() < 0.5:
            lane.load(pages)
        lane.store(pages)

    def revert(self, lane):
        if lane.number == 0:
            lane.store([random.randrange(self.quiet, self.memory.pages)], value=random.randrange(3))

    def hammer_near(self, lane):
        lane.hammer(self.near(8), random.choice(BURSTS_S))

    def hammer_victims(self, lane):
        resident = [page for page in self.memory.resident() if page < self.quiet]
        lane.hammer(random.sample(resident, min(len(resident), 32)), random.choice(BURSTS_S))

    def unwanted(self):
        return self.near(random.choice([1, 1, 4, 16]))

    def free(self, lane):
        pages = self.unwanted()
        lane.hammer(pages if random.random() < 0.7 else [], random.choice(BURSTS_S), freeing=pages)

    def choose(self):
        acts = self.scan, self.load, self.store, self.revert, self.hammer_near, self.hammer_victims, self.free
        return random.choices(acts, self.WEIGHTS)[0]


class FreeingHabits(Habits):
    """Threads that mostly free, and all from the same page, which moves on twenty times a second."""

    WEIGHTS = 10, 5, 5, 1, 2, 2, 75

    def unwanted(self):
        first = int(time.time() * 20) * 7 % (self.quiet - 16)
        return range(first, first + random.choice([1, 1, 4, 10]))


class UnmappingHabits(Habits):
    """Threads that also drop their mappings of pages, with MADV_DONTNEED, before half of their acts."""

    def choose(self):
        if random.random() < 0.5:
            self.memory.unmap(self.near(random.choice([1, 8, self.quiet])))
        return super().choose()


class ThrashingHabits(Habits):
    """Threads that go through hundreds of pages in each act, so that all of them fault at once, and victims leave in full batches."""

    def near(self, longest):
        return super().near(longest * random.choice([1, 8, 48]))

    def unwanted(self):
        return super().near(random.choice([1, 4, 16, 100]))

    def scattered(self):
        return random.sample(range(self.quiet), min(self.quiet, 128))

    def load(self, lane):
        lane.load(self.scattered())

    def hammer_near(self, lane):
        lane.hammer(random.choice([self.near(8), self.scattered()]), 0.02)


class ReadingHabits(Habits):
    """Threads that only read, from the first page to the last, so that every stored copy stays valid."""

    def choose(self):
        return self.scan

    def scan(self, lane):
        first, self.cursor = self.cursor, self.cursor + 64
        lane.load([page % self.memory.pages for page in range(first, first + 64)])


class PinningHabits(ThrashingHabits):
    """Threads that seldom free, so that ranges become huge pages, and that pin pages, so that those cannot be split."""

    WEIGHTS = 20, 15, 25, 8, 10, 15, 1

    def choose(self):
        threading.Thread(target=self.memory.pin, args=[random.randrange(self.memory.pages), random.random() ** 8 / 2]).start()
        return super().choose()


HABITS = {"pinning": PinningHabits, "reading": ReadingHabits, "freeing": FreeingHabits, "unmapping": UnmappingHabits, "thrashing": ThrashingHabits}


class Life:
    def __init__(self, log, uri):
        self.settings = settings = dict(parse_qsl(urlparse(uri).query))
        self.log, self.salt, self.ids = log, secrets.randbits(64), itertools.count(3)
        self.name, self.native, limit = secrets.token_hex(4), compile_accesses(), int(settings["resident"])
        self.memory = Memory(settings["socket"], int(settings["pages"]), limit, unmaps=random.random() < 0.5)
        self.habits = next((habits for name, habits in HABITS.items() if name in settings), Habits)(self.memory)
        self.attached, self.ending, self.counts = threading.Event(), False, []
        self.note("born", vm=export_name(uri), limit=self.memory.pages if "borrows" in settings else limit)

    def note(self, event, **fields):
        self.log.note(event, life=self.name, **fields)

    def count_frames(self):
        self.counts.append(self.memory.frames())

    def stay_attached(self):
        while not self.memory.try_lock():
            time.sleep(0.05)
        for message in self.memory.verdicts():
            if message is not None:
                self.note("stopped", message=message)
                time.sleep(0.3)  # Whatever the threads are given meanwhile is judged too.
                os._exit(0)
            self.note("attached")
            self.attached.set()

    def rests(self):
        """A negative `busy_s` takes the other turns."""
        return "idle" in self.settings or "busy_s" in self.settings and time.time() // float(self.settings["busy_s"]) % 2

    def work(self, lane):
        batches = [range(first, min(first + 32, self.memory.pages)) for first in range(0, self.memory.pages, 32)]
        self.attached.wait()
        for pages in batches:
            lane.load(pages)
            lane.store([page for page in pages if page < self.habits.quiet or lane.number == 0])
        self.note("filled")
        while not self.ending:
            if self.rests():
                time.sleep(0.1)
                continue
            for _ in range(8):
                self.habits.choose()(lane)
            time.sleep(random.random() * 16 * float(self.settings.get("pause_ms", 0)) / 1000)
        for pages in batches:
            lane.load(pages)

    def fail(self, failure):
        self.note("stopped", message="the guest failed: " + "".join(traceback.format_exception(failure.exc_value)))
        os._exit(1)

    def live(self):
        threading.excepthook, parent, deadline = self.fail, os.getppid(), float("inf")
        signal.signal(signal.SIGTERM, lambda *_: setattr(self, "ending", True))
        workers = [threading.Thread(target=self.work, args=[Lane(self, number)]) for number in range(LANES)]
        for thread in threading.Thread(target=self.stay_attached), *workers:
            thread.start()
        while any(worker.is_alive() for worker in workers) and time.time() < deadline and os.getppid() == parent:
            began, self.counts = time.time(), []
            time.sleep(0.1)
            self.count_frames()
            self.note("frames", began=began, least=min(self.counts), most=max(self.counts))
            deadline = min(deadline, time.time() + PATIENCE_S) if self.ending else deadline
        self.note("ended", swept=not any(worker.is_alive() for worker in workers))
        os._exit(0)


if __name__ == "__main__":
    Life(Log(sys.argv[1]), sys.argv[2]).live()
