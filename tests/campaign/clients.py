"""A swap disk's client and a memory guest. Both record what they do in the cluster's history, and judge nothing."""

import array
import contextlib
import itertools
import os
import random
import re
import select
import signal
import subprocess
import time

from tests.campaign.history import GARBAGE, MIB, PAGE, READ, SECTOR, WRITE, ZERO, Request
from tests.campaign.tools import now, spawn, until
from tests.harness.nbd_client import REPLY, REPLY_MAGIC, NbdClient, export_name, header

NOISE = random.Random(0).randbytes(MIB + PAGE)
ZERO_PAGE = bytes(PAGE)


def contents(vm, page, write):
    """What request number `write` puts in a page. Each sector begins with a stamp that names the request, the VM and the page."""
    draw = (write * 2654435761 + page * 40503) * 2654435761 >> 13
    length = PAGE if draw % 100 < vm.dense else 256 + (draw >> 8) % 3840
    start = (draw >> 20) % MIB
    data = bytearray(PAGE)
    data[:length] = NOISE[start:start + length]
    memoryview(data).cast("Q")[::64] = array.array("Q", [write << 32 | vm.serial << 20 | page] * 8)
    return data


def identify(vm, page, data):
    """The request that wrote a page, or ZERO. If its sectors differ in that, a tuple with that or GARBAGE for each."""
    if data == ZERO_PAGE:
        return ZERO
    writes = [stamp >> 32 for stamp in memoryview(data).cast("Q")[::64]]
    if data == contents(vm, page, writes[0]):
        return writes[0]

    def author(sector, write):
        piece = slice(sector * SECTOR, (sector + 1) * SECTOR)
        if data[piece] == ZERO_PAGE[piece]:
            return ZERO
        return write if data[piece] == contents(vm, page, write)[piece] else GARBAGE

    return tuple(author(sector, write) for sector, write in enumerate(writes))


class Disk:
    """One NBD connection, for one thread. Each request gets a time from before it was sent, and one from after it was answered."""

    numbers = itertools.count(1)

    def __init__(self, cluster, vm):
        self.cluster, self.vm = cluster, vm
        self.socket, self.dialled, self.pending = None, None, {}
        self.outgoing, self.incoming = bytearray(), bytearray()

    def dial(self):
        self.socket, self.dialled = None, now()
        self.outgoing, self.incoming = bytearray(), bytearray()
        try:
            self.socket = NbdClient(self.vm.uri, 5, export_name(self.vm.uri).encode()).socket
            self.socket.setblocking(False)
        except OSError:
            self.close()
        if self.cluster.nodes[self.vm.host].closed_to_clients:
            self.close()
        return self.socket is not None

    def connected(self):
        """Dials until it succeeds. False once the run is over."""
        while not self.socket and not self.cluster.closed and not self.dial():
            time.sleep(0.03)
        return not self.cluster.closed

    def close(self, abandoned=True):
        """A write that a client abandons may be saved at any later time. One whose daemon has hung up is decided by then."""
        for request in self.pending.values():
            request.abandoned, request.done = abandoned, now()
        if self.socket:
            self.socket.close()
        self.socket, self.pending = None, {}

    def send(self, kind, sector, sectors, flags=0):
        request = Request(next(self.numbers), self.vm.serial, kind, sector, sectors, now())
        self.cluster.history.requests.append(request)
        self.pending[request.number] = request
        self.outgoing += header(kind, sector * SECTOR, sectors * SECTOR, request.number, flags)
        if kind == WRITE:
            data = b"".join(contents(self.vm, page, request.number) for page in request.pages())
            self.outgoing += data[sector % 8 * SECTOR:][:sectors * SECTOR]
        return request

    def pump(self, seconds):
        """Sends or receives once."""
        readable, writable, _ = select.select([self.socket], [self.socket] if self.outgoing else [], [], seconds)
        try:
            if readable:
                if not (piece := self.socket.recv(MIB)):
                    raise ConnectionError
                self.incoming += piece
                self.take_replies(now())
            elif writable:
                del self.outgoing[:self.socket.send(self.outgoing)]
        except BlockingIOError:
            pass
        except ConnectionError:
            longest = max((request.sectors for request in self.pending.values() if request.kind == READ), default=0)
            self.cluster.event("hangup", self.vm.host, vm=self.vm.serial, dialled=self.dialled, longest=longest)
            self.close(abandoned=False)

    def take_replies(self, arrived):
        while len(self.incoming) >= REPLY.size:
            magic, error, number = REPLY.unpack_from(self.incoming)
            if magic != REPLY_MAGIC or number not in self.pending:
                self.cluster.event("bad reply", self.vm.host, vm=self.vm.serial)
                self.close()
                return
            request = self.pending[number]
            length = REPLY.size + (request.sectors * SECTOR if request.kind == READ and not error else 0)
            if len(self.incoming) < length:
                return
            if length > REPLY.size:
                places = zip(request.pages(), range(REPLY.size, length, PAGE))
                request.seen = [identify(self.vm, page, self.incoming[at:at + PAGE]) for page, at in places]
            request.error, request.done = error, arrived
            del self.incoming[:length], self.pending[number]

    def finish(self, leave=0):
        while len(self.pending) > leave and not self.cluster.closed:
            self.pump(0.2)

    def each(self, kind, pages, depth=32, repeat=True, give_up=False):
        """Sends one request for each page, and returns them. It can `repeat` those that get no answer, and `give_up` at an error."""
        sent, pages = [], list(pages)
        while pages and self.connected():
            first = len(sent)
            while pages and self.socket:
                sent.append(self.send(kind, pages.pop(0) * 8, 8))
                self.finish(leave=depth - 1)
                if give_up and any(request.error for request in sent[-depth:]):
                    pages = []
            self.finish()
            if repeat:
                pages += [request.page for request in sent[first:] if request.error is None]
        return sent


