"""A paged guest of release 0.3.0, whose library allows cpr-exec, lives through that after the upgrade."""

import os
import shutil
import signal
import subprocess
import unittest
from pathlib import Path

from tests.harness.known_bugs import known_bug
from tests.harness.linux_guest import LinuxGuest
from tests.harness.processes import PATIENCE_S, TIERSWAP, compile_c, run, wait_until
from tests.hypervisors.live_update_test import SHARED_RAM, command_line_of, modes_of_qemu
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

    def test_a_program_that_does_as_qemu_finds_every_word(self) -> None:
        guest = self.start_program()
        self.assertEqual(guest.communicate(timeout=PATIENCE_S)[0], "0 words are wrong\n")
        wait_until(lambda: self.cluster.vm("web")["used_bytes"] == 0, "its pages to be freed")

    def test_the_memory_is_freed_once_a_successor_that_never_attached_has_died(self) -> None:
        guest = self.start_program()
        assert guest.stdout
        print("shell", file=guest.stdin, flush=True)
        successor = int(guest.stdout.readline())
        daemons_files = Path(f"/proc/{self.cluster.nodes['host/0']['pid']}/fd")

        def kept() -> tuple[bool, bool]:
            has_ram = "memfd:tierswap-guest" in run("ls", "-l", daemons_files, check=False).stdout
            return has_ram, self.cluster.vm("web")["used_bytes"] > 0

        wait_until(lambda: not self.cluster.vm("web")["resident_limit_bytes"], "the daemon to see the hang-up")
        self.assertEqual(kept(), (True, True))
        os.kill(successor, signal.SIGKILL)
        wait_until(lambda: kept() == (False, False), "its RAM and its pages to be freed")

    @known_bug("U1", "cpr-exec cannot be used with paged RAM")
    def test_it_does_so_while_the_daemon_is_down(self) -> None:
        guest = self.start_program()
        self.cluster.kill("host/0")
        said = guest.communicate(timeout=PATIENCE_S)[0]
        self.assertEqual(said, "0 words are wrong\n", said)

    def boot_linux(self, *options: str) -> LinuxGuest:
        if "cpr-exec" not in modes_of_qemu():
            self.skipTest("this QEMU has no cpr-exec")
        launcher = self.launcher(160, 64)
        guest = self.enterContext(LinuxGuest(self.cluster.scratch, 160, [*SHARED_RAM, *options], launcher))
        guest.expect("is up")
        return guest

    def update(self, guest: LinuxGuest, *options: str) -> None:
        self.upgrade_as_the_package_does()
        state = f"file:{self.cluster.scratch}/state"
        guest.monitor("migrate-set-parameters", mode="cpr-exec", **{"cpr-exec-command": [*command_line_of(guest), *options, "-incoming", state]})
        guest.monitor("migrate", uri=state)

    def test_so_does_linux_under_a_real_qemu(self) -> None:
        guest = self.boot_linux()
        guest.type("churn 70")
        guest.expect("all right")
        self.update(guest)
        wait_until(lambda: "-incoming" in command_line_of(guest), "QEMU to replace itself")
        wait_until(lambda: guest.monitor("query-status")["running"], "the guest to be loaded")
        for _ in range(2):
            guest.type("round")
            guest.expect("all right")
            self.cluster.crash("host/0")

    def test_one_with_a_plugged_dimm_never_runs_on_a_blank_one(self) -> None:
        guest = self.boot_linux("-m", "160,slots=1,maxmem=1G")
        guest.monitor("object-add", id="more", size=32 << 20, **{"qom-type": "memory-backend-memfd"})
        guest.monitor("device_add", driver="pc-dimm", memdev="more")
        self.update(guest, "-object", "memory-backend-memfd,id=more,size=32M", "-device", "pc-dimm,memdev=more")
        guest.expect("cpr-exec cannot be used with paged RAM")


if __name__ == "__main__":
    unittest.main()
