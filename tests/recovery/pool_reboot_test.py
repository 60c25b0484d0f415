"""A pool node that reboots while etcd has no quorum."""

import hashlib
import struct
import threading
import time
import unittest

from tests.harness.cluster import Cluster
from tests.harness.nbd_client import PAGE, READ, NbdClient, header

PAGES = 16384
SILENCE_S = 60


def contents(page):
    return hashlib.shake_128(str(page).encode()).digest(PAGE)


class PoolRebootTest(unittest.TestCase):
    def test_a_running_guest_reads_every_page_after_one_of_two_machines_is_back(self):
        """As in docs/deployment.md, each of the first three machines runs an etcd member and a pool node."""
        cluster = self.enterContext(
            Cluster(pool_nodes=8, etcd_nodes=3, host_dram="1MiB", host_nvm="8MiB", pool_node_nvm="32MiB"))
        uri = cluster.add_vm("vm", PAGES * PAGE)
        with NbdClient(uri) as disk:
            for first in range(0, PAGES, 16):
                self.assertEqual(disk.write(first * PAGE, b"".join(map(contents, range(first, first + 16)))), 0)
        time.sleep(3)

        cluster.kill("etcd/0", "pool/0", "etcd/1", "pool/1")
        time.sleep(1)
        for name in "etcd/1", "pool/1":
            cluster.forget_uptime(name)
            cluster.restart(name)
        time.sleep(5)

        with NbdClient(uri) as disk:
            disk.socket.settimeout(SILENCE_S)
            requests = b"".join(header(READ, page * PAGE, PAGE, cookie=page) for page in range(PAGES))
            threading.Thread(target=disk.socket.sendall, args=[requests], daemon=True).start()
            waiting = set(range(PAGES))
            while waiting:
                _, error, page = struct.unpack(">IIQ", disk.receive(16))
                self.assertEqual(error, 0)
                self.assertTrue(disk.receive(PAGE) == contents(page), f"page {page} is wrong")
                waiting.remove(page)

        problems = {problem["node"]: problem["detail"] for problem in cluster.status()["problems"]
                    if problem["code"] == "POOL_NODE_DOWN"}
        self.assertIn("serves only reads", problems["pool/1"])


if __name__ == "__main__":
    unittest.main()
