"""The record of a run: what clients sent and got, and what was done to the nodes. Times are seconds since the run began."""

import errno
from dataclasses import dataclass, field

SECTOR, PAGE, MIB = 512, 4096, 1 << 20
NEVER = float("inf")
READ, WRITE, TRIM, ZEROES = 0, 1, 4, 6  # As NBD numbers them.
ZERO, GARBAGE = 0, -1  # What a sector can hold, besides the number of a write.
LEASE_S = 30
LEASE_WAIT_S = 34  # A host that has moved or rebooted waits so long before it serves.
RECORDS_IN_A_BLOCK = 14  # The clients' smallest page packs into more than 320 bytes.


@dataclass(slots=True)
class Request:
    number: int
    vm: int
    kind: int
    sector: int
    sectors: int
    sent: float
    done: float = NEVER  # When it was answered, or its connection ended.
    error: int = None  # None if it was not answered.
    seen: list = None  # For each page of a read, what `clients.identify` made of it.
    abandoned: bool = False  # Its client hung up, so it may still be saved at any later time.

    @property
    def page(self):
        return self.sector // 8

    def pages(self):
        return range(self.page, (self.sector + self.sectors + 7) // 8)

    def covers(self, page):
        return self.sector <= page * 8 and page * 8 + 8 <= self.sector + self.sectors

    def outcome(self):
        return "unanswered" if self.error is None else errno.errorcode.get(self.error, "ok")

    def __str__(self):
        name = {READ: "read", WRITE: "write", TRIM: "trim", ZEROES: "write-zeroes"}[self.kind]
        place = f"{self.sector / 8:g}+{self.sectors / 8:g}"
        return f"{name} #{self.number} of page {place} [{self.sent:.3f}, {self.done:.3f}] {self.outcome()}"


@dataclass(slots=True)
class Span:
    """A time in which a node was in some state.

    down      from its death until it serves again
    paused    stopped by a signal
    hung      its disk finishes no read and no sync
    failing   its disk fails every read
    misreading  some blocks of its disk read wrong once, which excuses nothing
    slow      its link is slow
    cut       all that it sends to `other` may be dropped. Within that lies `surely cut`, while the rule is known to be in force
    member    until it begins to leave the pool
    """

    kind: str
    node: str
    other: str
    start: float
    end: float = NEVER


@dataclass
class Vm:
    serial: int
    name: str
    host: str
    role: str  # busy, cold, tight or memory: see load.py.
    pages: int
    quota: int  # In pages: the most that it ever has.
    dense: int  # The percentage of its pages that do not compress.
    id: str
    uri: str
    added: float
    adding: float = 0  # When the first `vm add` for it began.
    removing: float = NEVER
    removed: float = NEVER
    quotas: list = field(default_factory=list)  # Each is [from, until, pages], in which time the quota is certain.

    def quota_during(self, start, end):
        """Its quota, or None if that was changing or in doubt."""
        return next((pages for since, until, pages in self.quotas if since <= start and end <= until), None)

    def __str__(self):
        return f"{self.name} on {self.host}"


@dataclass
class History:
    """Each event is a dictionary with `t`, `kind` and `node`. Only one kind excuses a lost page:

    loss   May have taken the last copy of up to `pages` pages of the host `node`, or of any host if that is None.
           It went on until `until`. `in_pool` may say how many pages of each VM must have survived.
    """

    plan: dict
    vms: dict = field(default_factory=dict)
    requests: list = field(default_factory=list)
    spans: list = field(default_factory=list)
    events: list = field(default_factory=list)
    end: float = NEVER

    def all(self, kind):
        return [event for event in self.events if event["kind"] == kind]
