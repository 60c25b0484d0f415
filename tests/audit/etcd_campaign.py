"""Seeded faults among the members of etcd, while clients write to all of them and read back.

The seed fixes the faults and their timing, but not how the processes are scheduled. Members are killed, rebooted, paused,
and given old or empty disks, often while another is still catching up. The only limit is the one in the promises: most
members never lack data at once. After each round these must hold:

- Every member that is up answers, without an operator, and none has exited by itself.
- Each of them has every acknowledged write, at the revision that was acknowledged.
- No read has missed a write that was acknowledged before the read began.
"""

import json
import random
import signal
import ssl
import threading
import time
from base64 import b64decode, b64encode
from http.client import HTTPException, HTTPSConnection
from itertools import count, cycle, islice

PATIENCE_S = 120
PREFIX = "campaign/"
GAPS_S = 0, 0, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 2  # Between faults. To catch up takes a few tenths of a second.


def encoded(text):
    return b64encode(text.encode()).decode()


class Gateway:
    """One client's connection to each member."""

    def __init__(self, keys, timeout_s):
        self.tls = ssl.create_default_context(cafile=keys / "ca.crt")
        self.tls.load_cert_chain(keys / "admin.crt", keys / "admin.key")
        self.timeout_s, self.connections = timeout_s, {}

    def call(self, member, method, **request):
        """Returns None unless the member answers with success."""
        if member not in self.connections:
            self.connections[member] = HTTPSConnection("127.0.0.1", member.ports[0], timeout=self.timeout_s, context=self.tls)
        try:
            self.connections[member].request("POST", "/v3/" + method, json.dumps(request))
            answer = self.connections[member].getresponse()
            body = json.load(answer)
            return body if answer.status == 200 else None
        except (OSError, HTTPException, ValueError):
            self.connections[member].close()
            return None

    def close(self):
        for connection in self.connections.values():
            connection.close()


