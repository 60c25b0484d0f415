"""The host's packaged unit, under a real systemd that is the first process of a namespace in the emulated machine."""

import os
import shutil
import stat
import subprocess
import unittest
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.nbd_client import PAGE, NbdClient
from tests.harness.processes import ROOT, TIERSWAP, run, wait_until

HOST, UNIT = "host/0", "tierswap-host.service"
DATA, RUNTIME, UNITS = Path("/var/lib/tierswap/host"), Path("/run/tierswap/host"), Path("/tmp/units")


@unittest.skipUnless(Path("/job/command").exists(), "needs the emulated machine")
class HostUnit(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(pool_nodes=2, etcd_nodes=1, host_nvm="8MiB", pool_node_nvm="32MiB", guest_group="nogroup"))
        self.node = self.cluster.node(HOST)
        self.cluster.kill(HOST)
        self.node.configure(sockets=str(RUNTIME))
        run("mount", "-t", "tmpfs", "-o", "mode=755", "run", "/run")  # Or systemd would mount one of its own.
        DATA.mkdir(parents=True, exist_ok=True)
        run("mount", "--bind", self.node.data, DATA)
        self.addCleanup(run, "umount", "--lazy", DATA, "/run")

        UNITS.mkdir()
        self.addCleanup(shutil.rmtree, UNITS)
        for target in "sysinit", "basic":
            (UNITS / f"{target}.target").write_text("[Unit]\n")
        unit = (ROOT / "packaging" / UNIT).read_text().replace("ProtectHome=yes", "")  # The build may be in a home folder.
        (UNITS / UNIT).write_text(unit.replace("/usr/bin/tierswap", TIERSWAP).replace("/etc/tierswap/host.toml", str(self.node.config)))
        parent = self.enterContext(subprocess.Popen(["unshare", "--pid", "--kill-child", "--mount-proc", "/lib/systemd/systemd", "--unit=basic.target"],
                                                    env={"container": "test", "SYSTEMD_UNIT_PATH": str(UNITS)}))
        self.addCleanup(parent.kill)
        self.systemd = wait_until(lambda: Path(f"/proc/{parent.pid}/task/{parent.pid}/children").read_text().strip(), "systemd to start")
        wait_until(lambda: self.systemctl("is-active", "basic.target").returncode == 0, "systemd to answer")

    def systemctl(self, *words: str) -> subprocess.CompletedProcess[str]:
        return run("nsenter", "--target", self.systemd, "--pid", "--mount", "--root", "systemctl", *words, check=False)

    def daemon(self) -> str:
        return self.systemctl("show", "--value", "--property=MainPID", UNIT).stdout

    def test_a_reload_replaces_the_daemon_and_a_refused_one_changes_nothing(self) -> None:
        self.assertEqual(self.systemctl("start", UNIT).returncode, 0)
        uri, page = self.cluster.add_vm("vm", "1MiB"), os.urandom(PAGE)
        with NbdClient(uri) as disk:
            self.assertEqual(disk.write(0, page), 0)
        for order, nvm, succeeds in ("reload", "8MiB", True), ("reload", "16MiB", False), ("restart", "16MiB", True):
            before = self.daemon()
            self.node.configure(nvm=nvm)
            self.assertEqual((self.systemctl(order, UNIT).returncode == 0, self.daemon() != before), (succeeds, succeeds))
            self.assertEqual((stat.S_IMODE(RUNTIME.stat().st_mode), RUNTIME.group()), (0o710, "nogroup"))
            with NbdClient(uri) as disk:
                self.assertEqual(disk.read(0, PAGE), page)

    def test_the_daemon_counts_references_as_root_and_as_another_user(self) -> None:
        for user in "root", "nobody":
            (UNITS / f"{UNIT}.d").mkdir(exist_ok=True)
            (UNITS / f"{UNIT}.d/user.conf").write_text(f"[Service]\nUser={user}\n")
            self.systemctl("daemon-reload")
            self.assertEqual(self.systemctl("restart", UNIT).returncode, 0)
            self.cluster.wait_healthy()
            self.assertEqual({each["code"] for each in self.cluster.status()["problems"]} & {"NO_PAGING", "SLOW_EVICTIONS"}, set())
            self.systemctl("stop", UNIT)
            run("chown", "-R", "nobody", self.cluster.scratch, RUNTIME.parent, check=False)  # The other nodes' files come and go.


if __name__ == "__main__":
    unittest.main()
