"""A job is one command of tools/run-tests. This runs jobs, and counts the tests that they report."""

import functools
import os
import re
import select
import signal
import subprocess
import tempfile
import time
from concurrent.futures import Executor, Future
from dataclasses import dataclass, field

TIMEOUT_S = 1800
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
    timeout_s: float | None = TIMEOUT_S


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


def perform(job: Job, prefix: list[str]) -> Outcome:
    started = time.monotonic()
    with tempfile.TemporaryFile("w+", errors="replace") as log:
        process = subprocess.Popen([*prefix, *job.command], stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        handle = os.pidfd_open(process.pid)
        if not select.select([handle], [], [], job.timeout_s)[0]:
            os.kill(process.pid, signal.SIGABRT)
        os.close(handle)
        _, process.returncode, usage = os.wait4(process.pid, 0)
        log.seek(0)
        output = log.read()
    summary = f"{job.name} ({time.monotonic() - started:.0f} s, {usage.ru_utime + usage.ru_stime:.0f} s of CPU)"
    if known := sorted(set(re.findall(r"expected failure: bug ([\w-]+)", output))):
        summary += f", with the expected failure of {', '.join(known)}"
    outcome = Outcome(job.name, f"ok      {summary}", passed=int(process.returncode == 0))
    if job.wording:
        outcome.passed, outcome.skipped = len(re.findall(job.wording.passes, output)), re.findall(job.wording.skips, output)
    if process.returncode:
        outcome.failed = max(1, len(re.findall(job.wording.failures, output))) if job.wording else 1
        outcome.report = f"FAILED  {summary}\n{output[-8000:]}"
    elif outcome.skipped and not outcome.passed:
        outcome.report = f"skipped {summary}"
    return outcome


class Tally:
    """Prints each job's report as it ends, and the totals at last."""

    def __init__(self) -> None:
        self._outcomes: list[Outcome] = []
        self._started: list[Future] = []

    def add(self, outcome: Outcome) -> None:
        self._outcomes.append(outcome)
        print(outcome.report + "\n", end="", flush=True)

    def start(self, lane: Executor, jobs: list[Job], prefix: list[str]) -> None:
        self._started += [lane.submit(lambda job: self.add(perform(job, prefix)), job) for job in jobs]

    def conclude(self) -> int:
        """Returns the exit status."""
        for future in self._started:
            future.result()  # Raises if its job could not be started.
        skipped = [name for outcome in self._outcomes for name in outcome.skipped]
        culprits = [outcome for outcome in self._outcomes if outcome.failed]
        for name in skipped:
            print(f"skipped: {name}")
        for outcome in culprits:
            print(f"failed: {outcome.name}")
        passed, failed = sum(outcome.passed for outcome in self._outcomes), sum(outcome.failed for outcome in culprits)
        print(f"{passed} passed, {failed} failed, {len(skipped)} skipped")
        return 1 if culprits or not self._outcomes else 0
