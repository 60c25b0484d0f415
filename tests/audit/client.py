"""A client that notes each request before it is sent, and each answer after it came."""

import json
import math
import threading
import time
from urllib.parse import parse_qsl, urlparse

from tests.audit import stamps
from tests.audit.stamps import PAGE, PER_PAGE, SECTOR
from tests.harness.nbd_client import READ, TRIM, WRITE, NbdClient, export_name

COMMANDS = {"read": READ, "write": WRITE, "zero": WRITE, "trim": TRIM}
PATIENCE_S, DEPTH = 90, 32


def dial(uri):
    return NbdClient(uri, PATIENCE_S, export_name(uri).encode())


class Log:
    """Lines of JSON, unbuffered, so that a recorder may itself be killed. history.py reads them."""

    def __init__(self, path):
        self.file, self.lock = open(path, "ab", buffering=0), threading.Lock()
        self.file.write(b"\n")  # An earlier recorder may have died within a line.

    def note(self, event, **fields):
        line = json.dumps({"event": event, "at": time.time(), **fields}, separators=(",", ":"))
        with self.lock:
            self.file.write(line.encode() + b"\n")


class Client:
    """One connection, made anew when needed. A request is (op, first sector, sectors)."""

    def __init__(self, uri, log):
        """A fragment in the URI names the VM in the history, which keeps two VMs of one name apart. `&contents=` names a kind of stamps."""
        self.uri, self.vm, self.log, self.wire = uri, urlparse(uri).fragment or export_name(uri), log, None
        self.kind = dict(parse_qsl(urlparse(uri).query)).get("contents", "mixed")

    def connect(self, give_up=lambda: False):
        """Returns the disk's size in pages, or 0 on giving up."""
        while not self.wire and not give_up():
            try:
                self.wire = dial(self.uri)
            except OSError:
                time.sleep(0.05)
        return self.wire.size // PAGE if self.wire else 0

    def disconnect(self):
        if self.wire:
            self.wire.socket.close()
        self.wire = None

    def perform(self, requests, walk_away=False, depth=math.inf):
        """Keeps `depth` of them under way. Returns (error, what was read) for each; the error is None without an answer."""
        sent, answers = {}, {}
        try:
            for request in requests:
                if len(sent) - len(answers) == depth:
                    self._receive(sent, answers)
                self._send(request, sent)
            while len(answers) < len(sent) and not walk_away:
                self._receive(sent, answers)
        except OSError as error:
            for cookie in sent.keys() - answers.keys():
                self.log.note("silence" if isinstance(error, TimeoutError) else "hangup", id=cookie)
        if len(answers) < len(requests):
            self.disconnect()
        return [answers.get(cookie, (None, None)) for cookie in sent] + [(None, None)] * (len(requests) - len(sent))

    def _send(self, request, sent):
        op, first, count = request
        cookie = stamps.new_id(self.kind)
        payload = stamps.contents(cookie, first, count) if op == "write" else bytes(count * SECTOR * (op == "zero"))
        sent[cookie] = request
        self.log.note("request", id=cookie, vm=self.vm, op=op, first=first, count=count)
        self.wire.send(COMMANDS[op], first * SECTOR, count * SECTOR, payload, cookie)

    def _receive(self, sent, answers):
        cookie, error = self.wire.next_reply()
        op, first, count = sent[cookie]
        saw = stamps.authors(self.wire.receive(count * SECTOR), first) if op == "read" and not error else None
        self.log.note("answer", id=cookie, error=error, saw=saw)
        answers[cookie] = (error, saw)

    def each_page(self, op, pages=None, patience_s=120):
        """One request a page, repeated until it is answered. Returns each page's answer."""
        deadline, answers = time.time() + patience_s, {}
        size = self.connect(lambda: time.time() > deadline)
        waiting = list(range(size) if pages is None else pages)
        while waiting and time.time() < deadline and self.connect(lambda: time.time() > deadline):
            batch = waiting[:8 * DEPTH if op == "read" else DEPTH]  # A damaged page is tried for 2 s, and must not hold up the next reads.
            results = self.perform([(op, page * PER_PAGE, PER_PAGE) for page in batch], depth=DEPTH)
            answers.update((page, result) for page, result in zip(batch, results) if result[0] is not None)
            waiting[:len(batch)] = [page for page in batch if page not in answers]
        self.disconnect()
        if waiting or not size:
            raise TimeoutError(f"{self.vm} did not answer a {op} of each page within {patience_s} s")
        return answers
