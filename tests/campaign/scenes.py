"""Short, fixed stories, for the promises that random faults seldom or never reach. Each has a cluster of its own, with no load."""

import contextlib
import itertools
import os
import random
import shutil
import ssl
import subprocess
import time
import traceback
import urllib.error
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.campaign.campaign import Campaign
from tests.campaign.clients import Disk, Guest, within
from tests.campaign.conditions import NOTICE_S, STALL_S
from tests.campaign.faults.common import both_ways, change_disk, pool_pages_held_still, stop
from tests.campaign.faults.intruders import PUT_SEGMENT, READ_LEDGER, call, calls, checksummed, field
from tests.campaign.faults.signers import refusal_in, serial, signed_request
from tests.campaign.faults.thieves import GRANT, spare_key
from tests.campaign.history import LEASE_S, LEASE_WAIT_S, MIB, PAGE, READ, TRIM, WRITE, Vm
from tests.campaign.node import address_of
from tests.campaign.tools import now, until
from tests.harness.node import copy_folder

SCENES = {}
ALWAYS_JUDGED = {"P6", "P7", "P8", "P9", "P10", "P19", "P20", "P53", "P89", "the campaign itself"}


def scene(hosts=1, **changes):
    host = dict(mib=8, dram="0MiB", overbook=1, policy="heat")
    plan = dict(seed=0, hosts=[host] * hosts, pool_nodes=3, pool_mib=32, write_us=20, write_timeout_s=10, dense=100,
                power_cuts=False, brisk=False, io_uring=True, direct=False, new_boot_ids=0) | changes

    def register(play):
        SCENES[play.__name__.replace("_", "-")] = play, plan
        return play

    return register


def play_scene(top, name, verbose):
    """Returns the campaign, its history, and the promises by which that is to be judged."""
    play, plan = SCENES[name]
    campaign = Campaign(top, plan, verbose=verbose)
    stage = Stage(campaign)
    try:
        assert campaign.oversight.settle(60), "the new cluster is not healthy"
        play(stage)
    except Exception:
        campaign.cluster.expect("the campaign itself", False, traceback.format_exc())
    campaign.history.end = now()
    campaign.close()
    return campaign, campaign.history, ALWAYS_JUDGED


def outcomes(requests):
    return dict(Counter(request.outcome() for request in requests))


class Stage:
    def __init__(self, campaign):
        self.campaign, self.cluster, self.oversight = campaign, campaign.cluster, campaign.oversight
        self.host, self.pool, self.etcd = self.cluster.nodes["host/0"], self.cluster.all("pool"), self.cluster.all("etcd")
        self.command, self.ask, self.cut = self.cluster.command, self.cluster.ask, self.cluster.network.cut
        self.settle = self.oversight.settle

    def expect(self, promise, held, what):
        print(f"{'held  ' if held else 'BROKEN'} {promise} {what}", flush=True)
        self.cluster.event("scene", promise=promise, held=bool(held))

    def add_vm(self, name, pages, role="busy", quota=None, host=None):
        vm = self.campaign.load.add_vm(name, host or self.host, role, pages, quota or pages)
        assert vm, f"{name} was not admitted"
        return vm

    def full_vm(self, name, pages, host=None):
        vm = self.add_vm(name, pages, host=host)
        assert outcomes(self.each(vm, WRITE)) == {"ok": pages}, f"{name} could not be filled"
        return vm

    def each(self, vm, kind, pages=None, **options):
        """The answered requests, one for each page."""
        with contextlib.closing(Disk(self.cluster, vm)) as disk:
            return [r for r in disk.each(kind, range(vm.pages) if pages is None else pages, **options) if r.error is not None]

    def within(self, seconds, vm, kind, pages=None):
        return within(seconds, self.cluster, vm, kind, range(vm.pages) if pages is None else pages)

    def restart(self, node, reboot=False):
        stop(self.campaign, node, reboot)
        node.start()

    def lose_disk(self, node, reboot=False):
        stop(self.campaign, node, reboot)
        change_disk(self.campaign, node)
        node.start()

    def pool_pages(self, vm):
        return self.ask("vm", "show", vm.name)["pool_bytes"] // PAGE

    def found_in_pool(self, vm: Vm, pages: range) -> list[int]:
        """Those of the pages whose reads wait while the pool is out of reach."""
        with self.cut((self.host, node) for node in self.pool):
            waiting = [read.page for read in self.within(3, vm, READ, pages) if read.error is None]
        self.settle(30)
        return waiting

    def refuses_to_start(self, node):
        def image():
            return node.nvm.read_bytes() if node.nvm.exists() else None

        before = image()
        node.start(supervised=False)
        ended = until(node.ended, 30)
        node.kill()
        return ended and image() == before


