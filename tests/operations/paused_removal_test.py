"""`host rm` and `pool rm` do not take a node that stands still for some seconds for dead."""

import signal
import subprocess
import time
import unittest

from tests.harness.cluster import Cluster
from tests.harness.nbd_client import PAGE, NbdClient
from tests.harness.processes import PATIENCE_S, TIERSWAP, run, wait_until
from tests.operations.stalled_command_test import LONGEST_STOP_S


class PausedNode(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(etcd_nodes=1))

    def force_out_during_a_pause(self, node: str) -> str:
        """Returns what the command prints. The pause is counted from when the command begins to ask the node."""
        address = self.cluster.node(node).setting("listen")
        self.cluster.signal(node, signal.SIGSTOP)
        try:
            command = subprocess.Popen([TIERSWAP, node[:4], "rm", node, "--force", "--cluster", self.cluster.dir], stderr=subprocess.PIPE, text=True)
            self.addCleanup(command.kill)
            wait_until(lambda: command.poll() is not None or f"pid={command.pid}," in run("ss", "-tnp", "dst", address).stdout, "the command to connect")
            time.sleep(LONGEST_STOP_S)
        finally:
            self.cluster.signal(node, signal.SIGCONT)
        return command.communicate(timeout=PATIENCE_S)[1]

    def test_a_host_keeps_its_guest(self) -> None:
        disk = self.enterContext(NbdClient(self.cluster.add_vm("guest")))
        self.assertEqual(disk.write(0, b"g" * PAGE), 0)
        self.assertIn("is not dead: it serves the guests of guest", self.force_out_during_a_pause("host/0"))
        self.assertEqual(disk.read(0, PAGE), b"g" * PAGE)

    def test_a_pool_node_is_treated_as_a_running_one(self) -> None:
        self.assertRegex(self.force_out_during_a_pause("pool/2"), "pool/2 is running|have read their copies of all that pool/2 held")


if __name__ == "__main__":
    unittest.main()
