"""Migrates several large guests off one host at once, and reports what that costs beside the same QEMUs unpaged.

    python3 -m tests.measurements.evacuation_rows [--guests 3] [--gib 4] [--filled 0.9] [--mbit 10000] [--pool-share 0.1] [--sharing machine]

The guests stand still. Their pages are samples of real VMs, and each keeps ten sixteenths of its memory. This program
stands in for their processors: it writes their pages in short runs, in a random order, so that those which are swapped
out lie among the others. It also plays one neighbour on each host, and times its accesses. --mbit limits each stream.
The source has no memory to lend. --sharing is the target's: with `machine` it has this machine's, and with `all` none either.
"""

import argparse
import contextlib
import ctypes
import multiprocessing
import random
import re
import subprocess
import time
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from tests.harness.cluster import Cluster
from tests.harness.idle_qemu import EMULATOR, QEMU, IdleQemu
from tests.harness.processes import ROOT
from tests.hypervisors.streaming_test import resident_pages

PAGE, MIB, GIB = 2**12, 2**20, 2**30
FIRST_PAGE = 256  # QEMU's firmware is below.
NEIGHBOUR_MIB = 256
LIBC = ctypes.CDLL(None)
RECORDED = subprocess.run(["zstd", "-dc", *sorted((ROOT / "workloads/pages").glob("vm-*"))], stdout=subprocess.PIPE, check=True).stdout
SAMPLE = b"".join(page for at in range(0, len(RECORDED), PAGE) if any(page := RECORDED[at:at + PAGE]))


class Ram:
    """A QEMU's RAM, from outside."""

    def __init__(self, qemu: IdleQemu, size: int) -> None:
        said = qemu.monitor("human-monitor-command", **{"command-line": "gpa2hva 0"})
        self.pid, self.address, self.pages = qemu.pid(), int(said.split()[-1], 16), size // PAGE

    def copy(self, call: Any, page: int, data: bytes) -> bytes:
        ours, theirs = ((ctypes.c_size_t * 2)(address or 0, len(data))
                        for address in (ctypes.cast(ctypes.c_char_p(data), ctypes.c_void_p).value, self.address + page * PAGE))
        assert call(self.pid, ours, 1, theirs, 1, 0) == len(data)
        return data

    def runs(self, filled: float) -> list[tuple[int, int]]:
        chance, page, runs = random.Random(1), FIRST_PAGE, []
        while page < self.pages * filled - 64:
            runs.append((page, chance.randint(1, 31)))
            page += runs[-1][1]
        chance.shuffle(runs)
        return runs

    def contents(self, page: int, count: int) -> bytes:
        first = page * PAGE % (len(SAMPLE) - 32 * PAGE)
        return SAMPLE[first:first + count * PAGE]

    def fill(self, filled: float) -> None:
        """This call pins its pages, as no processor does, so an eviction can lose its stores. Those are repeated."""
        runs = self.runs(filled)
        while runs:
            for page, count in runs:
                self.copy(LIBC.process_vm_writev, page, self.contents(page, count))
            runs = [run for run in runs if not self.is_right(*run)]

    def is_right(self, page: int, count: int) -> bool:
        return self.copy(LIBC.process_vm_readv, page, bytes(count * PAGE)) == self.contents(page, count)

    def check(self, filled: float) -> None:
        for page, count in sorted(self.runs(filled)):
            assert self.is_right(page, count), f"page {page} is wrong"


def play_neighbour(ram: Ram, waited: Any) -> None:
    chance = random.Random(2)
    pages = chance.sample(range(FIRST_PAGE, ram.pages), ram.pages - FIRST_PAGE)

    def time_of(page: int) -> float:
        began = time.perf_counter()
        ram.copy(LIBC.process_vm_readv, page, bytes(8))
        return time.perf_counter() - began

    while True:
        time_of(pages[0])  # After a sleep the call itself is slow.
        page = pages[int(len(pages) * chance.random() ** 8)]
        waited.value += time_of(page) - time_of(page)
        time.sleep(0.001)


def migrate(pairs: list[tuple[IdleQemu, IdleQemu]], cluster: Cluster, mbit: int) -> float:
    began = time.monotonic()
    for source, target in pairs:
        uri = f"unix:{cluster.scratch}/stream{source.pid()}"
        source.monitor("migrate-set-parameters", **{"max-bandwidth": mbit * 125_000})
        source.monitor("migrate-set-capabilities", capabilities=[{"capability": "return-path", "state": True}])  # As libvirt does.
        target.monitor("migrate-incoming", uri=uri)
        source.monitor("migrate", uri=uri)
    for qemu in (qemu for pair in pairs for qemu in pair):
        while (status := qemu.monitor("query-migrate").get("status")) != "completed":
            assert status != "failed"
            time.sleep(0.01)
    return time.monotonic() - began


