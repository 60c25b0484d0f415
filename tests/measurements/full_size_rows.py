"""Runs workloads/full-size.toml, and reports from outside what its large guests cost the host daemon.

    python3 -m tests.measurements.full_size_rows [--guests 4] [--gib 16] [--resident-mib N] [--churn] [--neighbour]

By default each guest keeps ten sixteenths of its memory. Its pages pack to 350 bytes, so that 11 GiB of TMPDIR are
enough; that must be on a real disk. The longest turn is the daemon's own metric, of the last minute or two.

With --churn the guests use all their pages at random and flat out. Small ones are soon as they would be after a long
time: most pages have been out, and those that are out lie among the others.

With --neighbour the daemon is not killed. A further guest of 10 GiB is changed, attached again and removed instead.
"""

import argparse
import ctypes
import json
import os
import random
import re
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

from tests.harness.memory_guest import PAGE, MemoryGuest
from tests.harness.processes import ROOT, TIERSWAP, tierswap, wait_until
from tests.measurements.fio_rows import print_row

MIB, GIB = 2**20, 2**30
FIXED_BYTES = 64 * MIB


def write_scenario(folder, options):
    sample = folder / "small.pages"
    sample.write_bytes(b"".join(os.urandom(300).ljust(PAGE, b"\0") for _ in range(256)))
    text = (ROOT / "workloads" / "full-size.toml").read_text().replace('"traces/', f'"{ROOT}/workloads/traces/')
    size = f'"{options.gib}GiB"'
    changes = {"contents": f'"{sample}"', "per_host": options.guests, "memory": size, "quota": size,
               "resident": f'"{options.resident_mib or options.gib * 640}MiB"', "pool_node_nvm": '"1GiB"\noverbook = 1000'}
    if options.churn or options.gib < 16:  # The scenario's own trace needs 16 GiB.
        pages, trace = options.gib * GIB // PAGE, folder / "uniform.csv"
        accesses = range(4 * pages if options.churn else 100_000)
        trace.write_text("time_us,op,page\n" + "".join(
            f"{at * 1000},{'RRRW'[at % 4]},{random.randrange(pages)}\n" for at in accesses))
        changes |= {"trace": f'"{trace}"', "speed": 0 if options.churn else 1}
    for key, value in changes.items():
        text = re.sub(rf"(?m)^{key} = .*", f"{key} = {value}", text)
    (folder / "scenario.toml").write_text(text.partition("[[faults]]")[0] if options.neighbour else text)
    return folder / "scenario.toml"


class Host:
    def __init__(self, manifest):
        self.dir = manifest.parent
        self.node = next(node for node in json.loads(manifest.read_text())["nodes"] if node["name"] == "host/0")

    def command(self, *arguments):
        return tierswap(*arguments, "--cluster", self.dir).stdout

    def metric(self, name, label):
        with urllib.request.urlopen(f"http://{self.node['metrics']}/metrics") as answer:
            return float(re.search(rf'(?m)^tierswap_{name}{{.*"{label}".*}} (.*)', answer.read().decode())[1])

    def print_row(self, title, seconds=""):
        status = Path(f"/proc/{self.node['pid']}/status").read_text()
        memory = int(re.search(r"VmRSS:\s*(\d+)", status)[1]) * 1024 - self.metric("tier_used_bytes", "dram")
        out = sum(vm["size_bytes"] - vm["resident_bytes"] for vm in json.loads(self.command("status", "--json"))["vms"])
        print_row(title, seconds, f"{self.metric('loop_longest_turn_seconds', 'shard') * 1000:.0f}", int(memory // MIB),
                  f"{(memory - FIXED_BYTES) / out:.2%}")

    def time(self, title, work):
        start = time.monotonic()
        work()
        took = time.monotonic() - start
        time.sleep(3)
        self.print_row(title, f"{took:.1f}")


def add_neighbour(host):
    """Its resident pages have been read back, so each has a swap-cache copy."""
    host.command("vm", "add", "neighbour", "--host", 0, "--size", "10GiB", "--quota", "10GiB")
    path = json.loads(host.command("vm", "show", "neighbour", "--json"))["memory_socket"]
    guest = MemoryGuest(path, 10 * GIB // PAGE, 4 * GIB // PAGE)
    ctypes.memset(guest.address, 1, 10 * GIB)
    assert not ctypes.CDLL(None).memchr(ctypes.c_void_p(guest.address), 0, ctypes.c_size_t(4 * GIB))
    return guest


def disturb(host, guest):
    def attach_again():
        guest.hang_up()
        assert guest.read(guest.first_absent_page()) == b"\1" * PAGE

    host.time("Status and a page map", lambda: (host.command("status"), host.command("vm", "show", "neighbour")))
    host.time("A lower quota", lambda: host.command("vm", "set", "neighbour", "--quota", "8GiB"))
    host.time("A lower limit", lambda: host.command("vm", "set", "neighbour", "--resident", "3GiB"))
    host.time("Detaching and attaching", attach_again)
    host.time("Removing it", lambda: host.command("vm", "rm", "neighbour", "--force"))
    guest.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--guests", type=int, default=4)
    parser.add_argument("--gib", type=int, default=16)
    parser.add_argument("--resident-mib", type=int)
    parser.add_argument("--churn", action="store_true")
    parser.add_argument("--neighbour", action="store_true")
    options = parser.parse_args()
    print("| | Seconds | Longest turn, ms | Memory beyond the DRAM tier, MiB | Less 64 MiB, of what is out |\n|---|---|---|---|---|")
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        log = folder / "log"
        argv = [TIERSWAP, "bench", write_scenario(folder, options), "--dir", folder]
        with log.open("w") as progress, subprocess.Popen(argv, stderr=progress) as bench:
            def await_progress(pattern):
                wait_until(lambda: re.search(pattern, log.read_text()) or bench.poll() is not None, log.read_text, 3600)
                assert bench.poll() is None, log.read_text()

            try:
                await_progress("warm-up")
                host = Host(next(folder.glob("*/cluster/cluster.json")))
                guest = add_neighbour(host) if options.neighbour else None
                await_progress(r"\d+ of 80 s:")
                host.print_row("Warm")
                if guest:
                    disturb(host, guest)
                else:
                    await_progress(r"4\d of 80 s:")
                    host.print_row("Running")
            except BaseException:
                bench.terminate()
                raise


if __name__ == "__main__":
    main()
