"""Real daemons fail under load, and what their clients saw is checked against promises.md.

    python3 -m tests.campaign.run --seeds 7..9                       three runs; each seed draws the cluster, the load and the faults
    python3 -m tests.campaign.run --seeds 7 --faults kill,cut        only these faults; `all` adds those that go beyond two copies
    python3 -m tests.campaign.run --seeds 7 --without stolen-key     all but these
    python3 -m tests.campaign.run --scenes [NAME...]                 the fixed stories of scenes.py
    python3 -m tests.campaign.run --judge FOLDER/history.pickle      judges a kept history again
    SYNCS_LIE=1 python3 -m tests.campaign.run --faults reboot        shows that it notices syncs that do not save

It needs root, and for each run about two cores, 1 GiB and six minutes. It leaves nothing running. TIERSWAP names the program.
A run that opens with `upgrade` starts on TIERSWAP_EARLIER, or on release 0.1.0, which `make releases` builds.
A seed repeats the choices, but not the timing. A run with a complaint leaves its history and logs under --keep.
"""

import argparse
import json
import pickle
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.campaign.campaign import YOUNG_HOST, Campaign, draw_plan
from tests.campaign.faults import FAULTS
from tests.campaign.history import MIB
from tests.campaign.scenes import SCENES, play_scene
from tests.campaign.tools import isolate
from tests.campaign.verdict import Verdict


def coverage(history):
    """What the run exercised, by the nodes' metrics, by `status`, and by what the faults saw happen."""
    totals, last = Counter(event["what"] for event in history.all("reached")), {}

    def add_growth(source: str, key: str, figure: float) -> None:
        before, last[source, key] = last.get((source, key), 0), figure
        growth = figure - before if figure >= before else figure  # A restart resets it.
        totals[key.replace("_total", "").replace("_bytes", "_MiB")] += growth / (MIB if "bytes" in key else 1)

    for sample in history.all("metrics"):
        for key, figure in sample["figures"].items():
            if key.startswith(("moved", "pool_repaired", "swap_ins")):
                add_growth(sample["node"], key, figure)
    for status in (sample["status"] for sample in history.all("status")):
        totals.update({f"samples with {problem['code']}" for problem in status["problems"]})
        totals["samples with huge pages"] += any(vm.get("huge_bytes") for vm in status["vms"])
        for vm in (vm for vm in status["vms"] if vm["answers"]):
            add_growth(vm["id"], "streamed_bytes", vm.get("streamed_bytes", 0))
    return {key: round(total) for key, total in totals.items()}


def report(history, applied=(), only=None):
    """Prints the verdict, or the part about the promises in `only`, and returns whether one was broken."""
    verdict = Verdict(history)
    complaints = {promise: texts for promise, texts in verdict.complaints.items() if not only or promise in only}
    print("SUMMARY", json.dumps(dict(requests=len(history.requests), faults=+Counter(applied), checked=verdict.checked,
                                     allowed=verdict.allowed, coverage=coverage(history), torn_power_cuts=len(history.all("torn")))))
    for promise, texts in complaints.items():
        for text in texts[:3] + texts[3:][-1:]:
            print(f"BROKEN {promise} ({len(texts)} times): {text}")
    return bool(complaints) or not all(step["held"] for step in history.all("scene"))


def keep(cluster, history, folder):
    shutil.copytree(cluster.top / "logs", folder)
    (folder / "history.pickle").write_bytes(pickle.dumps(history))
    with open(folder / "faults.txt", "w") as story:
        for event in history.events:
            if event["kind"] == "note":
                print(f"{event['t']:8.2f} {event['text']}", file=story)
            elif event["kind"] == "command":
                print(f"{event['t']:8.2f}     `{event['words']}` gave {event['code']} {event['error']}", file=story)
    print("The history and the logs are in", folder)


def choose_faults(options):
    groups = {"default": [YOUNG_HOST, *[name for name, fault in FAULTS.items() if fault.by_default]], "all": [YOUNG_HOST, *FAULTS], "none": []}
    chosen = [name for word in options.faults.split(",") for name in groups.get(word, [word])]
    left_out = options.without.split(",") if options.without else []
    if unknown := set(chosen + left_out) - set(groups["all"]):
        sys.exit(f"no such fault: {', '.join(unknown)}")
    return [name for name in chosen if name not in left_out]


def play_one(options):
    """Plays the seed or the scene that --only names, in namespaces of its own."""
    isolate()
    sys.setswitchinterval(0.001)
    is_scene = options.only in SCENES
    with tempfile.TemporaryDirectory(dir=options.dir) as top:
        if is_scene:
            campaign, history, promises = play_scene(top, options.only, options.verbose)
        else:
            plan, faults = {**draw_plan(int(options.only)), **json.loads(options.plan)}, choose_faults(options)
            plan |= {turn: None for turn in ("opening", "sequel") if plan[turn] not in faults}
            print("PLAN", json.dumps(plan), flush=True)
            campaign, promises = Campaign(top, plan, faults, options.verbose), None
            threading.excepthook = lambda failure: campaign.cluster.expect(
                "the campaign itself", False, "".join(traceback.format_exception(failure.exc_value)))
            history = campaign.run(options.seconds)
        if broken := report(history, campaign.applied, promises):
            keep(campaign.cluster, history, Path(options.keep, f"{options.only}-{time.strftime('%H%M%S')}"))
    return broken


def play_all(options):
    choose_faults(options)
    first, _, last = options.seeds.partition("..")
    runs = [str(seed) for seed in range(int(first), int(last or first) + 1)] if options.scenes is None else options.scenes or list(SCENES)

    def play(name):
        result = subprocess.run([*sys.orig_argv, "--only", name], text=True, stderr=subprocess.STDOUT,
                                stdout=None if options.verbose else subprocess.PIPE)
        print(f"{'FAILED' if result.returncode else 'ok    '} {name}\n{result.stdout or ''}", end="", flush=True)
        return result.returncode != 0

    with ThreadPoolExecutor(options.jobs) as threads:
        failures = sum(threads.map(play, runs))
    print(f"{len(runs) - failures} passed, {failures} failed")
    return failures > 0


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seeds", default="1", metavar="FIRST[..LAST]")
    parser.add_argument("--scenes", nargs="*", choices=SCENES, metavar="NAME", help=f"some of: {', '.join(SCENES)}")
    parser.add_argument("--jobs", type=int, default=1, help="how many run at a time")
    parser.add_argument("--seconds", type=float, default=90, help="for how long new faults begin")
    parser.add_argument("--faults", default="default", help=f"default, all, none, or some of: {', '.join([YOUNG_HOST, *FAULTS])}")
    parser.add_argument("--without", default="", metavar="FAULTS")
    parser.add_argument("--plan", default="{}", help="""JSON that replaces parts of the drawn plan, such as '{"pool_nodes": 2}'""")
    parser.add_argument("--dir", default="/dev/shm", help="where the disks lie; by default in a private tmpfs")
    parser.add_argument("--keep", default="/var/tmp/campaign", help="where a run with a complaint leaves its history and logs")
    parser.add_argument("--verbose", action="store_true", help="print each fault as it happens")
    parser.add_argument("--judge", metavar="HISTORY")
    parser.add_argument("--only", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.judge:
        return report(pickle.loads(Path(options.judge).read_bytes()))
    return play_one(options) if options.only else play_all(options)


if __name__ == "__main__":
    sys.exit(int(main()))
