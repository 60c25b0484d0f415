"""One entry of cluster.json, and what can be done to its process and its disk."""

import fcntl
import os
import random
import select
import shutil
import signal
import subprocess
import time
import tomllib
from pathlib import Path


class Node:
    def __init__(self, entry, group):
        self.name, self.pid, self.argv, self.log = entry["name"], entry["pid"], entry["argv"], entry["log"]
        self.data, self.group = Path(entry["data"]), group
        self.ports = [int(address.rpartition(":")[2]) for address in entry["addresses"]]
        self.old_data = self.data.with_name("old-" + self.data.name)
        self.old_runtime = {}
        self.handle, self.tenants, self.process = os.pidfd_open(self.pid), {}, None

    def alive(self, within_s=0):
        return not select.select([self.handle], [], [], within_s)[0]

    def signal(self, number):
        if self.alive():
            signal.pidfd_send_signal(self.handle, number)

    def stands_still(self):
        """Waits for every thread to stop, since a thread can run on for a moment after SIGSTOP."""
        deadline = time.monotonic() + 10
        while self.alive() and self.has_running_thread():
            if time.monotonic() > deadline:
                return False
            time.sleep(0.001)
        return True

    def has_running_thread(self):
        try:
            return any(stat.read_text().rpartition(") ")[2][0] not in "TZ" for stat in Path(f"/proc/{self.pid}/task").glob("*/stat"))
        except OSError:  # A thread has just ended.
            return True

    def kill(self):
        self.signal(signal.SIGKILL)
        self.alive(within_s=60)
        if self.process:
            self.process.poll()

    def spawn(self, *options):
        with open(self.log, "a") as log:
            return subprocess.Popen([*self.argv, *options], stdout=log, stderr=log, group=self.group)

    def start(self, *options):
        os.close(self.handle)
        self.process = self.spawn(*options)
        self.pid = self.process.pid
        self.handle = os.pidfd_open(self.pid)

    def keep_disk(self, resume=True):
        """Copies the disk as it is at one instant, for a later rollback."""
        self.signal(signal.SIGSTOP)
        time.sleep(0.1)
        shutil.rmtree(self.old_data, ignore_errors=True)
        self._copy(self.data, self.old_data)
        self.old_runtime = {file: file.read_bytes() for file in self.configured_path("runtime").glob("witness*")}
        if resume:
            self.signal(signal.SIGCONT)

    def rollback(self):
        shutil.rmtree(self.data)
        self._copy(self.old_data, self.data)

    def restore_runtime(self):
        """Puts back the witness files that were kept with the disk, as the restore of a whole file system does."""
        for file, contents in self.old_runtime.items():
            file.write_bytes(contents)

    @staticmethod
    def _copy(source, target):
        subprocess.run(["cp", "-a", "--sparse=always", source, target], check=True)

    def wipe(self):
        shutil.rmtree(self.data)
        self.data.mkdir(mode=0o700)

    def configured_path(self, setting):
        config = Path(self.argv[-1])
        return config.parent / tomllib.loads(config.read_text())[setting]

    def reboot(self):
        """As far as a daemon can tell: its runtime folder and shared memory are empty, and its memory guests are gone."""
        for file in self.configured_path("runtime").glob("witness.lock"):
            with open(file, "r+") as lock:
                fcntl.lockf(lock, fcntl.LOCK_EX)  # Waits for an etcd member's supervisor, which holds its ports.
        for file in self.configured_path("runtime").glob("witness*"):
            if name := file.read_text().strip():
                Path("/dev/shm", name).unlink(missing_ok=True)
        for file in self.configured_path("runtime").iterdir():
            file.unlink()
        for tenant in self.tenants.values():
            tenant.cut_short()

    def files(self):
        return [file for file in self.data.rglob("*") if file.is_file()]

    def corrupt(self, places=200, length=1):
        for path in self.files():
            with open(path, "r+b", buffering=0) as file:
                size = path.stat().st_size
                for _ in range(places):
                    file.seek(random.randrange(max(1, size - length)))
                    file.write(random.randbytes(min(length, size)))
