"""`tierswap assess` watches an ordinary QEMU, with no daemon. It is given only the pids of these tests' own."""

import json
import os
import re
import signal
import subprocess
import unittest
from pathlib import Path

from tests.harness.idle_qemu import QEMU
from tests.harness.processes import PATIENCE_S, TIERSWAP, tierswap, wait_until

MIB = 1 << 20


@unittest.skipUnless(os.geteuid() == 0, "it takes root")
class Assess(unittest.TestCase):
    def start(self, *options: str) -> str:
        """Returns the pid of a paused guest of 64 MiB."""
        command = [QEMU, "-name", "guest=paused", "-m", "64", "-S", "-nodefaults", "-display", "none", "-qmp", "stdio", *options]
        qemu = self.enterContext(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        self.addCleanup(qemu.kill)
        assert qemu.stdout
        print('{"execute": "qmp_capabilities"}', file=qemu.stdin, flush=True)
        self.assertTrue(any("return" in line for line in qemu.stdout))
        return str(qemu.pid)

    def test_a_guest_that_touches_nothing_is_safe_at_any_ratio(self) -> None:
        assessment = json.loads(tierswap("assess", "--for", "4s", "--json", self.start()).stdout)
        (guest,) = assessment["guests"]
        self.assertEqual((guest["name"], guest["ram_bytes"], guest["safe_ratio"], assessment["safe_ratio"]), ("paused", 64 * MIB, 4, 4))
        self.assertEqual(guest["touched"][-1]["seconds"], 4)

    def test_a_second_watcher_is_refused_and_a_signal_ends_the_first_with_a_report(self) -> None:
        pid = self.start()
        first = self.enterContext(subprocess.Popen([TIERSWAP, "assess", "--for", "1d", pid], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True))
        self.addCleanup(first.kill)
        wait_until(lambda: re.search(rf"FLOCK +ADVISORY +WRITE {first.pid} ", Path("/proc/locks").read_text()), "the first to watch")
        self.assertIn("another `tierswap assess` is watching it", tierswap("assess", "--for", "4s", pid, check=False).stdout)
        first.send_signal(signal.SIGINT)
        self.assertRegex(first.communicate(timeout=PATIENCE_S)[0], r"(?m)^paused +64 MiB")

    def test_ram_that_it_cannot_watch_gets_a_reason_and_no_figure(self) -> None:
        pid = self.start("-object", "memory-backend-memfd,id=ram,size=64M", "-machine", "memory-backend=ram")
        done = tierswap("assess", pid, check=False)
        self.assertEqual(done.returncode, 1)
        self.assertIn("paused has no estimate: its RAM is in a file, a memfd", done.stdout)
        self.assertNotIn("%", done.stdout)

    def test_bad_input_is_named(self) -> None:
        pid = self.start()
        self.assertIn("with its unit", tierswap("assess", "--for", "10", pid, check=False).stderr)
        self.assertIn("no QEMU on this machine has the name, UUID or pid 'no such'", tierswap("assess", pid, "no such", check=False).stderr)


if __name__ == "__main__":
    unittest.main()
