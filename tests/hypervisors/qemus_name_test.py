"""tierswap-qemu may be installed under QEMU's name."""

import os
import subprocess
import unittest
from pathlib import Path

from tests.harness.idle_qemu import EMULATOR, QEMU
from tests.harness.processes import PATIENCE_S
from tests.harness.scratch import scratch_folder


class QemusName(unittest.TestCase):
    def setUp(self) -> None:
        self.namesake = Path(self.enterContext(scratch_folder())) / QEMU

    def version(self) -> subprocess.CompletedProcess[str]:
        return subprocess.run([QEMU, "--version"], env={**os.environ, "PATH": f"{self.namesake.parent}:{os.environ['PATH']}"},
                              capture_output=True, text=True, timeout=PATIENCE_S, check=False)

    def test_a_link_becomes_the_next_qemu_in_path(self) -> None:
        self.namesake.symlink_to(EMULATOR)
        self.assertIn("QEMU emulator version", self.version().stdout)

    def test_a_script_that_leads_back_is_named(self) -> None:
        self.namesake.write_text(f'#!/bin/sh\nexec {EMULATOR} "$@"\n')
        self.namesake.chmod(0o755)
        self.assertIn(f"{self.namesake} starts tierswap-qemu", self.version().stderr)


if __name__ == "__main__":
    unittest.main()
