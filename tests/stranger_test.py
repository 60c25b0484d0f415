"""A caller without a key can do no harm."""

import contextlib
import re
import socket
import unittest
import urllib.request
from pathlib import Path

from cluster import PATIENCE_S, Cluster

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


if __name__ == "__main__":
    unittest.main()
