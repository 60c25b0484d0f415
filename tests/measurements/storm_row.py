"""Plays scenarios one after another, and prints the figures of each on one line.

    python3 -m tests.measurements.storm_row [--detail] [--keep-json DIR] "kestrel-week --steady-drive" "my.toml --bare-disk" ...

Each argument is a scenario, by its name in workloads/ or as a file, and its options for `bench`. A line reads:

    stall    of the storming guests, in percent; then in their first second, after it, and in the worst tenth
             of the storm (#1 to #10); then its three main causes. With no storm, it is of all guests
    out      the swap-outs' p99.9, in ms
    wait     the longest of any guest, in ms
    by       the bystanders' fault p99, in ms
    wear     NVM bytes written for each dirty byte
    pp       ping-pong, in percent of the bytes written
    bad      pages that were wrong, lost and refused, and promises that were broken
    loop     how busy the host's loop was during the storm, in percent
    work     the cores that its workers used
    drive    how busy its drive was, in percent, and the MB/s that it wrote and read
    pool     the MB/s that a pool node's drive wrote
    rested   with --rest, the MB/s that the bare disk took just before the storm
    steal    the processor seconds that a hypervisor withheld during the whole run. Tens of them can spoil it

With --detail, a storm gets a second line:

    took     the seconds after which half, nine tenths and all of its guests were done, and how many never were
    tenths   their stall in each tenth, in percent
    fault    their waits' p50 and p99, in microseconds
    out      the swap-outs' p50, in ms
    cores    what a host and the whole pool used
    full     local NVM at the start, in percent
"""

import argparse
import json
import os
import shlex
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from tests.harness.processes import ROOT, TIERSWAP

Figures = dict[str, Any]


def stall(guests: Figures) -> str:
    shares = guests["stall"]
    text = f"stall {100 * shares['mean']:.2f}"
    if tenths := shares.get("tenths"):
        text += (f" 1st {100 * shares['first_second']:.1f} rest {100 * shares['rest']:.1f}"
                 f" tenth {100 * max(tenths):.1f}#{tenths.index(max(tenths)) + 1}")
    causes = sorted(((cause["stall"], name) for name, cause in guests["stall_by_cause"].items()), reverse=True)
    return text + " (" + " ".join(f"{name[:5]} {100 * share:.1f}" for share, name in causes[:3]) + ")"


def load(used: Figures) -> str:
    """The loop is the busiest of the threads that keep the program's name."""
    threads, drives = used["host_threads"], used["drives"]
    work = sum(kind["cores"] for name, kind in threads.items() if name.startswith("worker"))
    text = f"loop {100 * threads[Path(TIERSWAP).name]['busiest']:.0f} work {work:.1f}"
    if drive := drives.get("host", drives.get("shared")):
        text += (f" drive {100 * drive['busy']:.0f} w{drive['written_bytes_per_second'] / 1e6:.0f}"
                 f" r{drive['read_bytes_per_second'] / 1e6:.0f}")
    if pool := drives.get("pool"):
        text += f" pool w{pool['written_bytes_per_second'] / 1e6:.0f}"
    return text


def row(figures: Figures) -> str:
    storm, written = figures["storm"], figures["bytes"]
    bystanders = storm["bystanders"] if storm else figures
    parts = [stall(storm or figures),
             f"out {figures['swap_out_us']['p999'] / 1e3:.0f} wait {figures['fault_us']['max'] / 1e3:.0f}",
             f"by {bystanders['fault_us']['p99'] / 1e3:.2f}",
             f"wear {written['nvm_written'] / max(written['dirty'], 1):.2f}",
             f"pp {100 * written['pingpong'] / max(written['nvm_written'], 1):.1f}",
             f"bad {figures['wrong']}/{figures['lost']}/{figures['refused']}/{len(figures['broken_promises'])}"]
    if storm and storm["load"]:
        parts.append(load(storm["load"]))
    if rate := figures["rested_disk_bytes_per_second"]:
        parts.append(f"rested {rate / 1e6:.0f}")
    return " ".join(parts)


def detail(figures: Figures) -> str:
    storm = figures["storm"]
    took, faults = storm["took_s"], storm["fault_us"]
    text = (f"took {took['p50']:.2f}/{took['p90']:.2f}/{took['max']:.2f}/{storm['unfinished']} tenths "
            + " ".join(f"{100 * share:.0f}" for share in storm["stall"]["tenths"])
            + f" fault {faults['p50']:.0f}/{faults['p99']:.0f} out {figures['swap_out_us']['p50'] / 1e3:.0f}")
    if not (used := storm["load"]):
        return text
    host_cores = sum(threads["cores"] for threads in used["host_threads"].values())
    return f"{text} cores {host_cores:.1f}+{used['pool_cores']:.1f} full {100 * figures['local_fullness']['start']:.0f}"


def stolen_seconds() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def play(run: str, result: Path, in_detail: bool) -> bool:
    scenario, *options = shlex.split(run)
    file = scenario if scenario.endswith(".toml") else ROOT / "workloads" / f"{scenario}.toml"
    stolen_before = stolen_seconds()
    done = subprocess.run([TIERSWAP, "bench", file, *options, "--json", result], capture_output=True, text=True)
    if result.exists():
        figures = json.loads(result.read_text())
        line = f"{row(figures)} steal {stolen_seconds() - stolen_before:.0f}"
        if in_detail and figures["storm"]:
            line += f"\n  {detail(figures)}"
    else:
        line = f"FAILED: {done.stderr.strip()[-200:]}"
    print(f"{Path(scenario).stem}: {line}", flush=True)
    return done.returncode == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--keep-json", type=Path, metavar="DIR", help="keep all figures in a new folder under this one")
    parser.add_argument("--detail", action="store_true", help="add the second line")
    parser.add_argument("runs", nargs="+", metavar="RUN")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="storm-") as folder:
        if arguments.keep_json:
            arguments.keep_json.mkdir(parents=True, exist_ok=True)
            folder = tempfile.mkdtemp(prefix="storm-", dir=arguments.keep_json)
        passed = [play(run, Path(folder, f"{number}.json"), arguments.detail) for number, run in enumerate(arguments.runs)]
    sys.exit(0 if all(passed) else 1)


if __name__ == "__main__":
    main()
