"""`tierswap setup`, up to where systemd takes over; tests/debian has the rest. It sees an /etc, /run and /var/lib of the test's own."""

import itertools
import os
import shutil
import stat
import subprocess
import tomllib
import unittest
from pathlib import Path

from tests.harness.drive import needs_drives
from tests.harness.node import empty_folder
from tests.harness.processes import ROOT, TIERSWAP, run
from tests.harness.scratch import scratch_folder
from tests.harness.system_calls import injection
from tests.operations.device_test import guest_on

MIB = 1 << 20
UNIT = "etc/systemd/system/var-lib-tierswap-host.mount"
STOPS_AT_SYSTEMD = "systemctl has failed"
PRIVATELY = ["unshare", "--mount", "--net", "sh", "-ec",
             'for folder in lib/systemd var/lib run etc; do mount --no-mtab --bind "$0/$folder" /$folder; done; PATH=$0/bin:$PATH; exec "$@"']
# Like systemd's, its `start` returns once the daemon has said that it is ready.
STARTING_SYSTEMCTL = r"""#!/usr/bin/python3
import os, pathlib, socket, subprocess, sys
if sys.argv[1] == "start":
    role = sys.argv[2].removeprefix("tierswap-").removesuffix(".service")
    config = pathlib.Path(f"/etc/tierswap/{role}.toml")
    config.write_text(config.read_text().replace("shield = true", "shield = false"))
    notices = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    notices.bind(address := f"/run/notices{os.getpid()}")
    daemon = subprocess.Popen(["tierswap", role, "--config", config], env=os.environ | {"NOTIFY_SOCKET": address},
                              stdout=open(f"/run/{role}.log", "a"), stderr=subprocess.STDOUT, start_new_session=True)
    print(-daemon.pid, file=open("/run/pids", "a"), flush=True)
    while b"READY=1" not in notices.recv(4096):
        pass
"""
CRASH = """ip link set lo up; tierswap setup "$0" --size 64MiB
           head --bytes=4096 /dev/urandom | nbdcopy - "$(tierswap vm add disk --host 0 --size 1MiB --quota 1MiB --cluster /etc/tierswap)"
           kill -s KILL -- $(cat /run/pids); tierswap setup "$0"
"""


