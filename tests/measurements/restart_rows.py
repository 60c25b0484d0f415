"""Times a killed host daemon from its start to its first right answer, as its swap grows; and its CPU when idle.

    python3 -m tests.measurements.restart_rows [--gib 1 2 4 8] [--rounds 3]

TMPDIR must be on a real disk, with room for the largest size and a third more. Pages are incompressible, and
are written in a shuffled order, 64 KiB at a time. A cold start has none of the NVM file in the page cache.
"""

import argparse
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.nbd_client import NbdClient
from tests.harness.processes import PATIENCE_S
from tests.measurements.fio_rows import cpu_seconds

HOST, GIB, RUN, WRITERS, IDLE_S = "host/0", 2**30, 2**16, 8, 20
NOISE = os.urandom(RUN)


def run_at(vm, offset):
    return f"{vm:8}{offset:24}".encode() + NOISE[32:]


def fill(vm, uri):
    with NbdClient(uri) as client:
        for offset in random.sample(range(0, client.size, RUN), client.size // RUN):
            assert client.write(offset, run_at(vm, offset)) == 0


def answers(vm, uri):
    try:
        with NbdClient(uri) as client:
            offset = random.randrange(0, client.size, RUN)
            assert client.read(offset, RUN) == run_at(vm, offset)
            return True
    except OSError:
        return False


def forget_cached(folder):
    for path in filter(Path.is_file, Path(folder).rglob("*")):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def restart_ms(cluster, uris, cold):
    cluster.kill(HOST)
    if cold:
        forget_cached(cluster.nodes[HOST]["data"])
    start = time.monotonic()
    cluster.restart(HOST)
    for vm, uri in enumerate(uris):
        while not answers(vm, uri):
            assert time.monotonic() < start + PATIENCE_S, cluster.logs()
            time.sleep(0.002)
    return round((time.monotonic() - start) * 1000)


def idle_share(cluster):
    time.sleep(2)
    pids = [cluster.nodes[HOST]["pid"]]
    before = cpu_seconds(pids)
    time.sleep(IDLE_S)
    return (cpu_seconds(pids) - before) / IDLE_S


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gib", type=int, nargs="+", default=[1, 2, 4, 8])
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    print("| Swapped out | Warm, ms | Cold, ms |\n|---|---|---|")
    with Cluster(etcd_nodes=1, host_nvm=max(options.gib) * GIB * 5 // 4, overbook=100) as cluster:
        uris = []
        for gib in sorted(options.gib):
            new = range(len(uris), gib * WRITERS)
            uris += [cluster.add_vm(f"vm{vm}", size=GIB // WRITERS) for vm in new]
            with ThreadPoolExecutor(WRITERS) as writers:
                list(writers.map(fill, new, uris[new.start:]))
            cells = ([restart_ms(cluster, uris, cold) for _ in range(options.rounds)] for cold in (False, True))
            print(f"| {gib} GiB", *(", ".join(map(str, cell)) for cell in cells), sep=" | ", end=" |\n", flush=True)
        print(f"\nIdle with {len(uris)} VMs: {idle_share(cluster):.2%} of a core")


if __name__ == "__main__":
    main()
