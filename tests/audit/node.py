"""A node of the audit: it has memory guests, and a disk that can be put back or damaged."""

import contextlib
import random
import signal
import subprocess
import time

from tests.audit import network
from tests.harness import node
from tests.harness.node import copy_folder
from tests.harness.processes import Pid, is_stopped


class Node(node.Node):
    def __init__(self, entry, group):
        super().__init__(entry | {"pid": Pid(entry["pid"])}, group)
        self.ports = [int(address.rpartition(":")[2]) for address in entry["addresses"]]
        self.old_data = self.data.with_name("old-" + self.data.name)
        self.old_runtime, self.tenants = {}, {}

    def spawn(self, *words: str, **options: object) -> subprocess.Popen:
        """Linux's autogroups divide busy cores among terminal sessions, so in a common one all nodes together would count as one process.

        Without the namespaces, a node must stay where a signal to the audit reaches it.
        """
        return super().spawn(*words, start_new_session=network.can_cut(), **options)

    def stands_still(self):
        """Waits for every thread to stop."""
        deadline = time.monotonic() + 10
        while self.alive():
            with contextlib.suppress(OSError):
                if is_stopped(self.pid):
                    break
            if time.monotonic() > deadline:
                return False
            time.sleep(0.001)
        return True

    def keep_disk(self, resume=True):
        """Copies the disk as it is at one instant, for a later rollback."""
        self.signal(signal.SIGSTOP)
        time.sleep(0.1)
        copy_folder(self.data, self.old_data)
        self.old_runtime = {file: file.read_bytes() for file in self.configured_path("runtime").glob("witness*")}
        if resume:
            self.signal(signal.SIGCONT)

    def rollback(self):
        copy_folder(self.old_data, self.data)

    def restore_runtime(self):
        """Puts back the witness files that were kept with the disk, as the restore of a whole file system does."""
        for file, contents in self.old_runtime.items():
            file.write_bytes(contents)

    def reboot(self):
        """Its memory guests are gone too."""
        super().reboot()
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
