"""Removing the package freezes no guest. dpkg works in a root folder of the test's own, with a mock of systemctl; tests/debian has the real one."""

import os
import re
import shutil
import subprocess
import unittest
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.nbd_client import NbdClient
from tests.harness.processes import ROOT, TIERSWAP, run, wait_until

SYSTEMCTL = '#!/bin/sh\ncd "$(dirname "$0")"\ncase $1 in show) cat state ;; stop) shift; printf "%s\\n" "$@" >>stopped ;; esac\n'


@unittest.skipIf(os.geteuid() != 0, "only root may run dpkg")
class Removal(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(hosts=2, pool_nodes=0, etcd_nodes=1))
        self.root, self.mock = self.cluster.scratch / "root", self.cluster.scratch / "mock"
        for folder in self.root / "var/lib/dpkg", self.root / "run/systemd/system", self.mock:
            folder.mkdir(parents=True)
        (self.mock / "systemctl").write_text(SYSTEMCTL)
        (self.mock / "systemctl").chmod(0o755)
        (self.mock / "state").write_text("active\n")
        run(ROOT / "packaging/make-deb", Path(TIERSWAP).parent, self.cluster.scratch)
        self.assertEqual(self.dpkg("--force-depends", "--install", *self.cluster.scratch.glob("tierswap_*.deb")).returncode, 0)
        shutil.copytree(self.cluster.config("host/1").parent, self.root / "etc/tierswap", dirs_exist_ok=True)

    def dpkg(self, *words: object) -> subprocess.CompletedProcess[str]:
        return run("dpkg", f"--root={self.root}", f"--log={self.mock}/log", "--force-script-chrootless", *words, check=False,
                   env={**os.environ, "PATH": f"{self.mock}:{os.environ['PATH']}"})

    def assert_is_refused(self, reason: str) -> None:
        for verb in "--remove", "--purge":
            self.assertIn(reason, self.dpkg(verb, "tierswap").stderr)
            self.assertEqual(((self.root / "usr/bin/tierswap").exists(), (self.mock / "stopped").exists()), (True, False))

    def test_it_waits_for_this_hosts_guests_and_then_stops_the_services(self) -> None:
        self.cluster.add_vm("idle", "1MiB", host=1)
        self.enterContext(NbdClient(self.cluster.add_vm("elsewhere", "1MiB", host=0)))
        with NbdClient(self.cluster.add_vm("busy", "1MiB", host=1)):
            wait_until(lambda: self.cluster.vm("busy")["in_use"], "the client to be noticed")
            self.assert_is_refused("would freeze: busy.")
        wait_until(lambda: not self.cluster.vm("busy")["in_use"], "the client to go")
        self.cluster.crash("host/1", lambda _: self.assert_is_refused("does not say whether guests need it"))

        shutil.copy(self.cluster.dir / "admin.toml", self.root / "etc/tierswap")
        shutil.copytree(self.cluster.dir / "keys", self.root / "etc/tierswap/keys")
        done = self.dpkg("--purge", "tierswap")
        self.assertEqual(done.returncode, 0, done.stderr)
        self.assertCountEqual(re.findall(r"\S+", (self.mock / "stopped").read_text()),
                              [*(unit.name for unit in ROOT.glob("packaging/*.service")), "tierswap-stop-order@*"])
        self.assertTrue((self.root / "etc/tierswap/host.secret").exists())


if __name__ == "__main__":
    unittest.main()
