"""A command may hold the authority's key, so it leaves no core dump."""

import fcntl
import os
import resource
import signal
import subprocess
import tempfile
import unittest
from pathlib import Path

from tests.harness.processes import TIERSWAP, wait_until

MACHINES = ["--etcd=127.0.3.1", "--pool-nodes=127.0.2.1,127.0.2.2", "--hosts=127.0.1.1"]


class Command(unittest.TestCase):
    @unittest.skipIf(resource.getrlimit(resource.RLIMIT_CORE)[1] != resource.RLIM_INFINITY, "this user may make no core dumps")
    def test_one_that_is_aborted_with_new_keys_leaves_none(self) -> None:
        folder, (reader, writer) = Path(self.enterContext(tempfile.TemporaryDirectory())), os.pipe()
        self.addCleanup(os.close, reader)
        self.addCleanup(os.close, writer)
        os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))  # So the command stops at its first output.
        command = self.enterContext(subprocess.Popen(["prlimit", "--core=unlimited", TIERSWAP, "init", "--dir=cluster", *MACHINES],
                                                     cwd=folder, stdout=writer, stderr=writer))
        self.addCleanup(command.kill)
        wait_until((folder / "cluster/keys/ca.key").exists, "the authority's key")
        command.send_signal(signal.SIGABRT)
        self.assertEqual(os.waitid(os.P_PID, command.pid, os.WEXITED | os.WNOWAIT).si_code, os.CLD_KILLED)


if __name__ == "__main__":
    unittest.main()
