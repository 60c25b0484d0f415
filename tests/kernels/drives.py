"""Nodes on raw block devices, and the guide's steps for md and LVM. It makes arrays and volumes, so it runs only in boot.py's machine."""

import hashlib
import os
import re
import tempfile
import unittest
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.nbd_client import PAGE, NbdClient
from tests.harness.processes import ROOT, TIERSWAP, run

GUIDE = (ROOT / "docs/deployment.md").read_text()
VOLUME = "/dev/tierswap/nvm"
PAGES = 3072  # More than the host's NVM holds.


@unittest.skipUnless(Path("/job/command").exists(), "needs the emulated machine")
class DriveTest(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.words = {"160G": "32M", "320G": "64M"}

    def drive(self, sector_size: int, mebibytes: int = 80) -> str:
        image = tempfile.mkstemp(dir=self.folder)[1]
        os.truncate(image, mebibytes << 20)
        return run("losetup", "--find", "--show", f"--sector-size={sector_size}", image).stdout.strip()

    def follow(self, *beginnings: str) -> None:
        """Runs those lines of the guide. This machine has no udev, and cannot write to /etc."""
        for beginning in beginnings:
            (line,) = re.findall(rf"(?m)^    ({re.escape(beginning)}.*)$", GUIDE)
            for word, ours in self.words.items():
                line = line.replace(word, ours)
            run("sh", "-c", line, env=os.environ | {"DM_DISABLE_UDEV": "1", "MDADM_NO_UDEV": "1", "LVM_SYSTEM_DIR": str(self.folder)})

    def make_volume(self, sector_size: int) -> None:
        self.words |= {f"/dev/nvme{number}n1": self.drive(sector_size) for number in range(3)}
        self.follow("mdadm --create", "vgcreate", "lvcreate")
        self.addCleanup(run, "sh", "-c", "dmsetup remove --noudevsync tierswap-nvm && rm -r /dev/tierswap && mdadm --stop /dev/md0")


class Volumes(DriveTest):
    def check(self, device: str) -> None:
        tests = run(Path(TIERSWAP).with_name("unit_tests"), "--gtest_filter=BlockDeviceTest.*", env={"SCRATCH_DEVICE": device})
        self.assertIn("OK ] BlockDeviceTest.", tests.stdout)

    def test_a_mirror_with_large_sectors_that_has_had_a_drive_replaced(self) -> None:
        self.make_volume(4096)
        run("mdadm", "--wait", "/dev/md0", check=False)
        self.follow("mdadm /dev/md0 --fail", "lvextend")
        self.check(VOLUME)

    def test_a_plain_drive_with_small_sectors(self) -> None:
        self.check(self.drive(512))


class Nodes(DriveTest):
    def setUp(self) -> None:
        super().setUp()
        self.cluster = self.enterContext(Cluster(etcd_nodes=1, pool_nodes=2, host_dram=0, host_nvm="8MiB", pool_node_nvm="32MiB"))
        self.uri = self.cluster.add_vm("vm0", PAGES * PAGE)
        self.contents = b""
        self.words["/var/lib/tierswap/host"] = self.cluster.nodes["host/0"]["data"]

    def tearDown(self) -> None:
        self.cluster.stop()

    def write(self) -> None:
        """The pages compress unevenly, so their records end anywhere in a sector."""
        self.contents = b"".join(os.urandom(2000 + page % 2000).ljust(PAGE, b".") for page in range(PAGES))
        with NbdClient(self.uri) as disk:
            self.assertEqual(disk.write(40 * PAGE, self.contents[40 * PAGE:]), 0)
            for offset in range(0, 40 * PAGE, PAGE):
                self.assertEqual(disk.write(offset, self.contents[offset:offset + PAGE]), 0)

    def check(self) -> None:
        with NbdClient(self.uri) as disk:
            self.assertTrue(disk.read(0, len(self.contents)) == self.contents)
        self.assertNotIn("CORRUPTION", [problem["code"] for problem in self.cluster.status()["problems"]])

    def restart(self, name: str, *steps, **settings: str) -> None:
        self.cluster.crash(name, *steps, lambda name: self.cluster.node(name).configure(**settings))

    def refusal(self, name: str, **settings: str) -> str:
        node = self.cluster.node(name)
        node.configure(**settings)
        return run(*node.argv, check=False).stderr

    def test_a_host_moves_to_a_mirror_with_large_sectors_loses_a_drive_and_grows(self) -> None:
        self.make_volume(4096)
        self.write()
        self.restart("host/0", lambda _: self.follow("cd /var/lib/tierswap/host"), nvm_device=VOLUME)
        self.check()
        run("mdadm", "--wait", "/dev/md0", check=False)
        self.follow("mdadm /dev/md0 --fail")
        self.write()
        self.follow("lvextend")
        self.restart("host/0", nvm="64MiB")
        self.check()
        self.cluster.kill("host/0")
        self.assertIn("cannot shrink", self.refusal("host/0", nvm="32MiB"))
        self.assertIn("no superblock is left", self.refusal("host/0", nvm="64MiB", nvm_device=self.drive(512)))
        self.assertIn("set `nvm_device` again", self.refusal("host/0", nvm_device=""))
        self.cluster.node("host/0").configure(nvm_device=VOLUME)
        self.cluster.restart("host/0")
        self.cluster.wait_healthy()
        self.check()

    def test_a_pool_node_starts_on_a_blank_stripe_and_grows(self) -> None:
        self.words["--level=1"] = "--level=0"
        self.make_volume(512)
        self.restart("pool/0", self.cluster.wipe, nvm_device=VOLUME)
        self.write()
        self.follow("lvextend")
        self.restart("pool/0", nvm="64MiB")
        self.assertGreater(self.cluster.status()["pool"]["capacity_bytes"], 90 << 20)
        self.cluster.kill("pool/1")
        self.check()

    def test_a_drive_that_is_open_as_a_character_device_is_refused(self) -> None:
        self.cluster.kill("pool/1")
        for drive, passage in ("/dev/nvme0n1", "/dev/ng0n1"), ("/dev/sda", "/dev/sg0"), ("/dev/sda", *Path("/dev/bsg").iterdir()):
            self.cluster.wipe("pool/1")
            with self.subTest(passage), open(os.open(passage, os.O_RDWR), "rb"):
                self.assertIn(f"is in use: process {os.getpid()}", self.refusal("pool/1", nvm_device=drive))

    def test_a_device_that_is_not_blank_and_free_is_refused_and_left_alone(self) -> None:
        taken = self.drive(4096, 32)
        self.restart("pool/0", self.cluster.wipe, nvm_device=taken)
        self.write()
        self.cluster.kill("pool/1")
        self.cluster.wipe("pool/1")
        formatted, scribbled = self.drive(512, 32), self.drive(4096, 32)
        run("mkfs.ext4", "-q", formatted)
        run("dd", "if=/dev/urandom", f"of={scribbled}", "bs=1", "count=16", "seek=20000000", "conv=fsync")
        for device, complaint in (formatted, "holds something else"), (scribbled, "holds something else"), (self.drive(512, 8), "has only 8388608"):
            before = hashlib.md5(Path(device).read_bytes()).digest()
            self.assertIn(complaint, self.refusal("pool/1", nvm_device=device))
            self.assertEqual(hashlib.md5(Path(device).read_bytes()).digest(), before)
        self.assertIn("is in use", self.refusal("pool/1", nvm_device=taken))
        self.assertEqual(os.listdir(self.cluster.nodes["pool/1"]["data"]), [])
        self.check()
