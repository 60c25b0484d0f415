"""Setting up and growing a node's NVM file. tests/kernels/drives.py has block devices."""

import os
import tempfile
import tomllib
import unittest
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.nbd_client import NbdClient
from tests.harness.processes import run, tierswap

MIB = 1 << 20


class Storage(unittest.TestCase):
    def test_pool_nodes_grow_one_by_one_with_their_pages_and_outside_the_page_cache(self) -> None:
        """A new node of the larger size would have larger blocks too."""
        scratch = Path(tempfile.mkdtemp(prefix="tierswap-", dir="/var/tmp"))
        cluster = self.enterContext(Cluster(scratch=scratch, words=["--nvm-direct"], etcd_nodes=1, host_dram=0, host_nvm="16MiB", pool_node_nvm="24MiB"))
        contents = os.urandom(64 * MIB)
        early = self.enterContext(NbdClient(cluster.add_vm("early", "24MiB")))
        self.assertEqual(early.write(0, contents[:24 * MIB]), 0)
        self.assertIn("cannot reserve", cluster.command("vm", "add", "late", "--host=0", "--size=64MiB", "--quota=64MiB", check=False).stderr)
        for name in "pool/0", "pool/1", "pool/2":
            cluster.crash(name, lambda name: cluster.node(name).configure(nvm="128MiB"))
            cached = run("fincore", "--bytes", "--noheadings", "--output=RES", cluster.node(name).data / "nvm0").stdout
            self.assertLess(int(cached), MIB)
        late = self.enterContext(NbdClient(cluster.add_vm("late", "64MiB")))
        for offset in range(0, len(contents), MIB):
            self.assertEqual(late.write(offset, contents[offset:offset + MIB]), 0)
        cluster.crash("pool/1")
        cluster.kill("pool/0")
        for disk, size in (early, 24 * MIB), (late, 64 * MIB):
            self.assertTrue(b"".join(disk.read(offset, MIB) for offset in range(0, size, MIB)) == contents[:size])

    def test_init_bypasses_the_page_cache_unless_told_not_to(self) -> None:
        for words, is_direct in ([], True), (["--nvm-direct"], True), (["--no-nvm-direct"], False):
            folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
            tierswap("init", "--dir", folder, "--etcd=127.0.0.1", "--hosts=127.0.0.1", "--pool-nodes=127.0.0.1,127.0.0.2", *words)
            for config in "host0/host.toml", "pool1/pool-node.toml":
                self.assertEqual(tomllib.loads((folder / "config" / config).read_text())["nvm_direct"], is_direct)

    def test_a_start_with_a_mistaken_place_says_so_and_does_not_block_the_right_one(self) -> None:
        cluster = self.enterContext(Cluster(etcd_nodes=1))
        cluster.kill("host/0")
        node = cluster.node("host/0")
        right = node.config.read_text()
        for settings, complaint in [
            ({"data": "/dev/null"}, "must be a folder"),
            ({"data": "/dev/null/folder"}, "Not a directory"),
            ({"nvm_device": str(node.config)}, "is not a block device"),
            ({"nvm_device": str(cluster.scratch / "missing")}, "cannot be found"),
        ]:
            node.configure(**settings)
            self.assertIn(complaint, run(*node.argv, check=False).stderr)
            node.config.write_text(right)
        cluster.restart("host/0")
        cluster.wait_healthy()


if __name__ == "__main__":
    unittest.main()