@scene()
def without_the_pool(s):
    cold = s.full_vm("cold", 4000)
    time.sleep(2)
    local = s.full_vm("local", 64)
    with s.cut((s.host, node) for node in s.pool):
        time.sleep(2)
        with contextlib.closing(Disk(s.cluster, cold)) as reader:
            reader.dial()
            waiting = [reader.send(READ, page * 8, 8) for page in range(1000)]
            for _ in range(100):
                reader.pump(0.02)
            passed = outcomes(s.within(5, local, READ))
            s.expect("P59", passed == {"ok": 64} and reader.pending, "another VM's local reads pass reads that wait for the pool")
            writes = s.within(16, cold, WRITE, range(1000, 1032))
            s.expect("P17", "unanswered" not in outcomes(writes), f"overwrites of pool pages are answered: {outcomes(writes)}")
            s.expect("P15", all(w.done - w.sent >= 9.9 for w in writes if w.error), "and refused only after the timeout")
            s.expect("P14", not any(read.error for read in waiting) and reader.pending, f"reads of pool pages wait: {outcomes(waiting)}")
        got = outcomes(s.within(15, local, WRITE, range(8)))
        s.expect("P13", got == {"ok": 8}, f"while etcd is in reach, swap-outs stay local: {got}")
        with s.cut((s.host, member) for member in s.etcd):
            s.restart(s.host)
            got = outcomes(s.within(10, local, READ))
            s.expect("P33", got == {"unanswered": 64}, f"a host that has restarted alone lets new clients wait: {got}")
            with ThreadPoolExecutor(1) as threads:
                reads = threads.submit(s.within, 20, local, READ)
                until(lambda: s.command("host", "trust-disk", 0, "--force")["code"] == 0, 15)
            got = outcomes(reads.result())
            s.expect("P33", got == {"ok": 64}, f"on an order it serves local pages with no other node: {got}")
            unrecorded = s.within(20, local, WRITE, range(8))
            s.expect("P17", outcomes(unrecorded) == {"ENOSPC": 8}, f"and refuses writes, which nobody can record: {outcomes(unrecorded)}")
            s.expect("P15", all(w.done - w.sent >= 9.9 for w in unrecorded), "only after the timeout")
            s.restart(s.host, reboot=True)
            s.expect("P33", "ok" not in outcomes(s.within(3, local, READ, range(8))), "a rebooted one does not serve")
    s.settle(60)
    time.sleep(2)
    in_pool, refused = s.pool_pages(cold), {write.page for write in writes if write.error}
    s.lose_disk(s.host)
    reads = s.each(cold, READ)
    s.expect("P10", outcomes(reads).get("ok", 0) >= in_pool and not any(read.error for read in reads if read.page in refused),
             f"the pages of refused overwrites outlive the host's disk: {outcomes(reads)}, with {in_pool} in the pool")


