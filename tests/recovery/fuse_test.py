"""A FUSE server may answer a direct read from a cache, and so hide that a stored copy has gone bad."""

import unittest

from tests.harness.cluster import Cluster
from tests.harness.drive import Drive, needs_drives
from tests.harness.processes import is_running, wait_until

SIZE = 32 << 20


@needs_drives
class Fuse(unittest.TestCase):
    def assert_refuses(self, cluster: Cluster, name: str) -> None:
        drive, node = self.enterContext(Drive(SIZE)), cluster.node(name)
        cluster.kill(name)
        drive.contents[:] = before = (node.data / "nvm0").read_bytes()
        (node.data / "nvm0").unlink()
        (node.data / "nvm0").symlink_to(drive.file)
        node.log.write_text("")
        cluster.restart(name)
        wait_until(lambda: not is_running(cluster.nodes[name]["pid"]) or "is serving" in node.log.read_text(), cluster.logs)
        self.assertIn("has no direct I/O", node.log.read_text())
        self.assertTrue(drive.contents[:] == before)

    def test_a_node_refuses_a_file_there_and_leaves_it_as_it_is(self) -> None:
        cluster = self.enterContext(Cluster(pool_nodes=2, etcd_nodes=1, host_nvm=SIZE, pool_node_nvm=SIZE))
        self.assert_refuses(cluster, "host/0")
        self.assert_refuses(cluster, "pool/0")


if __name__ == "__main__":
    unittest.main()
