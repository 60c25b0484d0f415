"""Times 4 KiB durable writes and reads with fio, on tierswap and on its peers, turn about.

    python3 tests/fio_rows.py [--rounds 3] [--seconds 2] [--threads 1 8]

It needs nbdkit and qemu-nbd. TMPDIR must be on a real disk. No latency is added to NVM, as the peers have none.
"""

import argparse
import contextlib
import json
import os
import subprocess
import tempfile
from pathlib import Path

from cluster import Cluster, run, wait_until

VMS, VM_MIB = 8, 64
ROWS = (("write", VMS, 16), ("read", VMS, 16), ("write", 1, 1), ("read", 1, 1))
PEERS = {
    "nbdkit": "nbdkit -f -U {socket} --filter=fua file {file} fuamode=force",
    "qemu-nbd": "qemu-nbd -t -f raw --cache=directsync --aio=native -k {socket} {file}",
}


@contextlib.contextmanager
def ours(threads):
    sizes = {"host_nvm": "2GiB", "host_dram": "64MiB"}
    with Cluster(etcd_nodes=1, threads=threads, nvm_read_us=0, nvm_write_us=0, **sizes) as cluster:
        yield [cluster.add_vm(f"vm{i}", size=f"{VM_MIB}MiB") for i in range(VMS)], [cluster.nodes["host/0"]["pid"]]


@contextlib.contextmanager
def peer(name):
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as servers:
        uris, pids = [], []
        for i in range(VMS):
            file, socket = Path(folder, f"{i}.raw"), Path(folder, f"{i}.socket")
            run("dd", "if=/dev/zero", f"of={file}", "bs=64k", f"count={VM_MIB * 16}", "conv=fsync")
            server = servers.enter_context(subprocess.Popen(PEERS[name].format(file=file, socket=socket).split()))
            servers.callback(server.kill)
            wait_until(socket.exists, name)
            uris.append(f"nbd+unix:///?socket={socket}")
            pids.append(server.pid)
        yield uris, pids


def fio(uris, *options):
    jobs = [option for uri in uris for option in ("--name=vm", f"--uri={uri}")]
    output = run("fio", "--output-format=json", "--ioengine=nbd", f"--size={VM_MIB}M", "--refill_buffers",
                 "--norandommap", "--randrepeat=0", "--group_reporting", *options, *jobs).stdout
    return json.loads(output[output.index("{") :])["jobs"][0]


def cpu_seconds(pids):
    stats = (Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split() for pid in pids)
    return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def measure(server, seconds):
    with server as (uris, pids):
        fio(uris, "--rw=write", "--bs=1M", "--iodepth=4")
        for verb, vms, depth in ROWS:
            before = cpu_seconds(pids)
            timing = ("--time_based", f"--runtime={seconds}")
            result = fio(uris[:vms], f"--rw=rand{verb}", "--bs=4k", f"--iodepth={depth}", *timing)[verb]
            cpu_us = (cpu_seconds(pids) - before) / result["total_ios"] * 1e6
            p50, p99 = (result["clat_ns"]["percentile"][f"{share}.000000"] / 1000 for share in (50, 99))
            yield f"{result['iops']:,.0f}; {p50:,.0f}/{p99:,.0f}; {cpu_us:.0f}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=2)
    parser.add_argument("--threads", type=int, nargs="+", default=[1, 8])
    options = parser.parse_args()
    headings = (f"{verb} {vms} x {depth}" for verb, vms, depth in ROWS)
    print("| A second; p50/p99 µs; CPU µs each", *headings, sep=" | ", end=" |\n|---|---|---|---|---|\n")
    for _ in range(options.rounds):
        servers = {f"tierswap, threads = {threads}": ours(threads) for threads in options.threads}
        for name, server in (servers | {name: peer(name) for name in PEERS}).items():
            print(f"| {name}", *measure(server, options.seconds), sep=" | ", end=" |\n", flush=True)


if __name__ == "__main__":
    main()