@scene()
def reads_need_a_lease(s: Stage) -> None:
    vm = s.full_vm("v", 64)
    with contextlib.closing(Disk(s.cluster, vm)) as reader:
        reader.dial()
        s.each(vm, WRITE, [0])
        renewed = now()
        with s.cut(both_ways([s.host], s.pool + s.etcd)):
            cut, reads = now(), []
            while now() < cut + LEASE_S + 5:
                reads += [] if reader.pending else [reader.send(READ, 0, 8)]
                reader.pump(0.1)
                time.sleep(0.05)
            last = max(read.sent for read in reads if read.error == 0)
            s.expect("P134", last > renewed + LEASE_S - NOTICE_S, f"a host that is cut off reads local pages for {last - cut:.1f} s")
            s.expect("P134", last < cut + LEASE_S and reader.pending, "and then lets even a connected client wait")
        s.expect("P24", until(lambda: reader.pump(0.1) or reads[-1].error == 0, STALL_S), "until the cut has healed")


@scene()
def memory_guest_cut_off(s):
    vm = s.add_vm("m", 768, "memory")
    guest = Guest(s.cluster, vm, 256, 4, 2)
    until(lambda: guest.record["steps"] > vm.pages, 30)
    with s.cut(both_ways([s.host], s.pool + s.etcd)):
        time.sleep(12)
        s.restart(s.host)
        time.sleep(3)
        steps = guest.record["steps"]
        s.expect("P13", until(lambda: guest.record["steps"] > steps + 2000, 30), "a memory guest runs on local NVM with no other node")
        guest.ask_to_end()
        s.expect("P53", until(lambda: guest.record["code"] == 0, 30), f"and has all its pages: {guest.record['said']}")


@scene()
def without_etcd(s):
    vm = s.full_vm("v", 5000)
    for member in s.etcd:
        member.kill()
    got = outcomes(s.each(vm, WRITE) + s.each(vm, READ) + s.each(vm, TRIM, range(0, 5000, 9)))
    s.expect("P18", got.keys() == {"ok"}, f"guests need no etcd: {got}")
    s.pool[1].kill()
    s.restart(s.pool[0], reboot=True)
    got = outcomes(s.within(30, vm, READ))
    s.expect("P31", got == {"ok": 5000}, f"a rebooted pool node serves reads without etcd: {got}")


@scene(pool_nodes=2)
def without_a_third_record(s):
    cold = s.full_vm("cold", 3000)
    time.sleep(2)
    local = s.full_vm("local", 64)
    in_pool = s.found_in_pool(cold, range(0, cold.pages, 50))[:8]
    for member in s.etcd:
        member.kill()
    writes = s.within(30, cold, WRITE, in_pool)
    s.expect("P109", outcomes(writes) == {"ENOSPC": 8}, f"overwrites of pool pages are refused: {outcomes(writes)}")
    s.expect("P15", all(w.done - w.sent >= 9.9 for w in writes), "only after the timeout")
    s.expect("P78", until(lambda: s.oversight.shows("NO_THIRD_RECORD", s.host), 30), "status says why")
    got = outcomes(s.within(15, local, WRITE, range(8)))
    s.expect("P13", got == {"ok": 8}, f"other swap-outs stay local: {got}")
    got = outcomes(s.each(cold, READ))
    s.expect("P18", got == {"ok": 3000}, f"pool pages are read: {got}")
    for member in s.etcd:
        member.start()
    s.settle(60)
    got = outcomes(s.within(30, cold, WRITE, in_pool))
    s.expect("P24", got == {"ok": 8}, f"with etcd they are taken again: {got}")


@scene()
def repair_without_the_host(s):
    def is_repaired(since):
        status = s.oversight.status(since)
        return status and not status["pool"]["single_copy_bytes"] and {problem["node"] for problem in status["problems"]} == {"host/0"}

    vm = s.full_vm("v", 4000)
    time.sleep(1)
    s.host.kill()
    for node in s.pool:
        s.lose_disk(node)
        since = now()
        until(lambda: is_repaired(since), 60)
    s.host.start()
    got = outcomes(s.each(vm, READ))
    s.expect("P4", got == {"ok": 4000}, f"all three pool disks were lost in turn while the host was down: {got}")


