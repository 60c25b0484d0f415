"""A caller without a key can do no harm."""

import contextlib
import os
import re
import socket
import unittest
import urllib.request
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.processes import PATIENCE_S, wait_until

MIB = 1 << 20


def peak_memory(node):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1]) << 10


class MetricsPort(unittest.TestCase):
    def test_a_line_that_never_ends_takes_no_memory(self):
        cluster = self.enterContext(Cluster(pool_nodes=2, etcd_nodes=1))
        for node in cluster.nodes["host/0"], cluster.nodes["pool/0"]:
            before = peak_memory(node)
            with socket.create_connection(node["metrics"].split(":"), PATIENCE_S) as line, contextlib.suppress(ConnectionError):
                line.sendall(b"POST /metrics HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n1;")
                for _ in range(512):
                    line.sendall(b"a" * MIB)
            self.assertLess(peak_memory(node) - before, 32 * MIB)
            with urllib.request.urlopen(f"http://{node['metrics']}/health") as answer:
                self.assertEqual(answer.status, 200)


class EtcdPort(unittest.TestCase):
    @unittest.skipIf(os.geteuid() != 0, "only root may look into a process that leaves no core dump")
    def test_callers_that_say_nothing_do_not_pile_up(self):
        cluster = self.enterContext(Cluster(pool_nodes=2, etcd_nodes=1))
        member = cluster.nodes["etcd/0"]
        supervisor = int("".join(file.read_text() for file in Path(f"/proc/{member['pid']}/task").glob("*/children")))
        for _ in range(900):
            self.enterContext(socket.create_connection(member["addresses"][0].split(":"), PATIENCE_S))
        wait_until(lambda: cluster.command("keys", "publish", check=False).returncode == 0, "a caller behind them to be served")
        self.assertLess(len(os.listdir(f"/proc/{supervisor}/fd")), 700)


if __name__ == "__main__":
    unittest.main()