class Campaign:
    """`members` are the cluster's etcd nodes, which must be healthy. `bulk` adds a client that fills etcd's log, so that
    members start new log files, take snapshots and fall behind them."""

    def __init__(self, members, keys, seed, bulk=False):
        self.members, self.keys, self.seed, self.bulk = members, keys, seed, bulk
        self.random, self.minority = random.Random(seed), len(members) // 2
        self.gateway = Gateway(keys, timeout_s=20)
        self.acknowledged, self.violations, self.story = [], [], []  # `acknowledged` has pairs of a key and its revision.
        self.down, self.paused, self.lacking_data = set(), set(), set()
        self.done, self.heal_times_s = threading.Event(), []

    def run(self, rounds):
        """Raises AssertionError if a check fails. Otherwise it leaves every member running."""
        clients = [threading.Thread(target=self.write_and_read, args=(member,)) for member in self.members]
        clients += [threading.Thread(target=self.fill_log) for _ in range(2 if self.bulk else 0)]
        for client in clients:
            client.start()
        try:
            for member in self.members:
                member.keep_disk()
            for play in islice(cycle([self.with_anyone, self.with_a_minority_away, self.with_a_minority_behind]), rounds):
                play()
        finally:
            self.done.set()
            for client in clients:
                client.join()
            self.gateway.close()
        self.require(self.acknowledged, "no write was ever acknowledged")

    def require(self, holds, otherwise):
        if not holds or self.violations:
            problems = self.violations[:5] + ([] if holds else [otherwise])
            raise AssertionError(f"seed {self.seed}, {len(self.members)} members: {problems}, after\n" + "\n".join(self.story[-40:]))

    # The clients.

    def write_and_read(self, member):
        """Each member has a client of its own, so that one which hangs holds up no other."""
        gateway = Gateway(self.keys, timeout_s=3)
        for sequence in count():
            if self.done.wait(0.05):
                return gateway.close()
            for key, revision in self.acknowledged[-1:]:
                answer = gateway.call(member, "kv/range", key=encoded(key))
                if answer and [pair["create_revision"] for pair in answer.get("kvs", [])] != [revision]:
                    self.violations.append(f"{member.name} answered {answer} for {key} of revision {revision}")
            key = f"{PREFIX}{self.seed}/{member.name}/{sequence}"
            if answer := gateway.call(member, "kv/put", key=encoded(key)):
                self.acknowledged.append((key, answer["header"]["revision"]))

    def fill_log(self):
        """Deleting a key that does not exist adds to the log, but not to the database."""
        gateway, member = Gateway(self.keys, timeout_s=1), self.members[0]
        for sequence in count():
            if self.done.is_set():
                return gateway.close()
            if not gateway.call(member, "kv/deleterange", key=encoded("x" * (1 if sequence % 100 else 400_000))):
                member = random.choice(self.members)
                time.sleep(0.05)

    # The rounds.

    def with_anyone(self):
        """Strikes any members, or all at once. They then come back in any order, and must heal."""
        self.story.append("-- a round with anyone")
        for _ in range(self.random.randint(3, 3 * len(self.members))):
            if self.random.random() < 0.08:
                self.stop(self.members)
                for member in self.members:
                    self.change(member, "reboot")
            else:
                self.strike(self.random.choice(self.members))
            self.pass_time()
        self.heal(self.members)

    def with_a_minority_away(self):
        """The rest must heal while those stay away, as long as a majority can confirm their disks."""
        away = self.random.sample(self.members, self.random.randint(1, self.minority))
        present = [member for member in self.members if member not in away]
        self.story.append(f"-- a round without {[member.name for member in away]}")
        self.stop(away)
        for _ in range(2):
            spare = self.random.sample(present, self.minority - len(away))
            for member in self.random.choices(present, k=2) + spare:
                self.strike(member, keeps_marker=member not in spare)
                self.pass_time()
            self.heal(present)
        self.heal(self.members)

    def with_a_minority_behind(self):
        """A minority misses writes, and others then lose them. Together they are a majority, and come back first."""
        order = self.random.sample(self.members, len(self.members))
        behind, losers = order[:self.minority], order[-self.random.randint(1, self.minority):]
        self.story.append(f"-- a round with {[member.name for member in behind]} behind")
        self.stop(behind)
        for member in losers:
            self.change(member, "keep_disk")
        enough, deadline = len(self.acknowledged) + 2 * len(self.members), time.monotonic() + PATIENCE_S
        while len(self.acknowledged) < enough:
            self.require(time.monotonic() < deadline, "a majority acknowledges no writes")
            time.sleep(0.05)
        self.stop(order[self.minority:])
        for member in losers:
            self.change(member, self.random.choice(["rollback", "rollback", "wipe"]))
        for member in self.members:
            if self.random.random() < 0.5:
                self.change(member, "reboot")
        for member in behind + losers:
            self.bring_back(member)
        time.sleep(4)  # Long enough for an election, which they must not hold.
        self.heal(self.members)

    def strike(self, member, keeps_marker=False):
        fault = self.random.choice(["kill", "pause"] + ([] if keeps_marker else ["reboot", "reboot", "rollback", "wipe"]))
        also_reboots, keeps_copy, returns_at_once = (self.random.random() < odds for odds in (0.5, 0.3, 0.6))
        if fault == "pause":
            self.story.append(f"pause {member.name}")
            member.signal(signal.SIGSTOP)
            return self.paused.add(member)
        self.stop([member])
        if keeps_copy and fault != "rollback":
            self.change(member, "keep_disk")
        if fault in ("rollback", "wipe") and len(self.lacking_data | {member}) <= self.minority:
            self.lacking_data.add(member)
            self.change(member, fault)
        if fault == "reboot" or (fault != "kill" and also_reboots):
            self.change(member, "reboot")
        if returns_at_once:
            self.bring_back(member)

    def stop(self, members):
        self.require_running()
        self.story.append(f"kill {' '.join(member.name for member in members)}")
        for member in members:
            member.signal(signal.SIGKILL)
        for member in members:
            member.kill()
        self.down |= set(members)

    def change(self, member, how):
        self.story.append(f"{how} {member.name}")
        getattr(member, how)()

    def bring_back(self, member):
        if member in self.down:
            self.change(member, "start")
        elif member in self.paused:
            self.story.append(f"resume {member.name}")
            member.signal(signal.SIGCONT)
        self.down.discard(member)
        self.paused.discard(member)

    def pass_time(self):
        time.sleep(gap_s := self.random.choice(GAPS_S))
        self.story.append(f"wait {gap_s} s")

    # The checks.

    def require_running(self):
        for member in self.members:
            self.require(member in self.down or member.alive(), f"{member.name} has exited by itself")

    def heal(self, members):
        for member in self.random.sample(members, len(members)):
            self.bring_back(member)
            time.sleep(self.random.choice(GAPS_S[:-2]))
        began = time.monotonic()
        for member in members:
            self.check_writes(member, deadline=began + PATIENCE_S)
        self.heal_times_s.append(time.monotonic() - began)
        self.story.append(f"healed in {self.heal_times_s[-1]:.1f} s")
        self.lacking_data -= set(members)

    def check_writes(self, member, deadline):
        expected = dict(self.acknowledged[:])
        while not (answer := self.gateway.call(member, "kv/range", key=encoded(PREFIX), range_end=encoded(PREFIX + "~"))):
            self.require_running()
            self.require(time.monotonic() < deadline, f"{member.name} has not answered within {PATIENCE_S} s")
            time.sleep(0.1)
        found = {b64decode(pair["key"]).decode(): pair["create_revision"] for pair in answer.get("kvs", [])}
        lost = [key for key, revision in expected.items() if found.get(key) != revision]
        self.require(not lost, f"{member.name} lacks {len(lost)} acknowledged writes, such as {lost[:3]}")