@scene()
def small_rollbacks(s):
    vm = s.full_vm("v", 3000)
    witnesses = {"etcd and the pool": [], "etcd": s.pool, "the pool": s.etcd, "nobody": s.pool + s.etcd}
    for seconds, (witness, silent) in itertools.product([1.2, 0], witnesses.items()):
        s.settle(30)
        s.each(vm, WRITE, range(8))
        time.sleep(1.5)
        with s.cut((s.host, node) for node in silent):
            with s.host.paused():
                s.host.copy_disk()
            writes = s.within(15, vm, WRITE, range(8))
            time.sleep(seconds)
            stop(s.campaign, s.host, reboot=True)
            change_disk(s.campaign, s.host, old=True)
        s.host.start()
        reads = s.each(vm, READ, range(8))
        s.expect("P27", all(read.error or read.seen == [write.number] for read, write in zip(reads, writes) if write.error == 0),
                 f"a reboot and a rollback by {seconds} s, in reach of {witness}: writes {outcomes(writes)}, reads {outcomes(reads)}")


@scene()
def with_one_node_dead(s):
    vm = s.full_vm("v", 3000)
    time.sleep(2)
    s.pool[2].kill()
    s.etcd[1].kill()
    s.restart(s.host, reboot=True)
    s.expect("P33", outcomes(s.within(20, vm, READ)) == {"ok": 3000}, "a rebooted host serves without one pool node and one member")
    for _ in range(2):
        s.each(vm, WRITE)
        time.sleep(3)
        in_pool = s.pool_pages(vm)
        s.lose_disk(s.host, reboot=True)
        got = outcomes(s.within(30, vm, READ))
        s.expect("P28", got.get("ok", 0) >= in_pool > 0, f"and recovers its {in_pool} pool pages without them: {got}")


def mount_a_disk(node):
    subprocess.run(["mount", "-t", "tmpfs", "disk", node.data], check=True)


def unmount_a_disk(node):
    subprocess.run(["umount", node.data], check=True)


@scene(hosts=2)
def wrong_disks(s):
    host, other_host = s.cluster.all("host")
    host.kill()
    mount_a_disk(host)
    host.start()
    vm = s.full_vm("v", 500)
    time.sleep(1)
    stopped = [host, other_host, *s.pool[:2]]
    for node in stopped:
        node.kill()
    secret = host.config.with_name("host.secret")
    right = secret.read_bytes()
    secret.write_bytes(other_host.config.with_name("host.secret").read_bytes())
    s.expect("P41", s.refuses_to_start(host), "a host refuses the wrong secret")
    secret.write_bytes(right)
    for node, other in (host, other_host), s.pool[:2], (host, s.pool[0]):
        own = node.nvm.read_bytes()
        shutil.copy(other.nvm, node.nvm)
        s.expect("P66", s.refuses_to_start(node), f"{node.name} refuses the disk of {other.name}")
        node.nvm.write_bytes(own)
    mount_a_disk(host)
    s.expect("P35", s.refuses_to_start(host), "a host refuses another, empty disk in the place of its own")
    unmount_a_disk(host)
    for node in stopped:
        node.start()
    s.settle(30)
    host.supervised = False
    host.nvm.unlink()
    s.expect("P35", "ok" not in outcomes(s.within(5, vm, WRITE, range(8))) and until(host.ended, 10), "it stops when its file is deleted")
    host.kill()
    unmount_a_disk(host)
    s.expect("P35", s.refuses_to_start(host), "it does not start while its disk is not mounted")