@unittest.skipIf(os.geteuid() != 0 or run("unshare", "--mount", "--net", "true", check=False).returncode != 0, "it needs a root that may make namespaces")
class Setup(unittest.TestCase):
    def setUp(self) -> None:
        self.scratch = self.enterContext(scratch_folder())
        self.root, self.folder = self.scratch / "root", self.scratch / "pages"
        self.config = self.root / "etc/tierswap"
        self.reset()

    def reset(self) -> None:
        for folder in self.root, self.folder:
            shutil.rmtree(folder, ignore_errors=True)
            folder.mkdir()
        for name in "bin", "etc/tierswap", "lib/systemd/system", "run/systemd/system", "var/lib":
            (self.root / name).mkdir(parents=True)
        for unit in ROOT.glob("packaging/*.service"):
            shutil.copy(unit, self.root / "lib/systemd/system")
        (self.root / "etc/group").write_text("libvirt-qemu:x:64055:\n")
        (self.root / "bin/systemctl").symlink_to(shutil.which("false") or "")

    def setup(self, *words: object, under: tuple[str, ...] = ()) -> subprocess.CompletedProcess[str]:
        return run(*PRIVATELY, self.root, *under, TIERSWAP, "setup", *words, check=False)

    def files(self) -> dict[Path, bytes]:
        return {file: file.read_bytes() for folder in (self.root / "etc", self.root / "var", self.folder) for file in folder.rglob("*") if file.is_file()}

    def host(self) -> dict[str, object]:
        return tomllib.loads((self.config / "host.toml").read_text())

    def assert_refuses(self, reason: str, *words: object) -> None:
        before = self.files()
        self.assertIn(reason, self.setup(*words).stderr)
        self.assertEqual(self.files(), before)

    def blank_drive(self, size: int) -> str:
        (self.scratch / "drive").write_bytes(bytes(size))
        device = str(run("losetup", "--find", "--show", self.scratch / "drive").stdout).strip()
        self.addCleanup(run, "losetup", "--detach", device)
        return device

    def test_a_folder_gets_a_host_without_a_pool_or_latency_and_a_repeat_changes_nothing(self) -> None:
        self.assertIn(STOPS_AT_SYSTEMD, self.setup(self.folder, "--size", "64MiB").stderr)
        expected = {"nvm": "64MiB", "nvm_device": "", "nvm_read_us": 0, "nvm_write_us": 0, "nvm_direct": True, "has_pool": False, "shield": True,
                    "guest_group": "libvirt-qemu", "listen": "127.0.0.1:7400"}
        self.assertEqual({key: self.host()[key] for key in expected}, expected)
        self.assertIn(f"\nWhat={self.folder}/host\n", (self.root / UNIT).read_text())
        (self.config / "etcd-member.first-start").unlink()  # As the member does.
        self.assert_refuses(STOPS_AT_SYSTEMD, f"{self.folder}/")
        self.assert_refuses("whose pages are not on", self.scratch)
        self.assert_refuses("raise `nvm`", self.folder, "--size", "65MiB")

    @needs_drives
    def test_a_drive_is_taken_only_if_all_of_it_is_blank_and_free(self) -> None:
        blank = self.blank_drive(size := 16 * MIB + 512)

        def write(data: bytes, offset: int) -> None:
            with open(os.open(blank, os.O_RDWR | os.O_SYNC), "r+b", buffering=0) as drive:
                os.pwrite(drive.fileno(), data, offset)

        for offset, mark in (0, b"tierswap"), (9 * MIB + 1, b"\1"), (size - 1, b"\1"):
            write(mark, offset)
            self.assert_refuses("holds something else", blank, "--size", "4MiB")
            self.assertTrue((self.scratch / "drive").read_bytes() == (bytes(offset) + mark).ljust(size, b"\0"))
            write(bytes(len(mark)), offset)
        self.assert_refuses("has only 16", blank, "--size", "17MiB")
        with open(os.open(blank, os.O_RDONLY | os.O_EXCL)):
            self.assert_refuses("is in use", blank)
        self.assertIn(STOPS_AT_SYSTEMD, self.setup(blank).stderr)
        self.assertEqual((os.path.realpath(str(self.host()["nvm_device"])), self.host()["nvm"]), (blank, "16MiB"))
        self.assert_refuses(STOPS_AT_SYSTEMD, blank)
        self.assert_refuses("whose pages are not on", self.folder)

    @needs_drives
    def test_a_running_guests_blank_disk_is_refused(self) -> None:
        """libvirt gives each domain device nodes of its own, so that its locks are not seen outside."""
        blank = self.blank_drive(16 * MIB)
        os.mknod(own_node := self.scratch / "node", stat.S_IFBLK | 0o600, os.stat(blank).st_rdev)
        for disk, reason in (blank, "has it open for writing"), (own_node, "has it open for writing"), (f"{blank},readonly=on", "has locked it"):
            with guest_on(disk) as complaint:
                self.assertEqual(complaint, "")
                self.assert_refuses(reason, blank)
        self.assertIn(STOPS_AT_SYSTEMD, self.setup(blank).stderr)

    @needs_drives
    def test_no_name_is_recorded_that_a_drives_namespaces_share(self) -> None:
        blank = self.blank_drive(16 * MIB)
        (by_id := self.scratch / "dev/disk/by-id").mkdir(parents=True)
        run("cp", "--archive", blank, "/dev/null", "/dev/urandom", self.scratch / "dev")
        own_dev = "sh", "-ec", 'mount --no-mtab --bind "$0" /dev; exec "$@"', str(self.scratch / "dev")
        for end in "", "-part1":
            shared, own, by_eui = (f"nvme-{name}{end}" for name in ("Model_7", "Model_7_1", "eui.0025"))
            empty_folder(by_id)
            for name in shared, own, by_eui:
                (by_id / name).symlink_to(blank)
            for given, recorded in (blank, own), (shared, own), (own, own), (by_eui, by_eui):
                self.reset()
                self.assertIn(STOPS_AT_SYSTEMD, self.setup(Path("/dev/disk/by-id", given), under=own_dev).stderr)
                self.assertEqual(self.host()["nvm_device"], f"/dev/disk/by-id/{recorded}")

    def test_a_repeat_just_after_a_crash_waits_for_the_lease(self) -> None:
        (systemctl := self.root / "bin/systemctl").unlink()
        systemctl.write_text(STARTING_SYSTEMCTL)
        systemctl.chmod(0o755)
        (self.root / "bin/tierswap").symlink_to(TIERSWAP)
        done = run("unshare", "--pid", "--fork", "--kill-child", "--mount-proc", *PRIVATELY, self.root, "sh", "-ec", CRASH, self.folder, check=False)
        self.assertEqual((done.returncode, done.stdout.count("The host runs")), (0, 2), done.stderr)
        self.assertNotIn("trust-disk", done.stderr)

    def test_no_empty_folder_takes_the_place_of_a_disk_that_is_not_mounted(self) -> None:
        self.setup(self.folder)
        unit = (self.root / UNIT).read_text()
        self.assertIn(guard := f"AssertPathIsDirectory={self.folder}/host\n", unit)
        (self.root / UNIT).write_text(unit.replace(guard, ""))  # As release 0.4.0 wrote it.
        self.assert_refuses(STOPS_AT_SYSTEMD, self.folder)
        (self.folder / "host").rmdir()
        self.assert_refuses("mount that disk", self.folder)

    def test_a_slip_is_refused_with_its_cause(self) -> None:
        self.assert_refuses("cannot find the drive or folder", self.folder / "absent")
        self.assert_refuses("neither a block device nor a folder", self.root / "etc/group")
        on_tmpfs = "sh", "-ec", 'mount --no-mtab -t tmpfs none "$0"; exec "$@"', str(self.folder)
        self.assertIn("is in memory", self.setup(self.folder, under=on_tmpfs).stderr)
        self.assert_refuses("free, and 15", self.folder, "--size", "15TiB")
        self.assert_refuses("has no group kvm", self.folder, "--guest-group", "kvm")

    def test_nothing_that_is_there_is_replaced(self) -> None:
        for file, reason in ((self.config / "host.secret", "holds host.secret"), (self.folder / "host/nvm0", "holds nvm0"),
                             (self.root / "var/lib/tierswap/host/nvm0", "holds nvm0"), (self.root / "var/lib/tierswap/etcd-member/member", "holds member"),
                             (self.root / UNIT, "is not mounted"), (self.root / "etc/fstab", "is not mounted")):
            file.parent.mkdir(parents=True, exist_ok=True)
            file.write_text("/dev/data /var/lib/tierswap/host xfs defaults\n")
            self.assert_refuses(reason, self.folder)
            file.unlink()

    def test_a_repeat_finishes_what_a_kill_has_cut_short(self) -> None:
        self.setup(self.folder)
        whole = self.files().keys()
        for call in "rename", "syncfs":
            for number in itertools.count(1, 3):
                self.reset()
                if STOPS_AT_SYSTEMD in self.setup(self.folder, under=tuple(injection(call, f"signal=KILL:when={number}"))).stderr:
                    self.assertGreater(number, 1)
                    break
                self.assertIn(STOPS_AT_SYSTEMD, self.setup(self.folder).stderr)
                self.assertEqual({file for file in self.files() if ".mount.new" not in file.name}, whole, (call, number))
                self.assertEqual((self.config / "host.secret").read_bytes(), (self.config / "config/host0/host.secret").read_bytes())


if __name__ == "__main__":
    unittest.main()
