"""The manual's steps for moving a pool node to another machine."""

import unittest

from tests.harness.cluster import Cluster
from tests.harness.known_bugs import known_bug


class PoolNodeMove(unittest.TestCase):
    @known_bug("R4", "(?s)may still accept a revoked key:.* pool/2: ")
    def test_the_key_of_the_stopped_node_is_revoked(self) -> None:
        cluster = self.enterContext(Cluster(etcd_nodes=1))
        cluster.kill("pool/2")
        cluster.command("keys", "revoke", "pool/2", "--force")


if __name__ == "__main__":
    unittest.main()
