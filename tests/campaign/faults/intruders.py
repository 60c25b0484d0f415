"""Processes that should not be there: a second daemon, a second hypervisor, and a thief with one node's key."""

import contextlib
import ctypes
import grp
import io
import pwd
import shlex
import socket
import ssl
import struct
import subprocess
import time
from pathlib import Path

from tests.campaign.cluster import GUEST_GROUP
from tests.campaign.faults.common import WITH_NVM, both_ways, change_disk, fault, harm, start_in_any_order, stop
from tests.campaign.history import LEASE_WAIT_S, MIB
from tests.campaign.tools import now, until


def must_not_serve(c, twin, promise, complaint):
    twin.start(supervised=False)
    until(lambda: twin.ended() or twin.serves(), 8)
    c.cluster.expect(promise, not twin.serves(), f"{complaint}: {twin.last_words()}")
    twin.kill()


@fault(1, WITH_NVM)
def second_daemon(c, rng, node):
    """It is started on the disk of a daemon that runs, or is paused."""
    if node.down:
        return False
    with node.paused() if rng.random() < 0.5 else contextlib.nullcontext():
        must_not_serve(c, node.twin(node.data, node.runtime), "P75", f"a second daemon serves from the disk of {node.name}")
    return True


def move(c, host):
    """The host takes its disk to another machine, which is known by another runtime folder. Its clients find it at the same sockets."""
    stop(c, host, reboot=True)
    former_disk = host.new_folder("former")
    subprocess.run(["cp", "-aT", host.data, former_disk], check=True)
    c.former_machines[host.name] = host.runtime, former_disk
    host.forget_old_disk()  # The runbook: a copy from before a move is refused like the old machine's disk.
    host.runtime = host.new_folder("run")
    host.configure(runtime=str(host.runtime))
    host.change_boot_id()
    host.start(flags=["--take-over"])
    until(lambda: not host.down, 60 + LEASE_WAIT_S)
    time.sleep(2)


def start_former_machine(c, rng, host):
    """It must not serve, with its old disk or an empty one. That it fences nobody shows in its replacement's exits and pages."""
    runtime, disk = c.former_machines[host.name]
    twin = host.twin(rng.choice([disk, host.new_folder("data")]), runtime)
    must_not_serve(c, twin, "P34", f"the machine that {host.name} has left serves")


@fault(1, ["host"], alone=True)
def moved_host(c, rng, host):
    move(c, host)
    stopped = rng.random() < 0.5
    if stopped:
        stop(c, host, reboot=True)
    start_former_machine(c, rng, host)
    if stopped:
        host.start()
    c.load.sweep(host)


@fault(3, ["pool"], alone=True)
def replaced_pool_node(c, rng, node):
    """A pool node is started on another machine, with an empty disk, while its first daemon runs on and may not hear of it.

    A host then loses its disk, and begins to recover while another pool node is down.
    """
    host, others = rng.choice(c.cluster.all("host")), [other for other in c.cluster.all("pool") if other is not node]
    if not (harmed := harm(c, node)):
        return False
    away, late = rng.sample(others, 2) if len(others) > 1 else (None, others[0])
    with node.state:
        node.supervised = False
        node.count_as_down()
    with c.cluster.network.cut(both_ways([node, host], c.cluster.all("etcd")) if rng.random() < 0.7 else []):
        twin = node.twin(node.new_folder("data"), node.new_folder("run"))
        twin.start(supervised=False, flags=["--take-over"])
        took_over = until(twin.serves, 15)
        time.sleep(4)
        if away:
            stop(c, away)
        time.sleep(rng.uniform(2, 4))
        for stopped in host, node, late, twin:
            stop(c, stopped)
    if took_over:  # The new machine gets the node's address.
        node.data, node.runtime, node.shim_files = twin.data, twin.runtime, twin.shim_files
        node.configure(data=str(node.data), runtime=str(node.runtime))
        node.forget_old_disk()
    else:  # Its disk was changed while it was starting, and is now changed back.
        c.cluster.event("other start", node.name)
    harmed["until"] = now()
    change_disk(c, host)
    start_in_any_order(rng, [stopped for stopped in (host, node, away) if stopped])
    time.sleep(5)
    late.start()
    return True


