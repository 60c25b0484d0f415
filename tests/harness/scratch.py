"""Folders for what a test's processes write. Under tools/run-tests they outlive the test, so that a failure leaves its logs."""

import contextlib
import os
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path


def discard(folder: Path) -> None:
    """tools/run-tests sets the variable, and deletes its job's temporary folder itself once the job has passed."""
    if not (os.environ.get("KEEP_SCRATCH") and folder.is_relative_to(tempfile.gettempdir())):
        shutil.rmtree(folder, ignore_errors=True)


@contextlib.contextmanager
def scratch_folder() -> Iterator[Path]:
    """It is on a disk: /var/tmp is, and so is the temporary folder of a job."""
    folder = Path(tempfile.mkdtemp(prefix="tierswap-", dir=os.environ.get("TMPDIR", "/var/tmp")))
    try:
        yield folder
    finally:
        discard(folder)
