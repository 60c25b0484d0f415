"""A `tierswap run` that fails ends its own QEMU, and no other."""

import contextlib
import os
import shlex
import shutil
import signal
import subprocess
import unittest
from pathlib import Path

from tests.harness.bare_guests import BareGuestTest
from tests.harness.idle_qemu import QEMU
from tests.harness.processes import PATIENCE_S, TIERSWAP, is_running


class NestedRun(BareGuestTest):
    def setUp(self) -> None:
        self.start_cluster(hosts=1)
        self.pid_file = self.cluster.scratch / "pid"
        self.qemu = QEMU, "-m", 16, "-S", "-nodefaults", "-display", "none", "-pidfile", self.pid_file
        self.addCleanup(self.end_qemu)

    def end_qemu(self) -> None:
        with contextlib.suppress(OSError, ValueError):
            pid = int(self.pid_file.read_text())
            if str(self.pid_file) in Path(f"/proc/{pid}/cmdline").read_text():
                os.kill(pid, signal.SIGKILL)

    def command(self, vm: str, *words: object) -> list[str]:
        self.cluster.add_vm(vm, size="16MiB")
        return list(map(str, [*self.launcher(vm, 16), *words]))

    def expect_failure(self, command: list[str]) -> None:
        self.assertEqual(subprocess.run(command, stderr=subprocess.DEVNULL, timeout=PATIENCE_S).returncode, 1)

    def test_it_spares_a_run_of_another_copy_under_another_name(self) -> None:
        inner, inner_pid = self.command("inner", *self.qemu), self.cluster.scratch / "inner"
        inner[0] = shutil.copy(TIERSWAP, str(self.cluster.scratch / "other"))
        shutil.copy(Path(TIERSWAP).with_name("libtierswap-preload.so"), self.cluster.scratch)
        script = f"{shlex.join(inner)} & echo $! >{inner_pid}; until [ -s {self.pid_file} ]; do sleep 0.1; done; exit 1"
        self.expect_failure(self.command("outer", "sh", "-c", script))
        self.assertTrue(is_running(int(inner_pid.read_text())), "the other run has been ended")
        self.assertTrue(is_running(int(self.pid_file.read_text())))

    def test_it_ends_a_detached_and_unpaged_qemu_although_it_had_children_before(self) -> None:
        unpaged = self.command("web", "env", "-u", "LD_PRELOAD", *self.qemu, "-daemonize")
        self.expect_failure(["sh", "-c", 'tail --pid=$$ -f /dev/null & exec "$@"', "-", *unpaged])
        self.assertFalse(is_running(int(self.pid_file.read_text())), "the unpaged QEMU runs on")


if __name__ == "__main__":
    unittest.main()
