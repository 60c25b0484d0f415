"""A command that root runs in another user's cluster folder leaves that folder to its owner."""

import os
import shutil
import subprocess
import unittest

from tests.harness.cluster import Cluster
from tests.harness.processes import TIERSWAP, run

OWNER = 65534


@unittest.skipUnless(os.geteuid() == 0, "it needs root")
class AnothersFolder(unittest.TestCase):
    def setUp(self) -> None:
        cluster = self.enterContext(Cluster(hosts=0, pool_nodes=0, etcd_nodes=1))
        cluster.scratch.chmod(0o755)
        self.program, self.folder = shutil.copy(TIERSWAP, cluster.scratch), cluster.scratch / "owned"
        self.folder.mkdir()
        run("cp", "-a", *(cluster.dir / name for name in ("keys", "config", "admin.toml")), self.folder)
        run("chown", "-R", f"{OWNER}:{OWNER}", self.folder)

    def command(self, user: int, *words: str, check: bool = True) -> subprocess.CompletedProcess[str]:
        return run(self.program, *words, "--cluster", self.folder, user=user, group=user, check=check)

    def test_replaced_and_new_files_belong_to_the_owner(self) -> None:
        for words in ("keys", "renew"), ("keys", "revoke", "scheduler", "--force"), ("host", "add", "--machine", "127.0.0.9"):
            self.command(0, *words)
            self.assertEqual([file for file in self.folder.rglob("*") if file.stat().st_uid != OWNER], [], words)
        self.command(OWNER, "keys", "ls")

    def test_root_can_still_use_a_folder_that_its_owner_cannot_reach(self) -> None:
        self.folder.parent.chmod(0o700)
        before = (self.folder / "keys/admin.crt").read_bytes()
        self.command(0, "keys", "renew")
        self.assertNotEqual((self.folder / "keys/admin.crt").read_bytes(), before)

    def test_a_key_that_may_not_be_read_is_not_called_damaged(self) -> None:
        os.chown(self.folder / "keys/ca.key", 0, 0)
        self.assertIn("ca.key: Permission denied", self.command(OWNER, "keys", "ls", check=False).stderr)


if __name__ == "__main__":
    unittest.main()
