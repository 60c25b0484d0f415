"""Makes system calls of running processes fail or hang."""

import contextlib
import subprocess
from collections.abc import Iterator
from pathlib import Path

from tests.harness.processes import is_running, wait_until


def is_traced(pid: int) -> bool:
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # A thread has just ended.
        return not any("\nTracerPid:\t0\n" in (task / "status").read_text() for task in Path(f"/proc/{pid}/task").iterdir())
    return False


def injection(calls: str, effect: str) -> list[str]:
    """The beginning of a command. The arguments are as strace takes them, such as "fsync,fdatasync" and "error=EIO"."""
    return ["strace", "-f", "-qq", "-o/dev/null", f"--trace={calls}", f"--inject={calls}:{effect}"]


@contextlib.contextmanager
def tampering(pids: list[int], calls: str, effect: str) -> Iterator[None]:
    with subprocess.Popen([*injection(calls, effect), *(f"-p{pid}" for pid in pids)]) as tracer:
        try:
            wait_until(lambda: all(is_traced(pid) or not is_running(pid) for pid in pids), "strace to attach")
            yield
        finally:
            tracer.terminate()
