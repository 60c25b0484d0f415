"""Times 4 KiB durable writes and reads with fio, on tierswap and on its peers, turn about.

    python3 -m tests.measurements.fio_rows [--rounds 3] [--seconds 2]

It prints every run, and then the ratios, each taken within one round. That takes about two minutes.
It needs nbdkit and qemu-nbd. TMPDIR must be on a real disk. No latency is added to NVM, as the peers have none.
"""

import argparse
import contextlib
import json
import os
import subprocess
import tempfile
from pathlib import Path
from typing import NamedTuple

from tests.harness.cluster import Cluster
from tests.harness.processes import run, wait_until

VMS, VM_MIB = 8, 64
ROWS = (("write", VMS, 16), ("read", VMS, 16), ("write", 1, 1), ("read", 1, 1))
PEERS = {
    "nbdkit": "nbdkit -f -U {socket} --filter=fua file {file} fuamode=force",
    "qemu-nbd": "qemu-nbd -t -f raw --cache=directsync --aio=native -k {socket} {file}",
}


class Run(NamedTuple):
    rate: float
    p50_us: float
    p99_us: float
    cpu_us: float

    def __str__(self):
        return f"{self.rate:,.0f}; {self.p50_us:,.0f}/{self.p99_us:,.0f}; {self.cpu_us:.1f}"


@contextlib.contextmanager
def ours():
    sizes = {"host_nvm": "2GiB", "host_dram": "64MiB"}
    with Cluster(etcd_nodes=1, nvm_read_us=0, nvm_write_us=0, **sizes) as cluster:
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
    return json.loads(output[output.index("{"):])["jobs"][0]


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
            yield Run(result["iops"], p50, p99, cpu_us)


def print_row(*cells):
    print("|", " | ".join(map(str, cells)), "|", flush=True)


def print_headings(corner):
    print()
    print_row(corner, *(f"{verb} {vms} x {depth}" for verb, vms, depth in ROWS))
    print("|---" * (len(ROWS) + 1) + "|")


def print_ratios(name, rounds, figure):
    """Our figure over that of the faster peer, in each row and round."""

    def ratio(runs, row):
        fastest = max((runs[other][row] for other in PEERS), key=lambda run: run.rate)
        return f"{getattr(runs['tierswap'][row], figure) / getattr(fastest, figure):.2f}"

    print_row(name, *(", ".join(ratio(runs, row) for runs in rounds) for row in range(len(ROWS))))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=2)
    options = parser.parse_args()

    print_headings("A second; p50/p99 µs; CPU µs each")
    rounds = [{} for _ in range(options.rounds)]
    for runs in rounds:
        for server in ("tierswap", *PEERS):
            runs[server] = list(measure(peer(server) if server in PEERS else ours(), options.seconds))
            print_row(server, *runs[server])

    print_headings("Over the best peer")
    for name, figure in (("Rate", "rate"), ("p99", "p99_us"), ("CPU", "cpu_us")):
        print_ratios(name, rounds, figure)


if __name__ == "__main__":
    main()