def swap_outs(cluster: Cluster, host: str) -> float:
    with urllib.request.urlopen(f"http://{cluster.nodes[host]['metrics']}/metrics") as answer:
        return sum(map(float, re.findall(r"(?m)^tierswap_swap_out_seconds_count\S* (.*)", answer.read().decode())))


def measure(options: argparse.Namespace, cluster: Cluster, is_paged: bool, stack: contextlib.ExitStack) -> None:
    def start(name: str, size: int, host: int, *more: str) -> IdleQemu:
        command = EMULATOR if is_paged else QEMU, "-name", name, "-uuid", uuid.uuid5(uuid.NAMESPACE_DNS, name), "-m", size // MIB, *more
        return stack.enter_context(IdleQemu(cluster, command, host))

    size, threads = options.gib * GIB, stack.enter_context(ThreadPoolExecutor())
    waits = [multiprocessing.Value("d", 0.0, lock=False) for _ in range(2 if is_paged else 0)]
    for host, waited in enumerate(waits):
        ram = Ram(start(f"neighbour{host}", NEIGHBOUR_MIB * MIB, host), NEIGHBOUR_MIB * MIB)
        ram.fill(1)
        (player := multiprocessing.Process(target=play_neighbour, args=(ram, waited))).start()
        stack.callback(player.kill)
    sources = [start(f"guest{n}", size, 0) for n in range(options.guests)]
    list(threads.map(lambda qemu: Ram(qemu, size).fill(options.filled), sources))
    targets = [start(f"guest{n}", size, 1, "-incoming", "defer") for n in range(options.guests)]
    for target in targets:
        target.monitor("migrate-set-capabilities", capabilities=[{"capability": "events", "state": True}])
    if not is_paged:
        print(f"unpaged: {migrate(list(zip(sources, targets)), cluster, options.mbit):.2f} s")
        return

    def stalls_during(action: Any) -> str:
        began, before = time.monotonic(), [waited.value for waited in waits]
        action()
        return " and ".join(f"{(waited.value - first) / (time.monotonic() - began):.2%}" for waited, first in zip(waits, before))

    time.sleep(1)
    calm = stalls_during(lambda: time.sleep(3))
    vms = [cluster.vm(f"guest{n}@0") for n in range(options.guests)]
    hot = [resident_pages(source.pid()) for source in sources]
    outs = swap_outs(cluster, "host/0")
    busy = stalls_during(lambda: print(f"paged: {migrate(list(zip(sources, targets)), cluster, options.mbit):.2f} s"))
    outs = swap_outs(cluster, "host/0") - outs
    time.sleep(1)

    def share_of_hot(qemus: list[IdleQemu]) -> float:
        return sum(len(pages & resident_pages(qemu.pid())) for pages, qemu in zip(hot, qemus)) / sum(map(len, hot))

    print(f"swapped out before: {sum(vm['used_bytes'] for vm in vms) // MIB} MiB, of which {sum(vm['pool_bytes'] for vm in vms) // MIB} in the pool")
    print(f"written on the source, with its neighbour's: {outs * PAGE / size / options.guests:.2%} of the guests' pages")
    print(f"of the resident pages, still resident: {share_of_hot(sources):.1%} on the source, {share_of_hot(targets):.1%} on the target")
    print(f"resident: {sum(map(len, hot)) * PAGE // MIB} MiB before, {sum(len(resident_pages(each.pid())) for each in targets) * PAGE // MIB} on the target")
    print(f"stall of the neighbours on the source and the target: {calm} before, {busy} meanwhile")
    list(threads.map(lambda qemu: Ram(qemu, size).check(options.filled), targets))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name, default in ("guests", 3), ("gib", 4), ("filled", 0.9), ("mbit", 10000), ("pool-share", 0.1), ("sharing", "machine"):
        parser.add_argument(f"--{name}", type=type(default), default=default)
    options = parser.parse_args()
    total_mib = options.guests * options.gib * 1024
    # The sample packs to about a third.
    nvm_mib = 96 + int(total_mib * max(options.filled - 0.625, 0.1) * (1 - options.pool_share) * 0.4)
    with Cluster(hosts=2, etcd_nodes=1, host_dram="64MiB", host_nvm=f"{nvm_mib}MiB", pool_node_nvm=f"{total_mib // 2}MiB", overbook=4) as cluster:
        cluster.node("host/1").configure(sharing=options.sharing)
        cluster.kill("host/1")
        cluster.restart("host/1")
        cluster.wait_healthy()
        # The first round only makes the machine, which may be a VM, touch its own memory.
        for is_paged in False, False, True:
            with contextlib.ExitStack() as stack:
                measure(options, cluster, is_paged, stack)


if __name__ == "__main__":
    main()
