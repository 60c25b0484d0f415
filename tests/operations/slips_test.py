"""An operator's slip in a config or in the cluster's folder is named, and changes nothing."""

import shutil
import unittest
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.processes import RECOVERY_S, run


class Slips(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(etcd_nodes=1, pool_nodes=0))

    def test_memory_without_a_unit_is_refused(self) -> None:
        self.cluster.kill("host/0")
        host = self.cluster.node("host/0")
        for key, bare in ("dram", 16), ("dram", "16"), ("index_memory", 4), ("request_memory", 4096):
            meant = host.setting(key)
            host.configure(**{key: bare})
            self.assertRegex(run(*host.argv, check=False, timeout=RECOVERY_S).stderr, f"`{key}`.*add a unit")
            host.configure(**{key: meant})

    def certificates(self) -> dict[Path, bytes]:
        return {file: file.read_bytes() for file in self.cluster.dir.rglob("*.cr[tl]")}

    def test_a_copy_of_a_certificate_is_not_renewed_or_replaced_in_its_place(self) -> None:
        for original, copy in ("keys/admin.crt", "keys/admin-old.crt"), ("config/host0", "config/host0.bak"):
            run("cp", "-r", self.cluster.dir / original, self.cluster.dir / copy)
            before = self.certificates()
            for words in ["renew"], ["revoke", "admin", "--force"]:
                self.assertIn(copy, self.cluster.command("keys", *words, check=False).stderr)
            self.assertEqual(self.certificates(), before)
            shutil.move(self.cluster.dir / copy, self.cluster.scratch)
        self.cluster.command("keys", "renew", "--days", 400)
        own = self.cluster.dir / "keys/admin.crt"
        self.assertNotEqual(own.read_bytes(), before[own])


if __name__ == "__main__":
    unittest.main()
