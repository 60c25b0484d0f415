"""A daemon that cannot start ends, so that its service manager can try again."""

import fcntl
import os
import subprocess
import unittest

from tests.harness.processes import PATIENCE_S, TIERSWAP


class FailedStart(unittest.TestCase):
    def test_it_ends_although_nobody_reads_its_log(self) -> None:
        reader, writer = os.pipe()
        self.addCleanup(os.close, reader)
        self.addCleanup(os.close, writer)
        os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
        for role in "host", "pool-node":
            self.assertEqual(subprocess.run([TIERSWAP, role, "--config", "/nonexistent"], stderr=writer, timeout=PATIENCE_S).returncode, 1)


if __name__ == "__main__":
    unittest.main()
