"""Folders for what a test's processes write. Under tools/run-tests they outlive the test, so that a failure leaves its logs."""

import contextlib
import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

kept: list[Path] = []


def new_folder(parent: str | None = None) -> Path:
    """Its name is short, so that `up` keeps the sockets in it. Earlier folders lose their disks, since a job may have many tests."""
    while kept:
        subprocess.run(["find", kept.pop(), "-type", "f", "-size", "+4M", "!", "-name", "*.log", "-delete"], stderr=subprocess.DEVNULL)
    return Path(tempfile.mkdtemp(prefix="", dir=parent))


def discard(folder: Path) -> None:
    """tools/run-tests sets the variable, and deletes its job's temporary folder itself once the job has passed."""
    if os.environ.get("KEEP_SCRATCH") and folder.is_relative_to(tempfile.gettempdir()):
        kept.append(folder)
    else:
        shutil.rmtree(folder, ignore_errors=True)


@contextlib.contextmanager
def scratch_folder() -> Iterator[Path]:
    """It is on a disk: /var/tmp is, and so is the temporary folder of a job."""
    folder = new_folder(os.environ.get("TMPDIR", "/var/tmp"))
    try:
        yield folder
    finally:
        discard(folder)
