"""A command that waits for another one in the same cluster folder says so."""

import fcntl
import os
import subprocess
import unittest

from tests.harness.cluster import Cluster
from tests.harness.processes import PATIENCE_S, TIERSWAP, wait_until


class LockedFolder(unittest.TestCase):
    def test_a_command_names_its_wait_and_then_goes_on(self) -> None:
        cluster = self.enterContext(Cluster(hosts=0, pool_nodes=0, etcd_nodes=1))
        folder, output = os.open(cluster.dir, os.O_RDONLY), cluster.scratch / "output"
        self.addCleanup(os.close, folder)
        fcntl.flock(folder, fcntl.LOCK_EX)
        with output.open("w") as file:
            command = subprocess.Popen([TIERSWAP, "keys", "renew", "--cluster", cluster.dir], stdout=file, stderr=file)
        self.addCleanup(command.kill)
        wait_until(lambda: "Waiting for another command" in output.read_text(), "the command to say that it waits")
        fcntl.flock(folder, fcntl.LOCK_UN)
        self.assertEqual(command.wait(PATIENCE_S), 0, output.read_text())


if __name__ == "__main__":
    unittest.main()
