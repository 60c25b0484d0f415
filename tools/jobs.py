"""A job is one command of tools/run-tests. This runs jobs, each on cores of its own, and counts the tests that they report."""

import functools
import os
import re
import select
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path
from queue import SimpleQueue

from evidence import MachineLoad, keep, logs_in

TIMEOUT_S = 1800
LAST_WORDS_S = 10  # For the stack trace of a job that has timed out.
OWN_NETWORK = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "-"]


@dataclass(frozen=True)
class Wording:
    """Regular expressions for what a test program prints."""

    passes: str  # Matches once for each test that passed.
    failures: str
    skips: str  # Its one group is the name of a test that was skipped.


# A skip is a test's heading, whatever the test prints, and the verdict before the next heading.
UNITTEST = Wording(r"(?m)\bok$", r"(?m)^(FAIL|ERROR): ", r"""(?ms)^\w+ \(([\w.]+)\)(?:(?!^\w+ \([\w.]+\)).)*?\bskipped ['"]""")
GTEST = Wording(r"(?m)^\[       OK \]", r"(?m)^\[  FAILED  \].* ms\)$", r"(?m)^\[  SKIPPED \] (\S+) .* ms\)$")


@dataclass
class Job:
    name: str
    command: list
    wording: Wording | None = None  # Without one, the job is a single test.
    needs: str | None = None  # A target of the Makefile that must be built first.
    timeout_s: float = TIMEOUT_S
    cores: int = 1  # It has these to itself.


@dataclass
class Outcome:
    name: str
    report: str
    passed: int = 0
    failed: int = 0
    skipped: list[str] = field(default_factory=list)


@functools.cache
def own_network() -> list[str]:
    """What to put before a command, so that it shares no port with any other. Empty where that is not permitted."""
    return OWN_NETWORK if subprocess.run([*OWN_NETWORK, "true"], capture_output=True).returncode == 0 else []


def end_session(leader: int) -> None:
    """Call it before the leader is reaped, so that its number cannot be another's."""
    subprocess.run(["pkill", "--signal", "KILL", "--session", str(leader)])


def perform(job: Job, cores: list[int], sessions: set[int]) -> Outcome:
    """The job has a session and a folder for temporary files, which stays if it fails. Whatever it leaves running is killed."""
    started, load, folder = time.monotonic(), MachineLoad(), Path(tempfile.mkdtemp(prefix="", dir="/var/tmp"))
    folder.chmod(0o1777)
    with tempfile.TemporaryFile("w+", errors="replace") as log:
        process = subprocess.Popen(["taskset", "--cpu-list", ",".join(map(str, cores)), *job.command], stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                   env=os.environ | {"TMPDIR": str(folder), "KEEP_SCRATCH": "1"}, start_new_session=True)
        sessions.add(process.pid)
        handle = os.pidfd_open(process.pid)
        if is_late := not select.select([handle], [], [], job.timeout_s)[0]:
            os.kill(process.pid, signal.SIGABRT)
            select.select([handle], [], [], LAST_WORDS_S)
        os.close(handle)
        end_session(process.pid)
        sessions.remove(process.pid)
        _, process.returncode, usage = os.wait4(process.pid, 0)
        log.seek(0)
        output = log.read()
    summary = f"{job.name} ({time.monotonic() - started:.0f} s, {usage.ru_utime + usage.ru_stime:.0f} s of CPU)"
    if known := sorted(set(re.findall(r"expected failure: bug ([\w-]+)", output))):
        summary += f", with the expected failure of {', '.join(known)}"
    outcome = Outcome(job.name, f"ok      {summary}", passed=int(process.returncode == 0))
    if job.wording:
        outcome.passed, outcome.skipped = len(re.findall(job.wording.passes, output)), re.findall(job.wording.skips, output)
    if process.returncode or is_late:
        outcome.failed = max(1, len(re.findall(job.wording.failures, output))) if job.wording else 1
        outcome.report = f"FAILED  {summary}\n{output[-8000:]}{logs_in(folder)}\n{load.since_then()}\n{keep(folder)}"
        return outcome
    if outcome.skipped and not outcome.passed:
        outcome.report = f"skipped {summary}"
    shutil.rmtree(folder, ignore_errors=True)
    return outcome


class Tally:
    """Prints each job's report as it ends, and the totals at last."""

    def __init__(self) -> None:
        self._outcomes: list[Outcome] = []

    def add(self, outcome: Outcome) -> None:
        self._outcomes.append(outcome)
        print(outcome.report + "\n", end="", flush=True)

    def run(self, jobs: list[Job]) -> None:
        """Starts them in order, each as soon as enough cores are free. Returns when all have ended."""
        free, sessions = sorted(os.sched_getaffinity(0)), set[int]()
        total, returned = len(free), SimpleQueue[list[int]]()

        def work(job: Job, cores: list[int]) -> None:
            try:
                self.add(perform(job, cores, sessions))
            except Exception as error:
                self.add(Outcome(job.name, f"FAILED  {job.name}\nIt could not be run: {error!r}", failed=1))
            returned.put(cores)

        def take(count: int) -> list[int]:
            while len(free) < count:
                free.extend(returned.get())
            return [free.pop() for _ in range(count)]

        try:
            for job in jobs:
                threading.Thread(target=work, args=(job, take(min(job.cores, total))), daemon=True).start()
            take(total)
        finally:
            for leader in list(sessions):  # Ctrl-C does not reach them.
                end_session(leader)

    def has_failures(self) -> bool:
        return any(outcome.failed for outcome in self._outcomes)

    def conclude(self) -> int:
        """Returns the exit status."""
        skipped = [name for outcome in self._outcomes for name in outcome.skipped]
        culprits = [outcome for outcome in self._outcomes if outcome.failed]
        for name in skipped:
            print(f"skipped: {name}")
        for outcome in culprits:
            print(f"failed: {outcome.name}")
        passed, failed = sum(outcome.passed for outcome in self._outcomes), sum(outcome.failed for outcome in culprits)
        print(f"{passed} passed, {failed} failed, {len(skipped)} skipped")
        return 1 if culprits or not self._outcomes else 0
