"""What the report of a failed job shows besides its output: its daemons' logs, and how busy the machine was."""

import itertools
import os
import re
import time
from pathlib import Path

LOG_BYTES, MOST_LOGS = 2000, 16
WHOLE_FOLDERS, LARGE_FILE_BYTES = 3, 4 << 20
failures = itertools.count()


def logs_in(folder: Path) -> str:
    """The ends of those that were written last."""
    logs = sorted((log for log in folder.rglob("*.log") if log.is_file()), key=lambda log: log.stat().st_mtime)[-MOST_LOGS:]
    return "".join(f"\n== {log.relative_to(folder)}\n{log.read_bytes()[-LOG_BYTES:].decode(errors='replace')}" for log in sorted(logs))


def keep(folder: Path) -> str:
    """A cluster's disks take gigabytes. If every failure kept those, a few would fill the disk and fail all later tests."""
    if next(failures) < WHOLE_FOLDERS:
        return f"Its files are kept in {folder}"
    for file in folder.rglob("*"):
        if file.is_file() and not file.is_symlink() and file.suffix != ".log" and file.stat().st_size > LARGE_FILE_BYTES:
            file.unlink()
    return f"Its logs and small files are kept in {folder}"


def seconds_waited() -> dict[str, float]:
    """Since the boot, for each resource: the time in which some task of the machine waited for it. Empty if the kernel does not count that."""
    return {file.name: int(re.findall(r"total=(\d+)", file.read_text())[0]) / 1e6 for file in sorted(Path("/proc/pressure").glob("*"))}


class MachineLoad:
    def __init__(self) -> None:
        self._began, self._waited = time.monotonic(), seconds_waited()

    def since_then(self) -> str:
        elapsed = time.monotonic() - self._began
        shares = ", ".join(f"{name} {(total - self._waited[name]) / elapsed:.0%}" for name, total in seconds_waited().items())
        return f"The load is {os.getloadavg()[0]:.1f}. While the job ran, some task of the machine waited for: {shares}."
