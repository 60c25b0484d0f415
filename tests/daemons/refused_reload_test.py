"""A reload that cannot succeed says why, and leaves the running daemon serving."""

import os
import shutil
import socket
import unittest

from tests.harness.cluster import Cluster
from tests.harness.drive import Drive, needs_drives
from tests.harness.nbd_client import PAGE, NbdClient
from tests.harness.processes import is_running, wait_until

HOST, SIZE = "host/0", 8 << 20


class RefusedReload(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(pool_nodes=2, etcd_nodes=1, host_dram=0, host_nvm=SIZE, pool_node_nvm="32MiB"))
        self.uri, self.contents = self.cluster.add_vm("disk", "1MiB"), os.urandom(64 * PAGE)
        self.node = self.cluster.node(HOST)
        with NbdClient(self.uri) as disk:
            self.assertEqual(disk.write(0, self.contents), 0)

    def assert_refused(self, message: str, **settings: str) -> None:
        old, config = self.cluster.nodes[HOST]["pid"], self.node.config.read_text()
        self.node.configure(**settings)
        self.node.log.write_text("")
        self.cluster.restart(HOST, extra=["--replace"])
        wait_until(lambda: not is_running(old) or not is_running(self.cluster.nodes[HOST]["pid"]), "one of the two to end")
        self.assertTrue(is_running(old), self.node.log.read_text())
        self.assertIn(message, self.node.log.read_text())
        self.cluster.nodes[HOST]["pid"] = old
        self.node.config.write_text(config)
        with NbdClient(self.uri) as disk:
            self.assertTrue(disk.read(0, len(self.contents)) == self.contents)

    def test_a_copy_of_the_file(self) -> None:
        copy = shutil.copytree(self.node.data, self.cluster.scratch / "copy")
        self.assert_refused("needs a restart", data=str(copy))

    @needs_drives
    def test_a_copy_of_the_device(self) -> None:
        original, copy = self.enterContext(Drive(SIZE)), self.enterContext(Drive(SIZE))
        original.give_to(self.cluster, HOST)
        self.cluster.restart(HOST)
        self.cluster.wait_healthy()
        copy.contents[:] = original.contents
        self.assert_refused("needs a restart", nvm_device=(device := copy.attach()))
        self.addCleanup(os.close, os.open(device, os.O_RDONLY | os.O_EXCL))  # As an array holds its drives.
        self.assert_refused("needs a restart", nvm_device=device)

    def test_a_port_that_is_taken(self) -> None:
        taken = "%s:%d" % self.enterContext(socket.create_server(("127.0.0.1", 0))).getsockname()
        self.assert_refused("Address already in use", metrics=taken)
        self.assert_refused("Address already in use", listen=taken)
        self.assert_refused("another port", metrics=self.node.setting("listen"))
        self.assert_refused("another port", metrics="0.0.0.0:" + self.node.setting("listen").rpartition(":")[2])

    def test_an_address_of_another_machine(self) -> None:
        self.assert_refused("cannot listen", metrics="192.0.2.1:7401")

    def test_a_folder_that_can_have_no_sockets(self) -> None:
        self.assert_refused("use a shorter folder", sockets=str(self.cluster.scratch / ("long" * 30)))

    def test_a_dram_tier_that_no_machine_has(self) -> None:
        self.assert_refused("`dram` must be at most", dram="17TiB")


if __name__ == "__main__":
    unittest.main()
