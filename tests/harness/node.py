"""One daemon, and what can be done to its process, its config and its disk."""

import contextlib
import json
import os
import re
import select
import shutil
import signal
import subprocess
import tomllib
from pathlib import Path

from tests.harness.processes import PATIENCE_S, is_reaped, is_unlocked, run, wait_until


def copy_folder(source, target):
    shutil.rmtree(target, ignore_errors=True)
    run("cp", "-a", "--sparse=always", source, target)


def empty_folder(folder):
    for file in folder.iterdir():
        shutil.rmtree(file) if file.is_dir() else file.unlink()


class Node:
    """`entry` is as in cluster.json. With a `group`, the daemon is started under that group id."""

    def __init__(self, entry, group=None):
        self.name, self.pid, self.argv, self.group = entry["name"], entry["pid"], entry["argv"], group
        self.config, self.log, self.data = Path(self.argv[-1]), Path(entry["log"]), Path(entry["data"])
        self.process = None  # Once it has been started from here.

    # The config.

    def setting(self, key):
        return tomllib.loads(self.config.read_text())[key]

    def configured_path(self, key):
        return self.config.parent / self.setting(key)

    def configure(self, **settings):
        text = self.config.read_text()
        for key, value in settings.items():
            text, count = re.subn(rf"(?m)^{key} = .*$", f"{key} = {json.dumps(value)}", text)
            assert count == 1, key
        self.config.write_text(text)

    # The process.

    def spawn(self, *words, **options):
        """Starts another process of this daemon. `words` are added to its command, and `options` are Popen's."""
        with open(self.log, "a") as log:
            return subprocess.Popen([*self.argv, *words], stdout=log, stderr=log, group=self.group, **options)

    def start(self, *words, **options):
        """Does not wait for it to serve."""
        self.process = self.spawn(*words, **options)
        self.pid = self.process.pid

    def is_reaped(self):
        return self.process.returncode is not None if self.process else is_reaped(self.pid)

    def signal(self, number):
        """False if the process is gone."""
        with contextlib.suppress(ProcessLookupError):
            if not self.is_reaped():
                os.kill(self.pid, number)
                return True
        return False

    def alive(self, within_s=0):
        """False as soon as it has ended, which may take this long."""
        if self.is_reaped():
            return False
        try:
            handle = os.pidfd_open(self.pid)
        except ProcessLookupError:
            return False
        try:
            return not select.select([handle], [], [], within_s)[0]
        finally:
            os.close(handle)

    def kill(self):
        self.signal(signal.SIGKILL)
        assert not self.alive(PATIENCE_S), f"{self.name} outlives SIGKILL"
        if self.process:
            self.process.poll()

    # The machine and the disk, of a daemon that is down.

    def wait_for_supervisor(self, runtime):
        """An etcd member's supervisor holds its ports for a moment after etcd has ended. The next start waits for it by this lock."""
        wait_until(lambda: is_unlocked(runtime / "witness.lock"), "an etcd member's supervisor to end")

    def reboot(self):
        """Its runtime folder and its shared memory are empty. Without change_boot_id(), a host is spared the wait for its lease."""
        self.wait_for_supervisor(runtime := self.configured_path("runtime"))
        for file in runtime.glob("witness*"):
            if marker := file.read_text().strip():
                Path("/dev/shm", marker).unlink(missing_ok=True)
        empty_folder(runtime)

    def change_boot_id(self) -> None:
        """A host knows its boot by the file system of its runtime folder, too. This needs root, and a mount namespace of the test's own."""
        self.release_runtime()
        run("mount", "-t", "tmpfs", "-o", "mode=700", "run", self.configured_path("runtime"))

    def release_runtime(self) -> None:
        if self.configured_path("runtime").is_mount():
            run("umount", "--lazy", self.configured_path("runtime"))

    def wipe(self):
        shutil.rmtree(self.data)
        self.data.mkdir(mode=0o700)