@scene(io_uring=False)
def failing_reads_are_tried(s):
    vm = s.full_vm("v", 128)
    s.restart(s.host)
    s.settle(30)
    with s.host.sick_disk("failing"):
        reads = [read for page in range(0, 128, 32) for read in s.each(vm, READ, [page])]
    shortest = min(read.done - read.sent for read in reads)
    s.expect("P90", outcomes(reads) == {"EIO": 4} and shortest >= 2, f"a read that fails is tried for 2 s: at least {shortest:.3f}")
    s.expect("P40", outcomes(s.each(vm, READ)) == {"ok": 128}, "and costs no page")


@scene()
def passing_damage(s):
    vm = s.full_vm("v", 500)
    s.restart(s.host)
    s.settle(30)
    blocks = s.host.blocks()
    copies = Counter(blocks.values())
    data = {at: block for at, block in blocks.items() if copies[block] == 1 and at not in s.host.superblocks()}
    s.host.overwrite({at: bytes(PAGE) for at in data})
    bad = outcomes(s.within(20, vm, READ, range(0, 500, 5)))
    s.host.overwrite(data)
    good = outcomes(s.within(20, vm, READ))
    s.expect("P40", "EIO" in bad and good == {"ok": 500}, f"damaged records: {bad}; when they read right again: {good}")
    results = []
    for at in s.host.superblocks() + [at for at in blocks if copies[blocks[at]] > 1 and at > PAGE][:12]:
        s.host.kill()
        s.host.overwrite({at: bytes(PAGE)})
        s.host.start()
        results.append(outcomes(s.within(20, vm, READ)) == {"ok": 500})
    s.expect("P38", all(results), "one block after another of the superblocks and the journal, with a start after each")


@scene(hosts=2)
def retired_host(s):
    host, other = s.cluster.all("host")
    s.full_vm("kept", 500)
    s.full_vm("gone", 3000, other)
    s.command("host", "drain", 0)
    s.lose_disk(host)
    s.settle(30)
    refused = s.command("vm", "add", "x", "--host", 0, "--size", "1MiB", "--quota", "1MiB")["code"] == 1
    s.expect("P63", refused, "a draining host admits nothing after the loss of its disk")
    s.command("host", "drain", 0, "--cancel")
    other.kill()
    removed = s.command("host", "rm", 1, "--force")["code"] == 0
    freed = until(lambda: s.oversight.status()["pool"]["used_bytes"] == 0, 20)
    s.expect("P47", removed and freed and s.full_vm("gone", 16), "a retired host's space and names come back")
    other.start(supervised=False)
    s.expect("P47", until(other.ended, 15), "it stops")


@scene()
def replaced_machine(s):
    host, vm = s.host, s.full_vm("v", 500)
    time.sleep(1.5)
    stop(s.campaign, host, reboot=True)
    former = host.twin(host.new_folder("former"), host.runtime)
    copy_folder(host.data, former.data)
    host.runtime = host.new_folder("run")
    host.configure(runtime=str(host.runtime))
    host.start(flags=["--take-over"])
    s.expect("P76", outcomes(s.within(20 + LEASE_WAIT_S, vm, READ)) == {"ok": 500}, "a host that moves with its disk loses nothing")
    s.each(vm, WRITE)
    time.sleep(1.5)
    host.kill()
    former.start(supervised=False)
    s.expect("P34", until(former.ended, 15), "the replaced machine stops")
    former.kill()
    host.start()
    s.expect("P34", outcomes(s.within(20, vm, READ)) == {"ok": 500}, "and its replacement has lost nothing")


@scene(hosts=2)
def host_rm_beside_vm_add(s):
    """A paused pool node slows `host rm`, and a VM is added meanwhile."""
    s.cluster.nodes["host/1"].supervised = False
    with s.pool[2].paused(), ThreadPoolExecutor(1) as threads:
        time.sleep(2)
        removal = threads.submit(s.command, "host", "rm", 1)
        time.sleep(0.7)
        added = s.command("vm", "add", "v", "--host", 1, "--size", "1MiB", "--quota", "1MiB")["code"] == 0
        removed = removal.result()["code"] == 0
    s.expect("P70", not (added and removed), f"`host rm` without --force takes no VM along: added {added}, removed {removed}")


