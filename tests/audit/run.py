"""Runs the audit's scenarios, all of them unless some are named. A failed one's folder is kept; with AUDIT_KEEP set, all are.

    python3 -m tests.audit.run [--jobs N] [--share K/N] [SCENARIO...]

Exits with 1 if a scenario failed, otherwise with 77 if one was skipped, otherwise with 0. A scenario that had to leave
out some of its faults or guests can still fail, but otherwise counts as skipped. So does one that fails only by its known bug,
which must show every time.
"""

import argparse
import inspect
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.audit import (
    changes, damage, fullness, limits, losses, members, neighbours, network, outages, paging, recoveries, retirements, rollbacks, sharing, sizes, starts
)
from tests.audit.check import check, report
from tests.audit.history import assemble, read_events
from tests.audit.memory import can_page
from tests.audit.rig import Rig
from tests.audit.stages import conclude
from tests.harness.processes import module_command

SUBJECTS = losses, recoveries, rollbacks, damage, neighbours, retirements, members, outages, limits, changes, paging, starts, fullness, sharing, sizes
SCENARIOS = {name: function for module in SUBJECTS
             for name, function in vars(module).items()
             if inspect.isfunction(function) and function.__module__ == module.__name__
             and list(inspect.signature(function).parameters) == ["rig"]}
NEED_ROOT = ("partitions", "broken_link", "missing_mount", "refused_across_a_cut", "retired_while_cut_off", "full_and_cut_off", "new_boots")
NEED_GUESTS = ("copies_make_way", "copies_make_way_for_another_host")
CUT_IF_ROOT = ("storm", "long_storm", "short")
# Those that show a bug of docs/known-issues.md, and the only complaints that it explains.
KNOWN_BUGS = {"uneven_hosts": ("N942", r"refused: after \d\d+\.\d+ s: .*vm='heavy', op='write'|scenario: at [\d.]+: \d+ writes were refused"),
              "recovery_through_damaged_record_logs": ("N1881", r"scenario: at [\d.]+: host/0 needs an order, although")}
PASSED, FAILED, SKIPPED = 0, 1, 77


def play(name):
    if name in NEED_ROOT and not network.can_cut():
        print(f"skipped {name}: it needs root, nft and namespaces")
        return SKIPPED
    if (inspect.getmodule(SCENARIOS[name]) in (paging, sharing) or name in NEED_GUESTS) and not can_page():
        print(f"skipped {name}: it needs userfaultfd")
        return SKIPPED
    left_out = [] if can_page() else ["memory guests, which need userfaultfd"]
    if name in CUT_IF_ROOT and not network.can_cut():
        left_out.append("partitions, which need root, nft and namespaces")
    rig, started = Rig(Path(tempfile.mkdtemp(prefix=f"audit-{name}-"))), time.time()
    try:
        SCENARIOS[name](rig)
        conclude(rig)
    except Exception:
        rig.expect(False, traceback.format_exc(limit=3) + str(rig.status()["problems"] if rig.nodes else ""))
    finally:
        rig.stop()
    for last_check in rig.last_checks:
        last_check(rig)
    (rig.folder / "faults.json").write_text(json.dumps(rig.faults, indent=1))
    history = assemble(read_events(sorted(rig.folder.glob("*.jsonl"))))
    complaints = rig.complaints + check(history, rig.faults)
    bug, shows_as = KNOWN_BUGS.get(name, (None, None))
    if complaints and bug and all(re.match(shows_as, f"{kind}: {text}") for kind, text in complaints):
        outcome, verdict = SKIPPED, f"skipped {name}, an expected failure: bug {bug} (see {rig.folder})"
    elif complaints:
        outcome, verdict = FAILED, f"FAILED  {name} (see {rig.folder})"
    elif bug:
        outcome, verdict = FAILED, f"FAILED  {name}: bug {bug} did not show; if it is fixed, take it out of KNOWN_BUGS and the README"
    elif left_out:
        outcome, verdict = SKIPPED, f"skipped {name} in part: it was played without {', and without '.join(left_out)}"
    else:
        outcome, verdict = PASSED, f"ok      {name}"
    print(f"{verdict}, {time.time() - started:.0f} s: {report(history, rig.faults, complaints)}")
    if not complaints and "AUDIT_KEEP" not in os.environ:
        for node in rig.nodes:
            node.release_runtime()
            while f" {node.data} " in Path("/proc/self/mounts").read_text():
                subprocess.run(["umount", node.data], check=True)
        shutil.rmtree(rig.folder)
    return outcome


def play_apart(name):
    status = subprocess.run(network.isolate([*module_command("tests.audit.run"), "--here", name])).returncode
    return status if status in (PASSED, SKIPPED) else FAILED


def summarize(names, outcomes):
    """Prints the closing lines, and returns the exit status."""
    for word, wanted in ("skipped", SKIPPED), ("failed", FAILED):
        for name in (name for name, outcome in zip(names, outcomes) if outcome == wanted):
            print(f"{word}: {name}")
    print(f"{outcomes.count(PASSED)} passed, {outcomes.count(FAILED)} failed, {outcomes.count(SKIPPED)} skipped")
    return FAILED if FAILED in outcomes else SKIPPED if SKIPPED in outcomes else PASSED


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("names", nargs="*", metavar="SCENARIO", help=" ".join(SCENARIOS))
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 4))
    parser.add_argument("--share", default="0/1", metavar="K/N", help="play the Kth of N shares, counting from 0")
    parser.add_argument("--here", choices=SCENARIOS, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.here:
        sys.exit(play(options.here))
    share, shares = map(int, options.share.split("/"))
    names = list(options.names or SCENARIOS)[share::shares]
    with ThreadPoolExecutor(options.jobs) as threads:
        outcomes = list(threads.map(play_apart, names))
    sys.exit(summarize(names, outcomes))
