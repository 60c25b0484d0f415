"""Plays a storm, and prints its figures on one line, with the storming guests and the bystanders apart.

    python3 -m tests.measurements.storm_row workloads/kestrel.toml [--bare-disk] [OTHER OPTIONS OF bench]

Stall is in percent, and times are in milliseconds. `cpu` is the hosts' and the pool's microseconds for a swap-out.
"""

import json
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path
from typing import Any

from tests.harness.processes import TIERSWAP

STORM_TRACES = ("rush", "surge")
IDLE_GUESTS = ("uniform x0.0001", "surge flat out")


def mean_stall(groups: list[dict[str, Any]]) -> float:
    return 100 * sum(group["stall"]["mean"] for group in groups) / max(len(groups), 1)


def main_causes(groups: list[dict[str, Any]]) -> str:
    causes: Counter[str] = Counter()
    for group in groups:
        causes.update({name: 100 * cause["stall"] / len(groups) for name, cause in group["stall_by_cause"].items()})
    return " ".join(f"{name[:6]} {stall:.1f}" for name, stall in causes.most_common(3))


def row(figures: dict[str, Any]) -> str:
    active = [group for group in figures["groups"] if group["label"] not in IDLE_GUESTS]
    storm = [group for group in active if group["label"].startswith(STORM_TRACES)]
    others = [group for group in active if group not in storm]
    outs, fullness, written = figures["swap_out_us"], figures["local_fullness"], figures["bytes"]
    pages, pool_seconds = max(outs["count"], 1), figures["pool_cpu_seconds"]
    return (f"storm {mean_stall(storm):.1f} ({main_causes(storm)}) wait {figures['fault_us']['max'] / 1e3:.0f}; "
            f"outs {outs['count'] // 1000}k p50/999/max {outs['p50'] / 1e3:.0f}/{outs['p999'] / 1e3:.0f}/{outs['max'] / 1e3:.0f}; "
            f"by {mean_stall(others):.1f} p99 {max((group['fault_us']['p99'] for group in others), default=0) / 1e3:.2f}; "
            f"full {fullness['start']:.0%}-{fullness['peak']:.0%}; "
            f"cpu {(figures['cpu_seconds'] - pool_seconds) / pages * 1e6:.0f}+{pool_seconds / pages * 1e6:.0f}; "
            f"wear {written['nvm_written'] / max(written['dirty'], 1):.2f}; bad {figures['wrong'] + figures['lost'] + figures['refused']}")


def main() -> None:
    with tempfile.TemporaryDirectory(prefix="storm-") as folder:
        figures = Path(folder, "figures.json")
        subprocess.run([TIERSWAP, "bench", *sys.argv[1:], "--json", figures], check=True, stdout=subprocess.DEVNULL)
        print(row(json.loads(figures.read_text())))


if __name__ == "__main__":
    main()
