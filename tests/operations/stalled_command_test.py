"""A command that stands still itself, as on a crowded machine, does not take a running node for dead."""

import contextlib
import json
import signal
import subprocess
import time
import tomllib
import unittest
from concurrent.futures import ThreadPoolExecutor

from tests.harness.cluster import Cluster
from tests.harness.processes import PATIENCE_S, TIERSWAP, is_stopped, run, wait_until

STALL_S = 4  # Longer than either command waits for a node.
LONGEST_STOP_S = 8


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

    def test_vm_add_still_reaches_the_host(self) -> None:
        self.assertRegex(self.stall_while_it_asks("host/0", "vm", "add", "vm", "--host", "0", "--size", "1MiB", "--quota", "1MiB"), "^nbd")

    def test_status_does_not_blame_the_host(self) -> None:
        self.assertNotIn("HOST_DOWN", self.stall_while_it_asks("host/0", "status"))


class StalledDaemons(unittest.TestCase):
    """Nor does a command give up on daemons that stand still for a while."""

    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(etcd_nodes=1, pool_nodes=3))
        for name in "kept", "removed":
            self.cluster.add_vm(name, "1MiB")

    def assert_all_outlast_a_stop_of(self, *nodes: str) -> None:
        lines = ["vm ls", "vm show kept", "vm add new --host 0 --size 1MiB --quota 1MiB", "vm set kept --quota 512KiB", "vm rm removed",
                 "host ls", "host advise", "host set 0 --memory-cap 64MiB", "host drain 0 --cancel", "keys publish"]
        with ThreadPoolExecutor(len(lines)) as threads:
            for node in nodes:
                self.cluster.signal(node, signal.SIGSTOP)
            commands = [threads.submit(self.cluster.command, *line.split(), check=False) for line in lines]
            time.sleep(LONGEST_STOP_S)
            for node in nodes:
                self.cluster.signal(node, signal.SIGCONT)
        self.assertEqual({line: done.stderr for line, command in zip(lines, commands) if (done := command.result()).returncode}, {})
        self.assertEqual({vm["name"] for vm in json.loads(self.cluster.command("vm", "ls", "--json").stdout)}, {"kept", "new"})

    def test_of_the_host(self) -> None:
        self.assert_all_outlast_a_stop_of("host/0")

    def test_of_etcd(self) -> None:
        self.assert_all_outlast_a_stop_of("etcd/0")

    def test_of_the_pool(self) -> None:
        self.assert_all_outlast_a_stop_of("pool/0", "pool/1", "pool/2")

    def test_of_all(self) -> None:
        self.assert_all_outlast_a_stop_of(*self.cluster.nodes)


if __name__ == "__main__":
    unittest.main()