# Hypervisors.

def as_hypervisor(command, **options):
    """All hypervisors have one user, as under libvirt."""
    return subprocess.Popen(command, user=pwd.getpwnam("nobody").pw_uid, group=grp.getgrnam(GUEST_GROUP).gr_gid, extra_groups=[],
                            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, cwd="/", **options)


def start_qemu(options, processes):
    """Returns a QEMU that has opened its disks, or None if it was refused."""
    qemu = as_hypervisor(["qemu-system-x86_64", "-S", "-m", "16", "-nodefaults", "-display", "none", "-qmp", "stdio", *options])
    processes.callback(qemu.communicate)
    processes.callback(qemu.kill)
    with contextlib.suppress(BrokenPipeError):
        print('{"execute": "qmp_capabilities"}', file=qemu.stdin, flush=True)
    return qemu if any('"return"' in line for line in qemu.stdout) else None


def neighbour_can_read(vm):
    reader = as_hypervisor(["qemu-io", "-r", "-f", "raw", "-c", "read 0 4k", vm.uri])
    return "read 4096/4096" in reader.communicate()[0]


@fault(2, ["host"], alone=True)
def second_hypervisor(c, rng, host):
    """While a QEMU holds a swap disk, also across a restart of the daemon, no other process of its user gets in. Its successor does."""
    if not (vm := c.load.add_vm(f"held{rng.randrange(10 ** 6)}", host, "cold", 16, 16)):
        return False
    options = shlex.split(c.oversight.insist("vm", "show", vm.name, "--qemu")["out"])
    with contextlib.ExitStack() as processes:
        c.cluster.expect("P69", neighbour_can_read(vm), f"a plain NBD tool was refused {vm}, which no hypervisor holds")
        if c.cluster.expect("P69", first := start_qemu(options, processes), f"the first QEMU was refused {vm}"):
            if rng.random() < 0.5:
                stop(c, host)
                host.start()
                until(lambda: not host.down, 60)
            c.cluster.expect("P69", not neighbour_can_read(vm), f"a neighbour read {vm} while a QEMU held it")
            c.cluster.expect("P69", not start_qemu(options, processes), f"a second QEMU was given {vm}")
            first.kill()
            first.wait()
            c.cluster.expect("P69", until(lambda: start_qemu(options, processes), 10, 1), f"a restarted QEMU was refused {vm}")
    c.load.remove_vm(vm)
    return True


# Hostile requests. The numbers are those of `Request` in src/format/messages.proto.

ID, OWNER, EPOCH, PUT_SEGMENT, LIST_SEGMENTS, REPLICA_QUERY, RECORD_LEDGER, READ_LEDGER = 1, 2, 3, 11, 14, 20, 760, 761
HIGH, LARGEST_MESSAGE = 1 << 62, 32 * MIB


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def field(number, value):
    return varint(number << 3) + varint(value) if isinstance(value, int) else varint(number << 3 | 2) + varint(len(value)) + value


def checksummed(data, data_field):
    """A segment's bytes, and their XXH3 in the next field."""
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    xxh3.restype, xxh3.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t]
    return field(data_field, data) + varint(data_field + 1 << 3 | 1) + struct.pack("<Q", xxh3(data, len(data)))


def part_of(message, wanted):
    """The bytes of one field that is a message itself. They are empty if it is absent."""
    stream = io.BytesIO(message)

    def number():
        byte = stream.read(1)[0]
        return byte if byte < 128 else byte & 127 | number() << 7

    while stream.tell() < len(message):
        tag = number()
        value = number() if tag & 7 == 0 else stream.read(number() if tag & 7 == 2 else 8 if tag & 7 == 1 else 4)
        if tag == wanted << 3 | 2:
            return value
    return b""


def tls_of(thief):
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    tls.load_cert_chain(thief.config.with_suffix(".crt"), thief.config.with_suffix(".key"))
    return tls