@scene()
def host_adds_at_once(s):
    with ThreadPoolExecutor(8) as threads:
        results = list(threads.map(lambda number: s.command("host", "add", "--machine", address_of("host", number)), range(1, 9)))
    configs = [result["out"] for result in results if result["code"] == 0]
    s.expect("P70", configs and len(set(configs)) == len(configs), f"{len(configs)} hosts were added, and got {len(set(configs))} numbers")


@scene(hosts=2)
def keys(s):
    def answer(url, key):
        tls = ssl.create_default_context(cafile=s.cluster.dir / "keys/ca.crt")
        if key:
            tls.load_cert_chain(s.cluster.dir / f"{key}.crt", s.cluster.dir / f"{key}.key")
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls))
        try:
            return opener.open(url, timeout=5).status
        except urllib.error.HTTPError as error:
            return error.code
        except OSError:
            return None

    api, vm = f"https://{s.host.address}:7400/v1/vms", s.full_vm("a-telling-name", 3000)
    for suffix in "crt", "key":
        shutil.copy(s.cluster.dir / f"keys/scheduler.{suffix}", s.cluster.dir / f"stolen.{suffix}")
    admitted = [key for key in (None, "config/host1/host", "config/pool0/pool-node", "config/host0/host", "stolen") if answer(api, key) == 200]
    s.expect("P61", admitted == ["config/host0/host", "stolen"], f"a host admits its own key and the scheduler's: {admitted}")
    s.expect("P61", answer(f"https://{s.etcd[0].address}:7420/version", None) != 200, "etcd refuses a caller without a key")
    s.host.configure(vm_metrics=False)
    s.restart(s.host)
    s.settle(30)
    metrics = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{s.host.setting('metrics')}/metrics").read()
    s.expect("P83", vm.name.encode() not in metrics and vm.id.encode() not in metrics, "the metrics name no VM")
    s.command("keys", "revoke", "scheduler", "--force")
    s.expect("P61", until(lambda: answer(api, "stolen") != 200, 11), "a revoked key is refused within ten seconds")
    certificate = s.host.config.with_suffix(".crt")
    before, renewed = certificate.read_bytes(), s.command("keys", "renew")["code"] == 0
    got = outcomes(s.each(vm, WRITE) + s.each(vm, READ))
    s.expect("P82", renewed and certificate.read_bytes() != before and got.keys() == {"ok"} and s.settle(30)
             and not s.cluster.history.all("exit"), f"certificates are renewed with no restart: {got}")


def bytes_held_by(guest):
    """By the kernel's count."""
    pids = [str(guest.process.pid), *Path(f"/proc/{guest.process.pid}/task/{guest.process.pid}/children").read_text().split()]
    return max(fd.stat().st_blocks * 512 for pid in pids for fd in Path(f"/proc/{pid}/fd").iterdir() if "memfd" in os.readlink(fd))


@scene()
def limits(s):
    guest = Guest(s.cluster, s.add_vm("m", 4096, "memory"), 3000, 4, 1)
    until(lambda: guest.record["steps"] > 4096, 30)
    lowered = s.command("vm", "set", "m", "--resident", "4MiB", "--max", "5MiB")["code"] == 0
    shown = s.ask("host", "ls")[0]
    s.expect("P58", lowered and shown["memory_held_bytes"] <= shown["memory_budget_bytes"] == 4 * MIB,
             f"`vm set --resident` returns when the budget is in force: {shown['memory_held_bytes']}")
    s.restart(s.host)
    s.settle(30)
    time.sleep(2)
    held = bytes_held_by(guest)
    s.expect("P58", s.ask("vm", "show", "m")["resident_limit_bytes"] == 4 * MIB and held <= 4 * MIB, f"it outlives a restart: {held}")
    guest.ask_to_end()
    until(lambda: not guest.running(), 30)
    tight = s.add_vm("tight", 256, "tight", quota=128)
    writes = s.each(tight, WRITE, depth=64)
    s.expect("P21", outcomes(writes) == {"ok": 128, "ENOSPC": 128} and max(write.done - write.sent for write in writes) < 3,
             f"writes beyond the quota are refused at once: {outcomes(writes)}")
    time.sleep(1)
    s.lose_disk(s.host)
    lost = outcomes(s.each(tight, READ, range(128))).get("EIO", 0)
    s.expect("P22", lost and outcomes(s.each(tight, WRITE, range(128, 256))).get("ok") == lost, f"{lost} lost pages are not charged")