def within(seconds, cluster, vm, kind, pages, length=1):
    """Sends a request at each page on a new connection, and returns them when all are answered or the time is up."""
    disk = Disk(cluster, vm)
    if not until(disk.dial, seconds):
        return []
    sent, end = [disk.send(kind, page * 8, length * 8) for page in pages], now() + seconds
    while disk.pending and now() < end:
        disk.pump(0.1)
    disk.close()
    return sent


class Guest:
    """guest.c under `tierswap run`. Its record goes into the history at once, and is completed when it ends."""

    def __init__(self, cluster, vm, resident_pages, threads, seed, copied: bool = False):
        self.record = cluster.event("guest", vm.host, vm=vm.serial, progress=[], said=[], killed=False, ended=None, code=None, steps=0)
        program = cluster.rng.choice(cluster.programs)  # After an upgrade, either release's library may start a guest.
        command = [program, "run", vm.name, "--sockets", cluster.nodes[vm.host].sockets, "--resident", f"{resident_pages * 4}KiB",
                   "--", cluster.guest_program, vm.pages, threads, vm.dense, seed, int(copied)]
        self.process = subprocess.Popen([str(word) for word in command], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                        stderr=subprocess.STDOUT, text=True, errors="replace", start_new_session=True)
        self.listener = spawn(self.listen)
        self.may_be_unpaged = False

    def listen(self):
        for line in self.process.stdout:
            if not re.fullmatch(r"done \d+\n", line):
                self.record["said"].append(line.strip())
            elif (steps := int(line.split()[1])) > self.record["steps"]:
                self.record["steps"] = steps
                self.record["progress"].append(now())
        self.record["code"], self.record["ended"] = self.process.wait(), now()

    def running(self):
        return self.record["ended"] is None

    def ask_to_end(self):
        with contextlib.suppress(BrokenPipeError):
            self.process.stdin.close()

    def set_storming(self, storming: bool) -> None:
        self.order("s" if storming else "c")

    def set_keeping_pages(self, keeping: bool) -> None:
        self.order("k" if keeping else "f")

    def order(self, letter: str) -> None:
        with contextlib.suppress(BrokenPipeError, ValueError):  # It has ended, or was asked to.
            print(letter, end="", file=self.process.stdin, flush=True)

    def kill(self):
        if self.running():
            self.record["killed"] = True
            try:
                os.killpg(self.process.pid, signal.SIGKILL)
            except ProcessLookupError:
                pass
            self.listener.join(30)