def calls(thief, target, requests):
    """Sends requests on one connection with the key of the node `thief`, and returns the replies that come."""
    tls, replies = tls_of(thief), []
    tls.set_alpn_protocols([f"tierswap/{version}" for version in range(20, 0, -1)])
    address, port = target.setting("listen").split(":")
    with contextlib.suppress(OSError, struct.error), tls.wrap_socket(socket.create_connection((address, int(port)), 5)) as link:
        link.sendall(b"".join(struct.pack(">I", len(request)) + request for request in requests))
        stream = link.makefile("rb")
        while len(replies) < len(requests):
            reply = stream.read(struct.unpack(">I", stream.read(4))[0])
            if not reply.startswith(field(ID, 2**64 - 1)):  # That only says that a request is arriving.
                replies.append(reply)
    return replies


def call(thief, target, request):
    return b"".join(calls(thief, target, [request]))


def forgeries(rng, victim):
    """Requests that speak for the host `victim`."""
    serial = field(1, HIGH) + field(2, 1)
    head, catalog = field(1, field(1, serial) + field(2, field(1, serial))), field(2, field(2, field(1, serial) + field(3, serial)))
    bodies = [field(REPLICA_QUERY, b""), field(READ_LEDGER, b""), field(RECORD_LEDGER, head), field(RECORD_LEDGER, catalog), rng.randbytes(200)]
    opening = field(ID, 1) + field(OWNER, victim.number)
    return [opening + field(EPOCH, HIGH) + body for body in bodies] + [opening + field(RECORD_LEDGER, head + catalog)]


@fault(2, ["host", "pool"], alone=True)
def stolen_key(c, rng, thief):
    """One node's key is used against a host. No allowance is made, so any exit, lost page or wrong page counts."""
    victim = rng.choice([host for host in c.cluster.all("host") if host is not thief])
    chosen = rng.sample(range(6), 2)
    c.cluster.say(f"  forgeries {chosen} for {victim.name}")
    for target in (node for node in c.cluster.all("pool") if node is not thief):
        for number in chosen:
            call(thief, target, forgeries(rng, victim)[number])
    call(thief, victim, rng.choice(forgeries(rng, victim)))
    if thief.kind == "host":
        send_largest_request(rng, thief, *rng.sample(c.cluster.all("pool"), 2))
    time.sleep(5)
    c.load.sweep(victim)


def send_largest_request(rng, thief, target, partner):
    """A request of the thief's own, which leaves no room for what the node adds as it passes it on."""
    head = field(ID, 1) + field(OWNER, thief.number)
    refusal = call(thief, target, head + field(EPOCH, 1) + field(LIST_SEGMENTS, b""))  # Its last field is the present epoch, in one byte.
    put = field(1, field(1, 1) + field(2, 1)) + checksummed(b"data", 2) + field(4, partner.number)
    request = head + field(EPOCH, refusal[-1] if refusal[-2:-1] == b"\x20" else 1) + field(PUT_SEGMENT, put)
    call(thief, target, request + field(1000, bytes(LARGEST_MESSAGE - len(request) - 6 - rng.choice([0, 0, 3]))))


def peak_memory(node):
    lines = Path(f"/proc/{node.process.pid}/status").read_text().splitlines()
    return next((int(line.split()[1]) * 1024 for line in lines if line.startswith("VmHWM")), 0)


@fault(1, WITH_NVM)
def endless_request(c, rng, node):
    """A caller without a key sends the metrics port a line that never ends."""
    if node.down:
        return False
    before, (address, port) = peak_memory(node), node.setting("metrics").split(":")
    for opening in b"GET /", b"POST /metrics HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n1;":
        with contextlib.suppress(OSError), socket.create_connection((address, int(port)), 5) as link:
            link.sendall(opening)
            for _ in range(128):
                link.sendall(b"a" * MIB)
    grown = peak_memory(node) - before
    c.cluster.expect("P68", grown < 64 * MIB, f"a caller without a key made {node.name} take {grown // MIB} MiB")
    return True