@scene(pool_nodes=4, pool_mib=40)
def drain_of_dead_records(s):
    """A few pages lose both copies, and are freed. A node that has their segments is then drained."""
    vm, (a, b) = s.full_vm("v", 6000), s.pool[:2]
    time.sleep(2)
    in_b = set(b.blocks().values())
    shared = [at for at, block in a.blocks().items() if block in in_b and block.count(0) < 60]
    a.overwrite({at: b"bad byte" for at in random.Random(1).sample(shared, 4)})
    s.lose_disk(b)
    s.settle(30)
    s.each(vm, TRIM, [read.page for read in s.each(vm, READ) if read.error])
    assert outcomes(s.each(vm, READ)) == {"ok": 6000}
    a.supervised = False
    s.oversight.insist("pool", "drain", 0)
    s.expect("P44", until(lambda: s.command("pool", "rm", 0)["code"] == 0, 100, 2), "a drain ends when every live page reads right")


@scene()
def one_link_in_the_pool(s):
    """The host reaches all three nodes, and fills its quota, which is within the third promise's 85%."""
    vm, stored, rng, got = s.add_vm("v", 9400), 7500, random.Random(1), Counter()
    s.each(vm, WRITE, range(stored))
    with s.cut(both_ways(s.pool[:1], s.pool[1:2])):
        began = now()
        while now() < began + 140 and not got["ENOSPC"]:  # Overwrites, and after 20 s a few new pages among them.
            new = range(stored, min(vm.pages, stored + 4 * (now() > began + 20)))
            got.update(outcomes(s.each(vm, WRITE, [*rng.sample(range(stored), 28), *new])))
            stored += len(new)
            time.sleep(0.02)
    s.expect("P16", not got["ENOSPC"], f"nothing is refused while one link in the pool is cut: {dict(got)}")


@scene()
def crawling_link(s):
    """A segment takes longer to send than a write is held."""
    vm = s.add_vm("v", 6000)
    s.each(vm, WRITE, range(4000))
    with s.cluster.network.slow(s.host, 0.05):
        got = outcomes(s.within(60, vm, WRITE, [*range(32), *range(4000, 6000)]))
    s.expect("P15", "ENOSPC" not in got, f"nothing is refused for a link of 50 kbit/s: {got}")
    s.expect("P24", outcomes(s.within(60, vm, READ)) == {"ok": 6000}, "every page reads once it is quick again")


@scene()
def no_link_in_the_pool(s):
    cold, fresh = s.full_vm("cold", 4000), s.add_vm("fresh", 2000)
    time.sleep(2)
    with s.cut(itertools.permutations(s.pool, 2)):
        time.sleep(3)
        got = outcomes(s.each(cold, WRITE, range(32)) + s.each(fresh, WRITE, give_up=True))
    s.expect("P16", got.keys() == {"ok"}, f"nothing is refused while the host reaches three nodes with room: {got}")


