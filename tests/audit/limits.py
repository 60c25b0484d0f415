"""Scenarios at the edges: quotas, capacity, and who may connect."""

import socket
import ssl
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from errno import ENOSPC
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import parse_qs, urlparse

from tests.audit.excuses import pool_is_whole
from tests.audit.losses import has_second_copies
from tests.audit.stages import during, populate


def saved(answers):
    return [page for page, (error, _) in answers.items() if not error]


def quota(rig):
    populate(rig)
    rig.add_vm("exact", 0, 4, 1)
    with ThreadPoolExecutor(4) as threads:
        kept = sum(threads.map(lambda n: saved(rig.each_page("exact", "write", range(n, 1024, 4))), range(4)), [])
    rig.expect(len(kept) == 256, f"a quota of 256 pages took {len(kept)}")
    others = sorted(set(range(1024)) - set(kept))
    for fault in rig.down("host/0"), rig.down("*"):
        rig.wait_for("the VM's pages to reach the pool", lambda: rig.each_page("a", "write") and rig.vm("exact")["pool_bytes"])
        during(fault, 0.5)
        rig.expect(not saved(rig.each_page("exact", "write", others, patience_s=60)), "a write beyond the quota was saved")
        rig.expect(len(saved(rig.each_page("exact", "write", kept))) == len(kept), "an overwrite at the quota was refused")
    rig.each_page("exact", "trim", kept[:10])
    rig.expect(len(saved(rig.each_page("exact", "write", others))) == 10, "ten freed pages did not make room for ten")
    rig.each_page("a", "write")
    during(rig.down("host/0", "wipe"), 0)
    rig.each_page("exact", "write")


def admit_all(rig, *hosts):
    for mib in 8, 1:
        try:
            for _ in range(40):
                rig.add_vm(f"vm{len(rig.uris)}", hosts[len(rig.uris) % len(hosts)], mib)
            rig.expect(False, "VMs were admitted without end")
        except RuntimeError:
            pass


def fully_admitted(rig):
    """Without overbooking, all that was admitted must fit, and go on fitting."""
    rig.start(pool_nodes=3, pool_nvm="32MiB")
    admit_all(rig, 0, 1)
    rig.load("vm0", "vm1")
    for fault in rig.down("host/0"), rig.down("pool/0", "wipe"), rig.down("*"):
        for vm in rig.uris:
            rig.each_page(vm, "write")
        during(fault, 0.5)
        rig.heal()


def absent_owner(rig):
    """A host's reservations outlast every pool disk, though it is away and another host takes all that it can."""
    rig.start(pool_nodes=3, pool_nvm="32MiB")
    admit_all(rig, 0)
    admit_all(rig, 1)
    admitted = len(rig.uris)
    time.sleep(2)
    with rig.down("host/0"):
        during(rig.down("pool/*", "wipe"), 0)
        rig.wait_for("the pool to catch up", lambda: pool_is_whole(rig.status()))
        admit_all(rig, 1)
    rig.expect(len(rig.uris) == admitted, f"{len(rig.uris) - admitted} more VMs were admitted on an absent host's room")
    rig.heal()
    for vm in rig.uris:
        rig.each_page(vm, "write")


def copies_before_reservations(rig):
    """The pool is wholly reserved, and one host uses none of its part. Three nodes are lost, and second copies return."""
    rig.start(pool_nodes=5, pool_nvm="32MiB")
    rig.add_vm("used", 0, 32)
    admit_all(rig, 1)
    for _ in range(2):
        rig.each_page("used", "write")
    with ExitStack() as later, rig.down("host/*"):
        for name in "pool/0", "pool/1", "pool/2":
            later.enter_context(rig.down(name))
            time.sleep(3)
            rig.wait_for("second copies", lambda: has_second_copies(rig.status()), patience_s=60)
    rig.heal()
    for vm in rig.uris:
        rig.each_page(vm, "write")


