"""A thief signs with the key that it has stolen, as src/registry/signatures.cc does. It may harm only that node, so no allowance is made."""

import hashlib
import json
import ssl
import struct
import subprocess
import time
from collections import Counter

from tests.campaign.faults import disks, pool_changes, processes
from tests.campaign.faults.common import fault
from tests.campaign.faults.intruders import EPOCH, HIGH, ID, OWNER, PUT_SEGMENT, READ_LEDGER, RECORD_LEDGER, call, checksummed, field, part_of
from tests.campaign.faults.thieves import EDGES, GRANT, REFILL_SEGMENT, Registry, Thief, encoded, odd_message, spare_key
from tests.campaign.tools import now

# Fields of `Request` and `Reply` in src/format/messages.proto, and the kinds of statement.
COPY_SEGMENT, SIGNATURE, RELAY, ERROR_MESSAGE = 21, 200, 250, 3
OF_EPOCH, OF_MANIFEST, OF_CATALOG, OF_PUT, OF_GENERATION = 1, 3, 4, 5, 7
HEAD, CATALOG, MANIFEST = 1, 2, 3  # Of `LedgerRecord` in ledger.proto.
DIGEST_OF_NO_SEGMENTS = hashlib.sha256(bytes(2048)).digest()


def unless_zero(number, value):
    """What is signed must be encoded as the receiver would encode it."""
    return field(number, value) if value else b""


def serial(epoch, count):
    return unless_zero(1, epoch) + unless_zero(2, count)


def sign(thief, kind, statement):
    certificate = ssl.PEM_cert_to_DER_cert(thief.config.with_suffix(".crt").read_text())
    made = subprocess.run(["openssl", "dgst", "-sha256", "-sign", thief.config.with_suffix(".key")], check=True, capture_output=True,
                          input=b"tierswap statement: " + bytes([kind]) + statement).stdout
    return struct.pack("<H", len(certificate)) + certificate + made


def host_signature(thief, epoch, kind, content):
    digest = hashlib.sha256(bytes([kind]) + content).digest()
    return unless_zero(1, epoch) + field(2, digest) + field(3, sign(thief, OF_EPOCH, struct.pack("<Q", epoch) + digest))


def signed_request(thief, owner, epoch, number, body):
    signature = host_signature(thief, epoch, OF_PUT, struct.pack("<II", owner, number) + body)
    return field(ID, 1) + field(OWNER, owner) + field(EPOCH, epoch) + field(number, body) + field(SIGNATURE, signature)


def catalog(thief, epoch, count, horizon, segments=b"", signature=None):
    """A `CatalogUpdate`. Its digest is right only without segments."""
    number, rest = field(1, serial(epoch, count)), field(3, horizon) + field(200, DIGEST_OF_NO_SEGMENTS)
    if signature is None:
        signature = host_signature(thief, epoch, OF_CATALOG, number + rest)
    return field(2, number + segments + rest + field(201, signature))


def refusal_in(reply):
    """Empty if the request, which had the id 1, has succeeded."""
    if not reply:
        return "no answer"
    return f"code {reply[3]}: {part_of(reply, ERROR_MESSAGE).decode()[:40]}" if reply[2:3] == b"\x10" else ""


def own_statement(rng, thief, epoch, count, partner):
    """The number and the body of a request. Most are well formed, and some carry a statement whose own signature is missing or wrong."""
    name, data = (epoch, rng.randrange(1, 6)), rng.randbytes(rng.choice([1, 100, 4096, 9000]))
    is_honest = rng.random() < 0.6
    number = rng.choice([PUT_SEGMENT, PUT_SEGMENT, REFILL_SEGMENT, *[RECORD_LEDGER] * 4])
    if number == PUT_SEGMENT:
        return number, field(1, serial(*name)) + checksummed(data, 2) + unless_zero(4, partner)
    if number == REFILL_SEGMENT:
        generation = epoch, rng.choice([count, *EDGES])
        proof = sign(thief, OF_GENERATION, struct.pack("<4Q", *name, *generation))
        return number, (field(1, serial(*name)) + field(3, serial(*generation)) + field(4, b"\0") + field(5, b"\1") + checksummed(data[:1], 6)
                        + unless_zero(8, partner) + field(200, proof))
    part = rng.choice([HEAD, CATALOG, CATALOG, MANIFEST])
    if part == CATALOG:
        segments = rng.choice([b"", b"", field(2, field(1, serial(*name)) + field(2, 4096) + field(3, 1) + field(4, b"\1"))])
        update = catalog(thief, epoch, count, serial(epoch, rng.choice([0, 0, 0, 3])), segments, None if is_honest else b"")
        return number, field(CATALOG, update)
    content = field(1, serial(epoch, count)) + field(2, data)
    if part == MANIFEST:
        content += field(SIGNATURE, host_signature(thief, epoch, OF_MANIFEST, content if is_honest else b""))
    return number, field(part, content)


