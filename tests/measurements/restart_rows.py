"""Reports how long guests wait while the daemon of a full Kestrel host is replaced, and while it is restarted.

    python3 -m tests.measurements.restart_rows [--vms 30] [--gib 6] [--guests 10] [--held 10] [--only-replace]

Swap disks give the host its index, as in full_index_rows.py. Memory guests of 16 GiB each hold `--held` GiB, which a new
daemon must adopt. They all map the same pages, so they only ask to free one that they lack, but the host admits only as
many as its DRAM could hold. A small guest swaps and checks its pages throughout, and QEMU reads a swap disk.
It needs 16 GiB of TMPDIR.
"""

import argparse
import atexit
import os
import random
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from tests.harness.cluster import Cluster
from tests.harness.memory_guest import PAGE, MemoryGuest, sealed_memfd
from tests.harness.processes import is_running, wait_until
from tests.measurements.fio_rows import print_row
from tests.measurements.full_index_rows import HOST, allow_large_index, answers, fill

GIB = 2**30


def scattered_memory(held: int) -> int:
    """So many of every sixteen pages are present."""
    memory = sealed_memfd(16 * GIB)
    for offset in range(0, 16 * GIB, 16 * PAGE):
        os.pwrite(memory, bytes(held * PAGE), offset)
    return memory


def large_guest(cluster: Cluster, name: str, memory: int, held: int) -> Callable[[], None]:
    cluster.add_vm(name, size="16GiB", quota=f"{16 - held}GiB")
    guest = MemoryGuest(cluster.vm(name)["memory_socket"], 16 * GIB // PAGE, (held + 1) * GIB // PAGE, memory=memory)
    wait_until(lambda: guest.admitted or guest.stopped, "the host to answer")
    assert not guest.stopped, guest.stopped
    return lambda: guest.free(guest.pages - 1)


def small_guest(cluster: Cluster) -> Callable[[], None]:
    cluster.add_vm("small")
    guest, versions = MemoryGuest(cluster.vm("small")["memory_socket"], 4096, 256), [0] * 4096

    def change_next_page() -> None:
        page = random.randrange(guest.pages)
        assert guest.read(page) == versions[page].to_bytes(PAGE)
        versions[page] += 1
        guest.write(page, versions[page].to_bytes(PAGE))

    return change_next_page


def disk_guest(uri: str) -> Callable[[], None]:
    """QEMU's own client, which ends with this process."""
    options = f"driver=nbd,server.type=unix,server.path={uri.partition('socket=')[2]},reconnect-delay=600"
    qemu = subprocess.Popen(["qemu-io", "--image-opts", options], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    atexit.register(qemu.kill)

    def read_first_page() -> None:
        assert qemu.stdin and qemu.stdout
        print("read -P 0x78 0 4k", file=qemu.stdin, flush=True)
        assert "read 4096/4096" in qemu.stdout.readline()
        qemu.stdout.readline()

    return read_first_page


def longest_wait(access: Callable[[], None], done: threading.Event) -> float:
    longest = 0.0
    while not done.wait(0.005):
        began = time.monotonic()
        access()
        longest = max(longest, time.monotonic() - began)
    return longest


def measure(cluster: Cluster, accesses: list[Callable[[], None]], replaces: bool) -> None:
    done, old = threading.Event(), cluster.nodes[HOST]["pid"]
    with ThreadPoolExecutor(len(accesses)) as threads:
        waits = [threads.submit(longest_wait, access, done) for access in accesses]
        time.sleep(1)
        began = time.monotonic()
        if not replaces:
            cluster.kill(HOST)
        cluster.restart(HOST, extra=["--replace"] if replaces else [])
        wait_until(lambda: not is_running(old), "the old daemon to end")
        cluster.wait_healthy()
        took = time.monotonic() - began
        time.sleep(8)  # The new daemon ranks the guests' pages in the background.
        done.set()
    disk, small, *large = (wait.result() * 1000 for wait in waits)
    print_row("Replacing" if replaces else "Restarting", f"{took:.1f}", f"{disk:.0f}", f"{small:.0f}", f"{max(large):.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--vms", type=int, default=30)
    parser.add_argument("--gib", type=int, default=6)
    parser.add_argument("--guests", type=int, default=10)
    parser.add_argument("--held", type=int, default=10)
    parser.add_argument("--only-replace", action="store_true")
    options = parser.parse_args()
    with Cluster(etcd_nodes=1, host_nvm="16GiB", overbook=1000) as cluster:
        allow_large_index(cluster)
        uris = [cluster.add_vm(f"vm{vm}", size="16GiB", quota=f"{options.gib}GiB") for vm in range(options.vms)]
        fill(uris, options.gib)
        memory = scattered_memory(options.held)
        accesses = [disk_guest(uris[0]), small_guest(cluster)]
        accesses += [large_guest(cluster, f"guest{vm}", memory, options.held) for vm in range(options.guests)]
        for access in accesses:
            access()
        print("| | Seconds until healthy | A disk's longest wait, ms | The small guest's | The large ones' |\n|---|---|---|---|---|")
        for replaces in ((True,) if options.only_replace else (False, True)) * 3:
            measure(cluster, accesses, replaces)
        assert all(answers(uri, options.gib * GIB - PAGE) for uri in uris)


if __name__ == "__main__":
    main()
