"""A thief has the key of a node that was added and never started. It may harm only that node, so no allowance is made."""

import base64
import contextlib
import http.client
import json
import re
import time
from dataclasses import dataclass
from pathlib import Path

from tests.campaign.faults import processes
from tests.campaign.faults.common import fault
from tests.campaign.faults.intruders import EPOCH, HIGH, ID, OWNER, PUT_SEGMENT, calls, checksummed, field, tls_of
from tests.campaign.node import PROGRAMS, address_of
from tests.campaign.tools import now

# The fields of `Request` in src/format/messages.proto. A grant gets no odd contents, since a host may reserve the room that is free.
GRANT, REFILL_SEGMENT = 10, 18
BODIES = [4, 5, 11, 12, 13, 14, 15, 18, 20, 21, 30, 31, 35, 36, 41, 50, 640, 740, 760, 760, 760, 760, 761, 761, 762, 763]
EDGES = [0, 1, 1, 2, 3, 4096, (1 << 31) - 1, (1 << 32) - 1, HIGH, (1 << 64) - 1]


@dataclass
class Thief:
    kind: str
    number: int
    config: Path

    @property
    def name(self):
        return f"{self.kind}/{self.number}"


@contextlib.contextmanager
def spare_key(c, kind):
    """Afterwards the operator retires that node."""
    added = c.oversight.insist(kind, "add", "--machine", address_of(kind, 100 + next(c.machines)))
    number = int(re.search(rf"/config/{kind}(\d+)/", added["out"])[1])
    yield Thief(kind, number, c.cluster.dir / "config" / f"{kind}{number}" / f"{PROGRAMS[kind]}.toml")
    removal = c.oversight.insist(kind, "rm", number, "--force", seconds=120)
    if not c.cluster.expect("P47", removal["code"] == 0, f"{kind}/{number}, whose key was stolen, cannot be retired: {removal['error']}"):
        c.give_up("a retirement is stuck")


def odd_message(rng, depth):
    """Each field comes as a number and as a message, so whichever its type is, the receiver finds a value."""
    numbers = [number for number in range(1, 9) if rng.random() < 0.6]
    return b"".join(field(number, rng.choice(EDGES)) + (field(number, odd_message(rng, depth - 1)) if depth else b"") for number in numbers)


def odd_body(c, rng):
    """One in three is a put or a refill that passes the first checks, so that the others find segments to work on."""
    def serial(number, count):
        return field(number, field(1, 1) + field(2, count))

    if rng.random() < 0.67:
        return field(rng.choice(BODIES), odd_message(rng, rng.randrange(4)))
    name, data = serial(1, rng.choice(EDGES)), rng.randbytes(rng.choice([0, 1, 100, 4096, 9000]))
    partner, generation = rng.choice(c.cluster.all("pool")).number, rng.randrange(3)
    put = field(PUT_SEGMENT, name + checksummed(data, 2) + field(4, partner))
    refill = name + (serial(2, generation) if generation else b"") + serial(3, generation + 1) + field(4, rng.choice(EDGES))
    refill = field(REFILL_SEGMENT, refill + field(5, len(data)) + checksummed(data, 6) + field(8, partner))
    return rng.choice([put, refill, field(GRANT, field(2, 1 << 17) + serial(5, 1))])


@fault(2, alone=True)
def odd_requests(c, rng):
    """A host's key sends every node well-formed requests with odd contents, mostly in its own name. A pool node then restarts on what it kept."""
    with spare_key(c, "host") as thief:
        end, answered = now() + 8, 0
        while now() < end:
            owner = thief.number if rng.random() < 0.9 else rng.choice(c.cluster.all("host")).number
            requests = [field(ID, number) + field(OWNER, owner) + field(EPOCH, 1) + odd_body(c, rng) for number in range(1, 21)]
            answered += len(calls(thief, rng.choice(c.cluster.all("host" if rng.random() < 0.1 else "pool")), requests))
        c.cluster.say(f"  {answered} requests were answered")
        processes.kill(c, rng, rng.choice(c.cluster.all("pool")), power=rng.random() < 0.5)
        time.sleep(2)
    return answered > 0


# Requests to etcd.

def encoded(data):
    return base64.b64encode(data).decode()


