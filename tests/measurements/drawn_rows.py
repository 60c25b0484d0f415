"""Runs scenarios that are drawn from seeds on real processes, and judges each as `tierswap sim space` does.

    python3 -m tests.measurements.drawn_rows 1..30 [--policy heat naive] [--scale 4] [--fullness 0.85] [--pattern uniform]

It prints a row for each run, which takes about a minute. The longest wait means something only on a quiet machine.
"""

import argparse
import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path

from tests.harness.processes import TIERSWAP

PROMISED_PERCENT_FULL = 85
PROMISED_LONGEST_WAIT_S = 1


def write_scenario(seed, folder, options):
    """Returns the scenario's description."""
    choices = [f"--{name}={value}" for name in ("scale", "fullness", "pattern") if (value := getattr(options, name))]
    subprocess.run([TIERSWAP, "sim", "space", "--seeds", str(seed), "--write", folder, *choices], check=True)
    return (folder / "scenario.toml").read_text().splitlines()[0].removeprefix("# ")


def run(folder, policy):
    """Returns the benchmark's figures, or None if it failed."""
    command = [TIERSWAP, "bench", folder / "scenario.toml", "--policy", policy, "--json", folder / "figures.json"]
    ended = subprocess.run(command, capture_output=True, text=True)
    print(ended.stderr if ended.returncode else "", end="", file=sys.stderr)
    return None if ended.returncode else json.loads((folder / "figures.json").read_text())


def judge(description, figures):
    """Returns whether the run passed, and its row."""
    if not figures:
        return False, "the benchmark failed"
    longest_s = figures["fault_us"]["max"] / 1e6
    wear = figures["bytes"]["nvm_written"] / max(figures["bytes"]["dirty"], 1)
    is_promised = int(re.match(r"\d+", description)[0]) <= PROMISED_PERCENT_FULL
    passed = not is_promised or (figures["refused"] == 0 and longest_s < PROMISED_LONGEST_WAIT_S)
    return passed, (f"refused {figures['refused']}, longest wait {1000 * longest_s:.0f} ms, "
                    f"stall {figures['stall']['mean']:.2%}, wear {wear:.2f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("seeds", help="FIRST..LAST, or one seed")
    parser.add_argument("--policy", nargs="+", help="by default the drawn one")
    for name in "scale", "fullness", "pattern":
        parser.add_argument(f"--{name}")
    options = parser.parse_args()
    ends = [int(seed) for seed in options.seeds.split("..")]

    failures = 0
    for seed in range(ends[0], ends[-1] + 1):
        with tempfile.TemporaryDirectory(prefix="drawn-") as folder:
            description, drawn_policy = write_scenario(seed, Path(folder), options).rsplit(", ", 1)
            for policy in options.policy or [drawn_policy]:
                passed, row = judge(description, run(Path(folder), policy))
                failures += not passed
                print(f"seed {seed}: {description}, {policy}: {row}{'' if passed else ': FAILED'}", flush=True)
    return 1 if failures else 0


sys.exit(main())
