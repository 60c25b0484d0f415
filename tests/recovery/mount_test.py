"""A disk that is not mounted is not taken for one that was emptied. Each start has mounts of its own."""

import os
import shlex
import shutil
import time
import unittest
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.nbd_client import PAGE, TRIM, NbdClient
from tests.harness.processes import RECOVERY_S, run, wait_until

PRIVATELY = ["unshare", *([] if os.geteuid() == 0 else ["--map-root-user"]), "--mount"]
CONTENTS = os.urandom(PAGE)


def is_unmounted(device):
    try:
        os.close(os.open(device, os.O_RDONLY | os.O_EXCL))
        return True
    except OSError:
        return False


@unittest.skipIf(run(*PRIVATELY, "true", check=False).returncode, "mounts are not allowed")
class MountTest(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(Cluster(etcd_nodes=1))
        self.uri = self.cluster.add_vm("vm0")
        with NbdClient(self.uri) as disk:
            self.assertEqual(disk.write(0, CONTENTS), 0)

    def move_to_a_mount(self, name):
        """Leaves the node down, once it has run with its disk mounted on its data folder."""
        self.name, self.node = name, self.cluster.nodes[name]
        self.plain, self.disk = self.node["argv"], self.cluster.scratch / "disk"
        self.cluster.kill(name)
        os.rename(self.node["data"], self.disk)
        os.mkdir(self.node["data"])
        self.serve(self.with_mount("--bind", self.disk))
        self.cluster.kill(name)

    def with_mount(self, *what):
        mount = shlex.join(map(str, ["mount", *what, self.node["data"]]))
        return [*PRIVATELY, "sh", "-c", f"{mount} && exec {shlex.join(self.plain)}"]

    def serve(self, argv):
        self.node["argv"] = argv
        self.cluster.restart(self.name)
        self.cluster.wait_healthy()

    def refusal(self, argv):
        done = run(*argv, check=False, timeout=60)
        self.assertNotEqual(done.returncode, 0)
        return done.stderr

    def read(self):
        with NbdClient(self.uri) as disk:
            return disk.read(0, PAGE)

    def test_a_host_waits_for_its_own_disk_even_after_a_reboot(self):
        self.move_to_a_mount("host/0")
        self.cluster.forget_uptime("host/0")
        self.assertIn("mount that disk", self.refusal(self.plain))
        self.assertEqual(os.listdir(self.node["data"]), [])
        self.assertIn("another file system", self.refusal(self.with_mount("-t", "tmpfs", "other")))
        shutil.copytree(self.disk, self.node["data"], dirs_exist_ok=True)  # Left under the mount.
        self.assertIn("mount that disk", self.refusal(self.plain))
        self.serve(self.with_mount("--bind", self.disk))
        self.assertEqual(self.read(), CONTENTS)

    def test_a_disk_with_a_refused_file_does_not_take_the_real_ones_place(self):
        self.move_to_a_mount("host/0")
        data = self.node["data"]
        start = shlex.join(self.plain)
        copy_begins_and_is_deleted = f"mount -t tmpfs new {data} && touch {data}/nvm0 && ! {start} && rm {data}/nvm0 && exec {start}"
        self.assertRegex(self.refusal([*PRIVATELY, "sh", "-c", copy_begins_and_is_deleted]), "(?s)cut short.*mount that disk")
        self.serve(self.with_mount("--bind", self.disk))
        self.assertEqual(self.read(), CONTENTS)

    def empty_slot(self):
        """Returns a loop device. Like a slot, it keeps its number whichever disk is in it."""
        image = self.cluster.scratch / "slot"
        run("truncate", "-s", "320M", image)
        attached = run("losetup", "--show", "--find", image, check=False)
        if attached.returncode:
            self.skipTest("there are no loop devices")
        device = attached.stdout.strip()
        self.enterContext(open(device))
        run("losetup", "--detach", device)  # This takes effect when the device is closed.
        return device

    @unittest.skipUnless(os.geteuid() == 0 and shutil.which("mkfs.xfs"), "needs root and mkfs.xfs")
    def test_another_xfs_disk_in_the_same_slot_is_refused_and_an_emptied_one_is_not(self):
        self.move_to_a_mount("host/0")
        slot, data, real = self.empty_slot(), self.node["data"], self.cluster.scratch / "real"

        def on_disk(command, **options):
            return run(*PRIVATELY, "sh", "-c", f"mount {slot} {data} && {command} && umount {data}", **options)

        def copy(source, target, *flags):
            return run("dd", f"if={source}", f"of={target}", "bs=1M", *flags)

        def await_unmount():
            return wait_until(lambda: is_unmounted(slot), "the disk to be unmounted")

        run("mkfs.xfs", "-q", slot)
        if on_disk(f"cp {self.disk}/nvm0 {data}", check=False).returncode:
            self.skipTest("XFS cannot be mounted")
        self.serve(self.with_mount(slot))
        self.cluster.kill("host/0")
        await_unmount()
        copy(slot, real, "iflag=direct", "conv=sparse")

        self.cluster.forget_uptime("host/0")
        run("mkfs.xfs", "-qf", slot)
        self.assertIn("another file system", self.refusal(self.with_mount(slot)))
        await_unmount()
        copy(real, slot, "oflag=direct")
        self.serve(self.with_mount(slot))
        self.assertEqual(self.read(), CONTENTS)

        self.cluster.kill("host/0")
        await_unmount()
        on_disk(f"rm {data}/nvm0")
        self.serve(self.with_mount(slot))

    @unittest.skipUnless(os.geteuid() == 0 and shutil.which("mkfs.xfs"), "needs root and mkfs.xfs")
    def test_a_start_on_an_emptied_clone_of_the_disk_costs_no_page(self):
        self.move_to_a_mount("host/0")
        slot, data, real = self.empty_slot(), self.node["data"], self.cluster.scratch / "real"

        def on_disk(command, **options):
            return run(*PRIVATELY, "sh", "-c", f"mount {slot} {data} && {command} && umount {data}", **options)

        def shut_down():
            self.cluster.kill("host/0")
            self.cluster.forget_uptime("host/0")
            wait_until(lambda: is_unmounted(slot), "the disk to be unmounted")

        run("mkfs.xfs", "-q", slot)
        if on_disk(f"cp {self.disk}/nvm0 {data}", check=False).returncode:
            self.skipTest("XFS cannot be mounted")
        self.serve(self.with_mount(slot))
        shut_down()
        run("dd", f"if={slot}", f"of={real}", "bs=1M", "iflag=direct", "conv=sparse")

        on_disk(f"rm {data}/nvm0")  # What stays in the slot is now the clone, with the same UUID.
        self.serve(self.with_mount(slot))
        self.assertRaises(OSError, self.read)
        shut_down()
        run("dd", f"if={real}", f"of={slot}", "bs=1M", "oflag=direct")
        self.serve(self.with_mount(slot))
        self.assertEqual(self.read(), CONTENTS)

    @unittest.skipUnless(os.geteuid() == 0 and shutil.which("mkfs.ext4"), "needs root and mkfs.ext4")
    def test_a_dead_pool_disk_is_noticed_although_the_kernel_has_its_file_in_memory(self):
        self.cluster = self.enterContext(Cluster(etcd_nodes=1, host_nvm="16MiB", pool_node_nvm="64MiB", host_dram="1MiB"))
        self.move_to_a_mount("pool/0")
        slot, data = self.empty_slot(), self.node["data"]
        run("mkfs.ext4", "-q", slot)
        if run(*PRIVATELY, "sh", "-c", f"mount {slot} {data} && cp {self.disk}/nvm0 {data} && umount {data}", check=False).returncode:
            self.skipTest("ext4 cannot be mounted")
        self.serve(self.with_mount(slot))
        with NbdClient(self.cluster.add_vm("vm0", "32MiB"), RECOVERY_S) as disk:
            for page in range(0, 8192, 64):
                self.assertEqual(disk.write(page * PAGE, os.urandom(64 * PAGE)), 0)
        self.cluster.kill("host/0")
        file = Path(f"/proc/{self.node['pid']}/root{data}/nvm0")
        wait_until(lambda: time.time() > file.stat().st_mtime + 5, "the writes to end, since one would give the disk away")

        os.truncate(self.cluster.scratch / "slot", 0)
        run("losetup", "--set-capacity", slot)

        def problems():
            return {problem["code"] for problem in self.cluster.status()["problems"]}

        wait_until(lambda: problems() & {"POOL_DISK_FAILED", "POOL_NODE_DOWN"}, problems)

    @unittest.skipUnless(os.geteuid() == 0 and shutil.which("mkfs.ext4"), "needs root and mkfs.ext4")
    def test_a_file_system_that_ignores_direct_io_is_refused(self) -> None:
        self.move_to_a_mount("host/0")
        slot, data = self.empty_slot(), self.node["data"]
        run("mkfs.ext4", "-q", slot)
        if run(*PRIVATELY, "sh", "-c", f"mount {slot} {data} && cp {self.disk}/nvm0 {data} && umount {data}", check=False).returncode:
            self.skipTest("ext4 cannot be mounted")
        self.assertIn("has no direct I/O", self.refusal(self.with_mount("-o", "data=journal", slot)))
        wait_until(lambda: is_unmounted(slot), "the disk to be unmounted")
        self.serve(self.with_mount(slot))
        self.assertEqual(self.read(), CONTENTS)

    def test_a_file_system_in_memory_needs_no_direct_io(self) -> None:
        """ramfs lacks it on every kernel, as tmpfs does on Linux 6.1."""
        self.move_to_a_mount("host/0")
        data = self.node["data"]
        self.serve([*PRIVATELY, "sh", "-c", f"mount -t ramfs new {data} && cp {self.disk}/nvm0 {data} && exec {shlex.join(self.plain)}"])
        self.assertEqual(self.read(), CONTENTS)

    def test_an_emptied_disk_recovers_by_itself(self):
        self.move_to_a_mount("host/0")
        (self.disk / "nvm0").unlink()
        self.serve(self.with_mount("--bind", self.disk))
        self.assertRaises(OSError, self.read)

    def test_a_pool_node_starts_on_another_disk_once_it_is_told_to(self):
        self.move_to_a_mount("pool/0")
        Path(self.refusal(self.plain).split("delete ")[1].strip()).unlink()
        self.serve(self.plain)


@unittest.skipUnless(os.geteuid() == 0 and shutil.which("mkfs.ext4"), "needs root and mkfs.ext4")
@unittest.skipIf(run(*PRIVATELY, "true", check=False).returncode, "mounts are not allowed")
class SwappedDiskTest(unittest.TestCase):
    """A clone takes a disk's place without a reboot. It has the same device number, inodes and times."""

    def devices_of(self, image):
        return run("losetup", "--noheadings", "--output", "NAME", "--associated", image, check=False).stdout.split()

    def unplug(self, image):
        for device in self.devices_of(image):
            run("losetup", "--detach", device, check=False)

    def plug(self, image, *where):
        self.addCleanup(self.unplug, image)
        if run("losetup", *where, image, check=False).returncode:
            self.skipTest("there is no loop device, or somebody else has taken this one")

    def shut_down(self, image):
        self.cluster.kill("host/0")
        self.unplug(image)
        wait_until(lambda: not self.devices_of(image), "the disk to be unmounted")

    def serve(self):
        self.cluster.restart("host/0")
        self.cluster.wait_healthy()

    def test_a_spell_on_a_clone_beside_a_full_pool_costs_no_page(self):
        cluster = self.cluster = self.enterContext(
            Cluster(hosts=2, etcd_nodes=1, pool_nodes=3, host_dram="1MiB", host_nvm="16MiB", pool_node_nvm="16MiB", overbook=4))
        node, original, clone = cluster.nodes["host/0"], cluster.scratch / "original", cluster.scratch / "clone"
        cluster.kill("host/0")
        run("mkfs.ext4", "-q", "-I", "256", "-b", "4096", "-d", node["data"], original, "64M")
        self.plug(original, "--find")
        (slot,) = self.devices_of(original)
        mount = f"mount {slot} {node['data']} && chmod 700 {node['data']}"
        if run(*PRIVATELY, "sh", "-c", f"{mount} && umount {slot}", check=False).returncode:
            self.skipTest("ext4 cannot be mounted")
        node["argv"] = [*PRIVATELY, "sh", "-c", f"{mount} && exec {shlex.join(node['argv'])}"]
        self.serve()

        def fill(uri, contents):
            """Returns whether it all fitted."""
            with NbdClient(uri) as disk:
                return not any(disk.write(at, contents[at:at + 16 * PAGE]) for at in range(0, len(contents), 16 * PAGE))

        contents = os.urandom(12 << 20)
        light, passing = cluster.add_vm("light", "12MiB"), cluster.add_vm("passing", "12MiB")
        self.assertTrue(fill(light, contents))
        fill(passing, contents)
        with NbdClient(passing) as disk:
            self.assertEqual(disk.ask(TRIM, 0, len(contents)), 0)
        self.shut_down(original)

        run("cp", original, clone)
        self.plug(clone, slot)
        self.serve()
        fill(cluster.add_vm("heavy", "28MiB", host=1), os.urandom(28 << 20))
        self.shut_down(clone)

        self.plug(original, slot)
        self.serve()
        with NbdClient(light) as disk:
            for at in range(0, len(contents), PAGE):
                self.assertEqual(disk.read(at, PAGE), contents[at:at + PAGE])


if __name__ == "__main__":
    unittest.main()