@scene(io_uring=False)
def failing_drive(s: Stage) -> None:
    def is_admitted(name: str) -> bool:
        return s.command("vm", "add", name, "--host", 0, "--size", "1MiB", "--quota", "1MiB")["code"] == 0

    vm = s.full_vm("v", 500)
    for how, kind in ("hung", WRITE), ("failing", READ):
        with s.host.sick_disk(how):
            s.within(5, vm, kind, range(64))
            s.expect("P130", until(lambda: s.oversight.shows("HOST_DISK_FAILED", s.host), 40), f"status shows a drive that is {how}")
            s.expect("P130", not is_admitted(how), "and its host admits no VM")
        s.expect("P130", until(lambda: is_admitted(how), 90, 1), "until it works again")
    s.expect("P40", outcomes(s.each(vm, READ)) == {"ok": 500}, "no page is lost")


@scene(pool_nodes=5)
def general_power_cut(s: Stage) -> None:
    def cut_power() -> None:
        for node in s.cluster.all():
            stop(s.campaign, node, reboot=True)

    def answers() -> dict[str, int]:
        return outcomes(read for read in s.within(5, vm, READ, range(0, vm.pages, 50)) if read.error is not None)

    vm = s.full_vm("v", 4000)
    cut_power()
    for node in s.host, *s.etcd, *s.pool[:-1]:
        node.start()
    time.sleep(LEASE_WAIT_S + 15)
    s.expect("P132", not answers(), "a host does not serve while one pool node is away")
    s.pool[-1].start()
    got = outcomes(s.within(LEASE_WAIT_S + 30, vm, READ))
    s.expect("P132", got == {"ok": 4000}, f"once that has answered, it needs no order: {got}")
    s.settle(60)
    with pool_pages_held_still(s.campaign, s.host) as in_pool:
        cut_power()
    change_disk(s.campaign, s.host)
    for node in s.cluster.all():
        node.start()
    time.sleep(LEASE_WAIT_S + 15)
    s.expect("P132", not answers(), "with a lost disk it waits")
    s.command("host", "trust-catalog", 0, "--force")
    got = outcomes(s.within(LEASE_WAIT_S + 30, vm, READ))
    s.expect("P132", got.get("ok", 0) >= in_pool[vm.serial][1] > 0, f"and on an order takes back its {in_pool[vm.serial][1]} pool pages: {got}")


@scene(pool_nodes=2, pool_mib=256)
def puts_without_permits(s: Stage) -> None:
    """The scene is the daemon of a new host. It sends more than fits on the link between two pool nodes, while the second's disk hangs.

    A pause would not do: after 0.4 s it can cost a heartbeat, and puts are then rightly refused.
    """
    def ask(node, epoch: int, number: int, body: bytes = b"") -> None:
        reply = call(sender, node, signed_request(sender, sender.number, epoch, number, body))
        assert not refusal_in(reply), refusal_in(reply)

    def refusals_of_puts(first: int, fenced: bool) -> Counter:
        bodies = (field(1, serial(1, first + count)) + checksummed(os.urandom(MIB), 2) + field(4, 1) for count in range(48))
        puts = [signed_request(sender, sender.number, 1, PUT_SEGMENT, body) for body in bodies]
        with ThreadPoolExecutor(1) as threads, s.pool[1].sick_disk("hung"):
            replies = threads.submit(calls, sender, s.pool[0], puts)
            time.sleep(0.7)
            if fenced:
                ask(s.pool[0], 2, READ_LEDGER)
        return Counter(refusal_in(reply) or "stored" for reply in replies.result())

    with spare_key(s.campaign, "host") as sender:
        for node in s.pool:
            ask(node, 1, READ_LEDGER)
            ask(node, 1, GRANT, field(2, 100 * MIB) + field(5, serial(1, 1)))
        got = refusals_of_puts(1, fenced=False)
        s.expect("P129", got == {"stored": 48}, f"puts that have waited for the partner are stored: {dict(got)}")
        got = refusals_of_puts(100, fenced=True)
        s.expect("P129", got.total() == 48 and got["stored"] <= 32, f"but not if their host was fenced meanwhile: {dict(got)}")
