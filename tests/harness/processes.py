"""Finding, running and waiting for programs."""

import contextlib
import fcntl
import os
import subprocess
import sys
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TIERSWAP = os.path.abspath(os.environ.get("TIERSWAP", ROOT / "build/tierswap"))
PATIENCE_S = 120  # Long enough for a small, busy machine. No test is about speed.
RECOVERY_S = 25  # The tests of faults give a node this long to start, recover or answer. It takes a second or two.


def run(*argv, check=True, timeout=5 * PATIENCE_S, **options):
    """Runs a program, and returns it finished, with its output as text."""
    done = subprocess.run(list(map(str, argv)), capture_output=True, text=True, timeout=timeout, **options)
    is_verdict = done.returncode == 2 and done.stdout.startswith("UNHEALTHY\n")  # Of `status`, which has not failed.
    if check and done.returncode != 0 and not is_verdict:
        raise AssertionError(f"{done.args} exited with {done.returncode}:\n{done.stdout}{done.stderr}")
    return done


def tierswap(*arguments, **options):
    return run(TIERSWAP, *arguments, **options)


def module_command(name):
    """The command that runs one of the project's Python modules as a program, in any working folder."""
    return ["env", f"PYTHONPATH={ROOT}", sys.executable, "-m", name]


def compile_c(source, target, *flags):
    """`source` is a path below tests/."""
    run("clang-19", "-O2", "-Wall", "-pthread", *flags, "-o", target, ROOT / "tests" / source)
    return target


def wait_until(condition, what, patience_s=PATIENCE_S):
    """Returns the condition's first true value."""
    deadline = time.monotonic() + patience_s
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise AssertionError(f"gave up waiting for {what() if callable(what) else what}")
        time.sleep(0.05)
    return value


class Pid(int):
    """The number of a process that somebody else reaps. The kernel may then give it to any process of the machine."""

    def __init__(self, _):
        self._started = self._start_time()

    def _start_time(self):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            return Path(f"/proc/{self}/stat").read_bytes().rpartition(b") ")[2].split()[19]

    def is_reaped(self):
        return not self._started or self._start_time() != self._started


def is_reaped(pid):
    return isinstance(pid, Pid) and pid.is_reaped()


def is_unlocked(path):
    with contextlib.suppress(FileNotFoundError), open(path, "r+") as file:
        try:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
    return True


def is_stopped(pid):
    """Whether all its threads stand still. One can run on for a moment after SIGSTOP. Raises OSError if a thread has just ended."""
    return all((task / "stat").read_text().rpartition(") ")[2][0] in "TZ" for task in Path(f"/proc/{pid}/task").iterdir())


def is_running(pid):
    """Whether any thread of the process is left; the first to exit already makes it a zombie."""
    if is_reaped(pid):
        return False
    try:
        threads = os.listdir(f"/proc/{pid}/task")
        return len(threads) > 1 or "\nState:\tZ" not in Path(f"/proc/{pid}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return False