@fault(2, alone=True, by_default=False)
def signed_requests(c, rng):
    """A host's key leaves signed and unsigned statements on one node or two, also as puts that it carries with lies about the other node.

    Before that host is retired, a pool node loses its disk, reboots, drains or joins, and the cluster must become whole.
    """
    with spare_key(c, "host") as thief:
        c.oversight.never_started.add(thief.name)
        epoch, outcomes = rng.choice([1, 1 << 32, HIGH]), Counter()

        def send(node, number, body, relay=b""):
            reply = call(thief, node, signed_request(thief, thief.number, epoch, number, body) + relay)
            outcomes[number, "carried" if relay else "plain", refusal_in(reply)] += 1

        for node in c.cluster.all("pool"):
            send(node, READ_LEDGER, b"")
            send(node, GRANT, field(2, 1 << 17) + field(5, serial(epoch, 1)))
        end, count = now() + 6, 0
        while now() < end:
            (node, other), count = rng.sample(c.cluster.all("pool"), 2), count + 1
            number, body = own_statement(rng, thief, epoch, count, other.number)
            relay = b""
            if number in (PUT_SEGMENT, REFILL_SEGMENT) and rng.random() < 0.5:
                asked = call(thief, other, field(ID, 1) + field(OWNER, thief.number) + field(EPOCH, epoch) + field(RELAY, field(1, node.number)))
                lie = rng.choice([b"", b"", field(2, HIGH), field(3, HIGH), field(110, field(1, 1 << 30)), odd_message(rng, 1)])
                relay = field(RELAY, field(1, other.number) + field(2, part_of(part_of(asked, RELAY), 1) + lie) + field(3, rng.randrange(2)))
            send(node, number, body, relay)
        c.cluster.say(f"  {dict(outcomes)}")
        node = rng.choice(c.cluster.all("pool"))
        then = rng.choice([disks.empty_disk, disks.empty_disk, processes.reboot, pool_changes.drain, None])
        c.cluster.say(f"  then {then.__name__} {node.name}" if then else "  then grow")
        then(c, rng, node) if then else pool_changes.grow(c, rng)
        c.heal(f"after the key of {thief.name} was used")
    return outcomes[PUT_SEGMENT, "plain", ""] > 0  # So a partner has accepted this way of signing.


@fault(2, ["pool"], alone=True, by_default=False)
def forged_signatures(c, rng, thief):
    """A pool node's key speaks for a host, with signatures of its own, and with the host's real ones on other contents."""
    victim = rng.choice(c.cluster.all("host"))
    for target in (node for node in c.cluster.all("pool") if node is not thief):
        head = field(ID, 1) + field(OWNER, victim.number)
        ledger = part_of(call(thief, target, head + field(READ_LEDGER, field(1, b""))), READ_LEDGER)
        real = part_of(part_of(ledger, 3), 2)
        name, replayed = part_of(part_of(real, 2), 1), part_of(real, 201)
        segment = field(1, name) + checksummed(rng.randbytes(4096), 2) + unless_zero(4, target.number)
        forgeries = [signed_request(thief, victim.number, HIGH, PUT_SEGMENT, segment),
                     head + field(EPOCH, HIGH) + field(PUT_SEGMENT, segment) + field(SIGNATURE, replayed + field(1, HIGH)),
                     head + field(COPY_SEGMENT, segment + field(8, serial(HIGH, 1)) + field(200, part_of(replayed, 3)))]
        signatures = None, replayed, replayed + field(1, HIGH)
        records = [field(CATALOG, catalog(thief, HIGH, 1, serial(HIGH, 1), signature=signature)) for signature in signatures]
        for record in *records, field(HEAD, part_of(ledger, 2) + field(1, serial(HIGH, 1))):
            forgeries += [head + field(RECORD_LEDGER, record), signed_request(thief, victim.number, HIGH, RECORD_LEDGER, record)]
        for number, forgery in enumerate(forgeries):
            refusal = refusal_in(call(thief, target, forgery))
            c.cluster.expect("P68", refusal, f"{target.name} took forgery {number} for {victim.name} from {thief.name}")
    time.sleep(2)
    disks.empty_disk(c, rng, victim) if rng.random() < 0.5 else processes.reboot(c, rng, victim)
    c.load.sweep(victim)


@fault(2, ["host", "pool", "pool"], alone=True, by_default=False)
def forged_orders(c, rng, victim):
    """The operator's key, which is not the authority's, writes in etcd that a node drains, has left or is retired. The node must stay."""
    thief = Thief("admin", 0, c.cluster.dir / "keys/admin")
    registry = Registry(c, rng, thief)
    kind = "RETIRE" if victim.kind == "host" else rng.choice(["RETIRE", "RETIRE_DRAINED", "DRAIN", "DRAIN"])
    order = dict(node=victim.name, kind=kind, signature=encoded(sign(thief, OF_EPOCH, victim.name.encode())[-70:]))
    name = victim.name if kind == "DRAIN" else f"retired/{victim.name}"
    before = registry.records().get(name)
    if kind == "DRAIN" and not before:
        return False
    forgery = json.loads(before) | dict(state=rng.choice(["DRAINING", "LEFT"]), drain_orders=[order]) if kind == "DRAIN" else order
    c.cluster.say(f"  {name} has a forged order, {kind}")
    if not registry.swap(name, before, json.dumps(forgery).encode()):
        return False
    time.sleep(4)
    processes.kill(c, rng, rng.choice(c.cluster.all("host", "pool")))
    time.sleep(4)
    c.cluster.expect("P99", not c.oversight.shows("DRAINING", victim), f"{victim.name} drains on a forged order")
    if kind != "DRAIN":  # While that record is there, etcd takes no change from the node.
        while (record := registry.records().get(name)) and not registry.swap(name, record, None):
            time.sleep(0.5)
    for host in c.cluster.all("host"):
        c.load.sweep(host)
    return True
