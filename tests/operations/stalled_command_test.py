"""A command that stands still itself, as on a crowded machine, does not take a running node for dead."""

import contextlib
import signal
import subprocess
import time
import tomllib
import unittest

from tests.harness.cluster import Cluster
from tests.harness.processes import PATIENCE_S, TIERSWAP, is_stopped, run, wait_until

STALL_S = 4  # Longer than either command waits for a node.


class StalledCommand(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(etcd_nodes=1, pool_nodes=3))

    def stall_while_it_asks(self, node: str, *words: str) -> str:
        """Returns what the command prints. The node is paused only until the command is."""
        address = tomllib.loads(self.cluster.config(node).read_text())["listen"]
        with contextlib.ExitStack() as stall:
            self.cluster.signal(node, signal.SIGSTOP)
            stall.callback(self.cluster.signal, node, signal.SIGCONT)
            command = subprocess.Popen([TIERSWAP, *words, "--cluster", self.cluster.dir], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
            self.addCleanup(command.kill)
            wait_until(lambda: f"pid={command.pid}," in run("ss", "-tnp", "dst", address).stdout, "the command to connect")
            command.send_signal(signal.SIGSTOP)
            wait_until(lambda: is_stopped(command.pid), "the command to stop")
        time.sleep(STALL_S)
        command.send_signal(signal.SIGCONT)
        return command.communicate(timeout=PATIENCE_S)[0]

    def test_vm_ls_still_hears_the_host(self) -> None:
        uri = self.cluster.add_vm("vm")
        self.assertIn(uri, self.stall_while_it_asks("host/0", "vm", "ls", "--json"))

    def test_pool_rm_still_has_the_other_copies_read(self) -> None:
        self.assertIn("have read their copies", self.stall_while_it_asks("pool/2", "pool", "rm", "2", "--force"))


if __name__ == "__main__":
    unittest.main()