class Registry:
    """etcd, as one key reaches it."""

    def __init__(self, c, rng, thief):
        self.member, self.thief = rng.choice(c.cluster.all("etcd")), thief
        self.root = f"/tierswap/{c.cluster.all('host')[0].setting('cluster')}/"

    def post(self, path, **request):
        """The answer, or None if there was a refusal or no answer."""
        link = http.client.HTTPSConnection(self.member.address, 7420, context=tls_of(self.thief), timeout=10)
        with contextlib.closing(link), contextlib.suppress(OSError, http.client.HTTPException):
            link.request("POST", f"/v3/{path}", json.dumps(request))
            answer = link.getresponse()
            return json.load(answer) if answer.status == 200 else None
        return None

    def key(self, name):
        return encoded((self.root + name).encode())

    def records(self):
        found = self.post("kv/range", key=self.key(""), range_end=encoded(self.root.encode() + b"\xff")) or {}
        return {base64.b64decode(entry["key"]).decode().removeprefix(self.root): base64.b64decode(entry.get("value", ""))
                for entry in found.get("kvs", [])}

    def swap(self, name, before, after):
        """As a node would ask, with None for no record. Returns whether etcd ran it, whatever the comparison gave."""
        key = {"key": self.key(name)}
        test = {"target": "CREATE", "create_revision": 0} if before is None else {"target": "VALUE", "value": encoded(before)}
        change = {"request_delete_range": key} if after is None else {"request_put": key | {"value": encoded(after)}}
        return self.post("kv/txn", compare=[key | test], success=[change]) is not None


@fault(1)
def forged_records(c, rng):
    """A node's key tries to change every record in etcd that is not its own, and etcd itself. This needs no spare key."""
    thief = rng.choice(c.cluster.all("host", "pool"))
    registry = Registry(c, rng, thief)
    if not registry.swap(f"disks/{thief.name}", b"{ }", b"{}"):  # It changes nothing, and shows that etcd understands these requests.
        return False
    own = rf"(\w+/)?{thief.name}(/.*)?" + (rf"|hosts/{thief.number}" if thief.kind == "host" else "")

    def is_own(name, value):
        return re.fullmatch(own, name) or name.startswith("vms/") and f"host/{json.loads(value).get('owner', 0)}" == thief.name

    others = [(name, value) for name, value in registry.records().items() if not is_own(name, value)]
    for name, value in rng.sample(others, min(len(others), 12)):
        ran = registry.swap(name, value, rng.choice([None, b"{}", value + b" "]))
        ran = ran or registry.post(rng.choice(["kv/put", "kv/deleterange"]), key=registry.key(name)) is not None
        c.cluster.expect("P97", not ran, f"the key of {thief.name} changed etcd's {name}")
    for path in "kv/compaction", "cluster/member/list", "maintenance/alarm", "lease/grant":
        c.cluster.expect("P97", registry.post(path) is None, f"the key of {thief.name} reached etcd's {path}")
    return bool(others)


def lies_of_a_host(c, rng, thief, address):
    name = f"lie{rng.randrange(10 ** 6)}"
    return {f"hosts/{thief.number}": dict(id=thief.number, address=address),
            f"disks/{thief.name}": dict(issued=rng.choice([1, (1 << 32) - 1]), incarnation=1, commits=HIGH, pool_members=[77],
                                        ledger_root=encoded(odd_message(rng, 2))),
            f"vms/{name}": dict(name=name, owner=thief.number, id=rng.choice([0, 1, int(rng.choice(list(c.history.vms.values())).id, 16)]),
                                size_bytes=rng.choice(EDGES), quota_bytes=rng.choice(EDGES)),
            f"owned/{thief.name}/{rng.choice([name, 'tight', ''])}": "odd",
            f"removed/{thief.name}/{rng.choice([name, 'tight', ''])}": "odd"}


def lies_of_a_pool_node(c, rng, thief, address):
    pool = [node.number for node in c.cluster.all("pool")]
    claim = rng.choice([{}, dict(state=7), dict(has_seen_leave=pool), dict(has_seen_retired=[node.name for node in c.cluster.all("host", "pool")])])
    return {thief.name: dict(id=thief.number, address=address) | claim,
            f"disks/{thief.name}": dict(issued=1, incarnation=1, commits=HIGH, boot=HIGH)}


@fault(2, alone=True)
def lying_records(c, rng):
    """A key writes records of its own that lie, such as another node's address. A host then reboots, and so reads them."""
    kind = rng.choice(["host", "pool"])
    with spare_key(c, kind) as thief:
        registry = Registry(c, rng, thief)
        address = rng.choice([rng.choice(c.cluster.all(kind)).setting("listen"), f"{address_of(kind, 250)}:1", "", "no address"])
        for name, lie in (lies_of_a_host if kind == "host" else lies_of_a_pool_node)(c, rng, thief, address).items():
            taken = registry.swap(name, registry.records().get(name), json.dumps(lie).encode())
            c.cluster.say(f"  {name} {'is' if taken else 'may not be'} {lie}")
        time.sleep(5)
        host = rng.choice(c.cluster.all("host"))
        processes.reboot(c, rng, host)
        c.load.sweep(host)
        time.sleep(8)
