"""Keeps a VM's memory guest running, each life in a process of its own."""

import signal
import subprocess
import threading
import time

from tests.audit.client import Log
from tests.harness.nbd_client import export_name
from tests.harness.processes import module_command


class Tenant:
    def __init__(self, history, uri):
        self.command, self.log = [*module_command("tests.audit.guest"), history, uri], Log(history)
        self.uri, self.vm, self.leaving, self.lock = uri, export_name(uri), False, threading.Lock()
        self._start()
        self.minder = threading.Thread(target=self._revive, daemon=True)
        self.minder.start()

    def _start(self):
        self.process, self.fair_ends = subprocess.Popen(self.command), {0}

    def _signal(self, number):
        self.fair_ends.add(-number)
        self.process.send_signal(number)

    def _revive(self):
        while True:
            status = self.process.wait()
            time.sleep(0.2)  # If a power loss ended it, that ends us too before we blame anyone.
            with self.lock:
                if status not in self.fair_ends:
                    self.log.note("died", vm=self.vm, status=status)
                if self.leaving:
                    return
                self._start()

    def cut_short(self):
        """Ends the present life, as a reboot does."""
        with self.lock:
            self._signal(signal.SIGKILL)
            self.process.wait()

    def leave(self, how=signal.SIGTERM):
        """Returns a thread to join."""
        with self.lock:
            self.leaving = True
            self._signal(how)
        return self.minder
