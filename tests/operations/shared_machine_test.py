"""`status` names pool nodes that share a machine, which earlier releases allowed."""

import unittest

from tests.harness.cluster import Cluster
from tests.harness.own_network import own_network
from tests.harness.processes import wait_until


class SharedMachine(unittest.TestCase):
    def test_the_second_node_on_an_address_is_reported(self) -> None:
        self.enterContext(own_network())
        cluster = self.enterContext(Cluster(etcd_nodes=1, pool_nodes=3))
        admin = cluster.dir / "admin.toml"

        def move(name: str) -> None:
            old = cluster.node(name).setting("listen")
            cluster.node(name).configure(listen=(new := old.replace("127.0.0.1", "127.0.0.2")))
            admin.write_text(admin.read_text().replace(old, new))

        def reports() -> list[tuple[str, str]]:
            return [(problem["node"], problem["detail"]) for problem in cluster.status()["problems"] if problem["code"] == "SHARED_MACHINE"]

        cluster.crash("pool/0", move)
        self.assertEqual(reports(), [])
        cluster.crash("pool/2", move)
        self.assertEqual(wait_until(reports, "the report"), [("pool/2", "runs on 127.0.0.2, as pool/0 does")])


if __name__ == "__main__":
    unittest.main()
