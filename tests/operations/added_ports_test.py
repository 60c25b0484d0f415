"""A running `up` keeps other clusters off the ports of its nodes, also while those are down."""

import socket
import tomllib
import unittest
from pathlib import Path

from tests.harness.cluster import Cluster


def is_reserved(config: Path) -> bool:
    port = tomllib.loads(config.read_text())["listen"].rpartition(":")[2]
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as probe:
        return probe.connect_ex(f"\0tierswap-port-{port}".ljust(108, "\0")) == 0


class AddedNode(unittest.TestCase):
    def test_its_port_is_reserved_like_those_of_the_first_nodes(self) -> None:
        cluster = self.enterContext(Cluster(etcd_nodes=1))
        self.assertTrue(is_reserved(cluster.config("host/0")))
        self.assertTrue(is_reserved(Path(cluster.command("host", "add").stdout.strip())), "its port is free")


if __name__ == "__main__":
    unittest.main()
