"""Plays `workloads/uneven.toml` faster and faster, and reports how many swap-outs its nearly full hosts still do.

    python3 -m tests.measurements.overload_rows [SPEED ...]

Each speed takes about a minute. It fails if a faster run does less than 80% of the best rate so far.
"""

import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path

from tests.harness.processes import ROOT, TIERSWAP

OFFERED_AT_SPEED_ONE = 25 * 1000 * 0.375  # Guests, their writes a second, and the share of pages that are not resident.
PROMISED_SHARE = 0.8


def run(speed):
    scenario = (ROOT / "workloads/uneven.toml").read_text().replace('"traces/', f'"{ROOT}/workloads/traces/')
    scenario = re.sub(r"duration_s = \d+", "duration_s = 35", scenario).replace("loop = true", f"loop = true\nspeed = {speed}")
    with tempfile.TemporaryDirectory(prefix="overload-") as folder:
        file, figures = Path(folder, "scenario.toml"), Path(folder, "figures.json")
        file.write_text(scenario)
        subprocess.run([TIERSWAP, "bench", file, "--json", figures], check=True, stdout=subprocess.DEVNULL)
        return json.loads(figures.read_text())


def main():
    best, is_stable = 0, True
    for speed in sorted(map(float, sys.argv[1:] or [1, 2, 4, 8, 16])):
        figures = run(speed)
        rate = figures["swap_out_us"]["count"] / figures["measured_seconds"]
        best = max(best, rate)
        is_stable &= rate >= PROMISED_SHARE * best and figures["refused"] == 0
        print(f"offered {speed * OFFERED_AT_SPEED_ONE:.0f} a second: did {rate:.0f}, {rate / best:.0%} of the best; "
              f"stall {figures['stall']['mean']:.0%}, longest wait {figures['fault_us']['max'] / 1000:.0f} ms, "
              f"refused {figures['refused']}", flush=True)
    return 0 if is_stable else 1


sys.exit(main())
