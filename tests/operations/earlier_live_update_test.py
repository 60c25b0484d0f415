"""A paged guest of release 0.3.0, whose library allows cpr-exec, should live through that after the upgrade."""

import shutil
import subprocess
import unittest
from pathlib import Path

from tests.harness.known_bugs import known_bug
from tests.harness.processes import PATIENCE_S, TIERSWAP, compile_c, wait_until
from tests.operations.last_release_test import THIRD_RELEASE, UpgradeTest

LIBRARY = "libtierswap-preload.so"


class LiveUpdate(UpgradeTest):
    release = THIRD_RELEASE

    def launcher(self, mib: int, resident_mib: int) -> list[str]:
        self.start(hosts=1, etcd_nodes=1, host_dram=0, host_nvm="256MiB")
        self.add_vm("web", mib << 20)
        self.installed = self.cluster.scratch / "bin"
        self.installed.mkdir()
        for name in "tierswap", LIBRARY:
            shutil.copy(Path(self.earlier).with_name(name), self.installed)
        return [f"{self.installed}/tierswap", "run", "web", "--cluster", str(self.cluster.dir), "--resident", f"{resident_mib}MiB", "--"]

    def upgrade_as_the_package_does(self) -> None:
        (self.installed / LIBRARY).unlink()
        shutil.copy(Path(TIERSWAP).with_name(LIBRARY), self.installed)
        self.upgrade(*self.names)
        self.cluster.wait_healthy()
        wait_until(lambda: self.cluster.vm("web")["resident_limit_bytes"], "the guest to attach again")
        self.assertGreater(self.cluster.vm("web")["used_bytes"], 0)

    def start_program(self) -> subprocess.Popen[str]:
        launcher = self.launcher(8, 2)
        program = compile_c("operations/replaces_itself.c", self.cluster.scratch / "replaces_itself")
        guest = self.enterContext(subprocess.Popen([*launcher, program], text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT))
        self.addCleanup(guest.kill)
        assert guest.stdout
        self.assertEqual(guest.stdout.readline(), "full\n")
        self.upgrade_as_the_package_does()
        return guest

    @known_bug("U1", "cpr-exec cannot be used with paged RAM")
    def test_a_program_that_does_as_qemu_finds_every_word(self) -> None:
        said = self.start_program().communicate(timeout=PATIENCE_S)[0]
        self.assertEqual(said, "0 words are wrong\n", said)
        wait_until(lambda: self.cluster.vm("web")["used_bytes"] == 0, "its pages to be freed")

    @known_bug("U1", "cpr-exec cannot be used with paged RAM")
    def test_it_does_so_while_the_daemon_is_down(self) -> None:
        guest = self.start_program()
        self.cluster.kill("host/0")
        said = guest.communicate(timeout=PATIENCE_S)[0]
        self.assertEqual(said, "0 words are wrong\n", said)


if __name__ == "__main__":
    unittest.main()
