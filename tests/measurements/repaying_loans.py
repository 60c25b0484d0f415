"""How fast guests repay the machine's loans, beside how fast a process takes memory. It prints one line, in MiB a second.

    python3 -m tests.measurements.repaying_loans

A cap calls the loans in, so the machine is never short. The first round writes every page, and in the second each has a stored copy.
"""

import mmap
import subprocess
import time

from tests.harness.bare_guests import MIB
from tests.harness.cluster import Cluster
from tests.harness.memory_guest import PAGE, MemoryGuest
from tests.harness.processes import ROOT

GUESTS, GUEST_MIB = 4, 384
CAP_MIB = GUESTS * GUEST_MIB // 8
MADV_POPULATE_WRITE = 23


def taking_rate(advice: int) -> float:
    with mmap.mmap(-1, 1024 * MIB, mmap.MAP_PRIVATE) as memory:
        memory.madvise(advice)
        began = time.monotonic()
        memory.madvise(MADV_POPULATE_WRITE)
        return 1024 / (time.monotonic() - began)


def repaying_rate(cluster: Cluster, guests: list[MemoryGuest]) -> float:
    def held_mib() -> float:
        return sum(guest.resident_pages() for guest in guests) * PAGE / MIB

    cluster.command("host", "set", 0, "--memory-cap", CAP_MIB * MIB, "--no-wait")
    first, began = held_mib(), time.monotonic()
    while held_mib() > 2 * CAP_MIB:
        time.sleep(0.01)
    rate = (first - held_mib()) / (time.monotonic() - began)
    cluster.command("host", "set", 0, "--memory-cap", 0)
    return rate


def main() -> None:
    sample = subprocess.check_output(["zstd", "-dc", ROOT / "workloads/pages/vm-shop.pages.zst"])
    pages = GUEST_MIB * MIB // PAGE
    with Cluster(sharing="machine", etcd_nodes=1, pool_nodes=0, host_dram=0, host_nvm=f"{GUESTS * GUEST_MIB * 5 // 4}MiB") as cluster:
        guests = []
        for name in (f"vm{number}" for number in range(GUESTS)):
            cluster.add_vm(name, size=pages * PAGE)
            guests.append(MemoryGuest(cluster.vm(name)["memory_socket"], pages, pages // 8))
            for page in range(pages):
                start = page * PAGE % len(sample)
                guests[-1].write(page, sample[start:start + PAGE])
        changed = repaying_rate(cluster, guests)
        for guest in guests:
            for page in range(pages):
                guest.read(page)
        unchanged = repaying_rate(cluster, guests)
        for guest in guests:
            guest.close()
    print(f"repaid: changed pages {changed:.0f}, unchanged {unchanged:.0f}; "
          f"taken by one thread: small pages {taking_rate(mmap.MADV_NOHUGEPAGE):.0f}, huge {taking_rate(mmap.MADV_HUGEPAGE):.0f}")


if __name__ == "__main__":
    main()
