"""`tierswap host --replace` on a journal that has gone bad beneath the running daemon."""

import os
import unittest

from tests.harness.cluster import Cluster
from tests.harness.nbd_client import PAGE, NbdClient
from tests.harness.processes import is_running, run, wait_until

HOST = "host/0"
# The log begins in the first extent, whose halves hold its two copies. An extent is 1/256 of the NVM.
COPIES = 2 * PAGE, 2 * PAGE + (128 << 10)


class ReloadOnDamage(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(etcd_nodes=1, pool_nodes=2, host_nvm="64MiB"))
        self.uri, self.contents = self.cluster.add_vm("vm"), os.urandom(270 * PAGE)
        with NbdClient(self.uri) as disk:  # With a commit for each page, the log just leaves that extent.
            for offset in range(0, len(self.contents), PAGE):
                self.assertEqual(disk.write(offset, self.contents[offset:offset + PAGE]), 0)
        self.cluster.crash(HOST)  # It will not look at its log for a minute.
        self.nvm = self.cluster.node(HOST).data / "nvm0"
        self.block = self.block_at(COPIES[0])
        self.assertEqual(self.block_at(COPIES[1]), self.block)

    def block_at(self, offset: int) -> bytes:
        return bytes(self.nvm.read_bytes()[offset:offset + PAGE])

    def spoil(self, offset: int) -> None:
        with self.nvm.open("r+b") as file:
            os.pwrite(file.fileno(), bytes(PAGE), offset)

    def tearDown(self) -> None:
        with NbdClient(self.uri) as disk:
            self.assertTrue(disk.read(0, len(self.contents)) == self.contents)

    def test_the_old_daemon_stays_if_both_copies_are_bad(self) -> None:
        for copy in COPIES:
            self.spoil(copy)
        refused = run(*self.cluster.nodes[HOST]["argv"], "--replace", check=False)
        self.assertRegex(refused.stderr, "the running daemon stays.*journal cannot be read")
        self.assertTrue(is_running(self.cluster.nodes[HOST]["pid"]))

    def test_the_new_one_rewrites_one_bad_copy(self) -> None:
        self.spoil(COPIES[0])
        old = self.cluster.nodes[HOST]["pid"]
        self.cluster.restart(HOST, extra=["--replace"])
        wait_until(lambda: not is_running(old), self.cluster.logs)
        self.cluster.wait_healthy()
        self.assertTrue(self.block_at(COPIES[0]) == self.block)
        self.spoil(COPIES[1])
        self.cluster.crash(HOST)


if __name__ == "__main__":
    unittest.main()
