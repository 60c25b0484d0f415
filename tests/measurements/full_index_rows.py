"""Gives one host the index of a full Kestrel host, and reports how long each kind of work then holds up its loop.

    python3 -m tests.measurements.full_index_rows [--vms 30] [--gib 6]

Each VM has 16 GiB and swaps out `--gib` of them. Every page is one byte repeated, so a record takes some 60 bytes and
the data fits a small disk; the index is as large as with real pages. A bystander reads a page every millisecond. The
whole takes about ten minutes, and 12 GiB of TMPDIR, which must be on a real disk.
"""

import argparse
import contextlib
import re
import threading
import time
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.nbd_client import PAGE, NbdClient
from tests.harness.processes import run, wait_until
from tests.measurements.fio_rows import print_row

HOST, CONTENTS = "host/0", b"x" * PAGE


def resident_mib(cluster):
    return int(re.search(r"VmRSS:\s*(\d+)", Path(f"/proc/{cluster.nodes[HOST]['pid']}/status").read_text())[1]) // 1024


@contextlib.contextmanager
def row(title, cluster, bystander):
    waits, done = [], threading.Event()

    def read():
        with NbdClient(bystander) as client:
            while not done.wait(0.001):
                asked = time.monotonic()
                assert client.read(0, PAGE) == CONTENTS
                waits.append(time.monotonic() - asked)

    reader, start = threading.Thread(target=read), time.monotonic()
    reader.start()
    try:
        yield
        took = time.monotonic() - start
        time.sleep(1)
    finally:
        done.set()
        reader.join()
    print_row(title, f"{took:.1f}", f"{max(waits) * 1000:.0f}", resident_mib(cluster))


def fill(uris, gib):
    jobs = [option for uri in uris for option in ("--name=vm", f"--uri={uri}")]
    run("fio", "--ioengine=nbd", "--rw=write", "--bs=1M", "--iodepth=2", f"--size={gib}G", "--buffer_pattern=0x78", *jobs,
        timeout=3600)


def answers(uri, offset):
    with contextlib.suppress(OSError), NbdClient(uri) as client:
        assert client.read(offset, PAGE) == CONTENTS
        return True


def allow_large_index(cluster: Cluster) -> None:
    # The default suits a disk that could hold these pages if they did not compress.
    config = cluster.config(HOST)
    config.write_text(re.sub(r"(?m)^(# )?index_memory = .*", 'index_memory = "16GiB"', config.read_text()))
    cluster.crash(HOST)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--vms", type=int, default=30)
    parser.add_argument("--gib", type=int, default=6)
    options = parser.parse_args()
    print("| | Seconds | The bystander's longest wait, ms | The daemon's memory, MiB |\n|---|---|---|---|")
    with Cluster(etcd_nodes=1, host_nvm="12GiB", overbook=1000) as cluster:
        allow_large_index(cluster)
        bystander = cluster.add_vm("bystander")
        with NbdClient(bystander) as client:
            assert client.write(0, CONTENTS) == 0
        with row("Adding the VMs", cluster, bystander):
            uris = [cluster.add_vm(f"vm{vm}", size="16GiB", quota=f"{options.gib}GiB") for vm in range(options.vms)]
        with row("Filling them", cluster, bystander):
            fill(uris, options.gib)
        with row("Status, a page map and a new quota", cluster, bystander):
            cluster.status()
            cluster.vm("vm0")
            cluster.command("vm", "set", "vm0", "--quota", f"{options.gib + 1}GiB")
        with row("Removing a VM", cluster, bystander):
            cluster.command("vm", "rm", "vm0")
        cluster.kill(HOST)
        start = time.monotonic()
        cluster.restart(HOST)
        wait_until(lambda: answers(uris[-1], options.gib * 2**30 - PAGE), "the host to serve")
        print_row("Restarting", f"{time.monotonic() - start:.1f}", "", resident_mib(cluster))


if __name__ == "__main__":
    main()