def exhausted_pool(rig):
    rig.start(pool_nodes=3, pool_nvm="12MiB", options=["--overbook=8"])
    rig.add_vm("a", 0, 4)
    rig.add_vm("b", 1, 4)
    rig.add_vm("hog", 0, 64)
    rig.load("a", "b")
    with rig.fault("overbook", rig.find("pool/0")):
        batches = (rig.each_page("hog", "write", range(first, first + 32)) for first in range(0, 16384, 32))
        rig.expect(any(error == ENOSPC for batch in batches for error, _ in batch.values()), "the pool never filled")
        pool = rig.wait_for("a full status", lambda: (status := rig.status())["healthy"] and status["pool"])
        rig.expect(pool["used_bytes"] > 0.8 * pool["capacity_bytes"], f"refused with room to spare: {pool}")
        for fault in rig.down("host/0"), rig.down("pool/1"), rig.down("*"):
            during(fault, 1, 3)
            rig.each_page("hog", "read")
        rig.expect(len(saved(rig.each_page("hog", "trim"))) == 16384, "a full pool refused to free pages")
    rig.expect(len(saved(rig.each_page("hog", "write", range(3072)))) == 3072, "freed room did not come back")


def welcomed(port, certificate, key):
    """Whether the port keeps, or answers, a TLS caller."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_alpn_protocols(["tierswap/6", "http/1.1"])
    if certificate:
        context.load_cert_chain(certificate, key)
    try:
        with context.wrap_socket(socket.create_connection(("127.0.0.1", port), timeout=5)) as line:
            return bool(line.recv(1))
    except TimeoutError:
        return True
    except OSError:
        return False


def strangers(rig):
    populate(rig)
    keys, forged = Path(rig.cluster, "keys"), (rig.folder / "forged.crt", rig.folder / "forged.key")
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj",
                    "/CN=admin", "-out", forged[0], "-keyout", forged[1]], check=True, capture_output=True)
    for node in rig.find("*/0"):
        for port in node.ports:
            rig.expect(not welcomed(port, None, None), f"{node.name} took a caller without a certificate")
            rig.expect(not welcomed(port, *forged), f"{node.name} took a forged certificate")
            with socket.create_connection(("127.0.0.1", port), timeout=20) as line:
                line.sendall(b"GET /version HTTP/1.0\r\n\r\n")
                try:
                    rig.expect(b" 200 " not in line.recv(100), f"{node.name} answered without TLS")
                except ConnectionError:
                    pass
        rig.expect(welcomed(node.ports[0], keys / "admin.crt", keys / "admin.key"), f"{node.name} refused the operator")
    path = Path(parse_qs(urlparse(rig.uris["a"]).query)["socket"][0])
    rig.expect(path.stat().st_mode & 0o077 == 0, "a VM's socket is open to others")


def discreet_metrics(rig):
    """The one port that asks for no certificate names no VM, if it is told not to."""
    populate(rig)
    with rig.down("host/*") as hosts:
        for host in hosts:
            host.configure(vm_metrics=False)
    rig.heal()
    rig.add_vm("confidential", 0, 1)
    rig.each_page("confidential", "write")
    for node in rig.nodes:
        address = tomllib.loads(Path(node.argv[-1]).read_text())["metrics"]
        for page in "metrics", "health":
            with closing(HTTPConnection(address, timeout=20)) as line:
                line.request("GET", "/" + page)
                answer = line.getresponse()
                rig.expect(answer.status == 200, f"{node.name} has no /{page}")
                rig.expect(b"confidential" not in answer.read(), f"{node.name} names a VM in its /{page}")


def reused_name(rig):
    """A new VM never sees the pages of a removed one, and removal gives the pool its room back."""
    populate(rig)
    rig.rest()
    rig.keep_disks("host/0")
    rig.expect(rig.command("vm", "rm", "cold").returncode == 0, "a VM could not be removed")
    former = rig.uris["cold"]
    rig.add_vm("cold", 0, 4)
    rig.expect(rig.uris["cold"] != former, "the removed VM's clients would reach the new one")
    rig.log.note("reborn", vm="cold")
    rig.each_page("cold", "read")
    for do in "kill", "rollback", "wipe":
        during(rig.down("host/0", do), 0)
        rig.each_page("cold", "read")
    for vm in list(rig.uris):
        rig.expect(rig.command("vm", "rm", vm).returncode == 0, "a VM could not be removed")
        del rig.uris[vm]
    rig.wait_for("the pool to empty", lambda: rig.status()["pool"]["used_bytes"] == 0)
