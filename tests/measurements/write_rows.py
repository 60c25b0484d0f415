"""Times one swap disk's durable writes with fio: to local pages, after a rest, and to pages in the pool.

    python3 -m tests.measurements.write_rows [--seconds 2] [tierswap] [nbdkit] [qemu-nbd]

It prints a row for each server, in about a minute in all. TMPDIR must be on a real disk. No latency is added to NVM.
"""

import argparse
from typing import Any

from tests.harness.cluster import Cluster
from tests.measurements.fio_rows import PEERS, VM_MIB, fio, peer, print_row

REST_US = 50_000
HOST_NVM_MIB, POOLED_VM_MIB = 256, 1024


def fill(uri: str, mib: int) -> str:
    return f"{fio([uri], '--rw=write', '--bs=1M', '--iodepth=4', f'--size={mib}M')['write']['iops']:,.0f}"


def write(uri: str, seconds: int, *options: str) -> dict[str, Any]:
    return fio([uri], "--rw=randwrite", "--bs=4k", "--time_based", f"--runtime={seconds}", *options)["write"]


def rates(uri: str, seconds: int, mib: int) -> list[str]:
    return [f"{write(uri, seconds, f'--iodepth={depth}', f'--size={mib}M')['iops']:,.0f}" for depth in (1, 32)]


def local_cells(uri: str, seconds: int) -> list[str]:
    fill(uri, VM_MIB)
    rested = write(uri, seconds, f"--thinktime={REST_US}")["clat_ns"]["percentile"]["50.000000"]
    return [*rates(uri, seconds, VM_MIB), f"{rested / 1000:,.0f}"]


def cells(server: str, seconds: int) -> list[str]:
    if server in PEERS:
        with peer(server) as (uris, _):
            return [*local_cells(uris[0], seconds), "", "", ""]
    sizes = {"host_nvm": f"{HOST_NVM_MIB}MiB", "pool_node_nvm": f"{POOLED_VM_MIB}MiB"}
    with Cluster(etcd_nodes=1, nvm_read_us=0, nvm_write_us=0, **sizes) as cluster:
        local = local_cells(cluster.add_vm("local", size=f"{VM_MIB}MiB"), seconds)
        pooled = cluster.add_vm("pooled", size=f"{POOLED_VM_MIB}MiB")
        return [*local, fill(pooled, POOLED_VM_MIB), *rates(pooled, seconds, POOLED_VM_MIB)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("servers", nargs="*", default=["tierswap", *PEERS])
    parser.add_argument("--seconds", type=int, default=2)
    options = parser.parse_args()
    if unknown := set(options.servers) - {"tierswap", *PEERS}:
        parser.error(f"no server is named {unknown.pop()}")
    headings = ("", "Depth 1, a second", "Depth 32", "After a rest, µs", "Filling, MiB/s", "Pool pages, depth 1", "Depth 32")
    print_row(*headings)
    print("|---" * len(headings) + "|")
    for server in options.servers:
        print_row(server, *cells(server, options.seconds))


if __name__ == "__main__":
    main()
