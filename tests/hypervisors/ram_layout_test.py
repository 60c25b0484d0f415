"""RAM in several blocks is paged as one, and RAM that cannot be safe is refused before the guest starts."""

import contextlib
import grp
import json
import os
import pwd
import socket
import struct
import subprocess
import sys
import threading
import unittest
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.idle_qemu import is_qemu_10
from tests.harness.linux_guest import FILES, KERNEL_OPTIONS, LinuxGuest, make_guest, qemu_command
from tests.harness.processes import PATIENCE_S, TIERSWAP, run, wait_until
from tests.hypervisors.real_vm_test import MIB, ResidentWatch

SHARED_RAM = ["-object", "memory-backend-memfd,id=ram,size=256M", "-machine", "memory-backend=ram"]


class RamTest(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(Cluster(sharing="none", etcd_nodes=1, host_nvm="512MiB"))
        self.cluster.add_vm("vm0", size="384MiB")
        self.launcher = [TIERSWAP, "run", "vm0", "--cluster", self.cluster.dir, "--resident", "160MiB", "--"]
        if "userfaultfd is not allowed" in (refusal := run(*self.launcher, "true", check=False).stderr):
            self.skipTest(refusal)

    def boot(self, memory, options):
        self.guest = self.enterContext(LinuxGuest(self.cluster.scratch, memory, options, self.launcher))
        self.guest.expect("is up")

    def check_through_a_crash(self, mib):
        resident = ResidentWatch(self.guest.pid())
        self.guest.type(f"churn {mib}")
        self.guest.expect("all right")
        self.guest.type("round")
        self.guest.expect("under way")
        self.cluster.crash("host/0")
        self.guest.expect("all right")
        self.guest.type("quit")
        self.assertLessEqual(resident.peak, 160 * MIB)
        self.assertGreaterEqual(self.cluster.vm("vm0")["used_bytes"], (mib - 160) * MIB)


class ChildTest(RamTest):
    # It bypasses the hooks, as the C library's own reads do. Linux may put a buffer anywhere within a few TiB of that library.
    HELPER = """
import ctypes, errno, os, platform
libc = ctypes.CDLL(None, use_errno=True)
read, null = {"x86_64": 0, "aarch64": 63}[platform.machine()], os.open("/dev/null", os.O_RDONLY)
near, refused = ctypes.cast(libc.syscall, ctypes.c_void_p).value, 0
for address in range(near - (2 << 40), near + (2 << 40), 64 << 20):
    refused += libc.syscall(*map(ctypes.c_long, (read, null, address, 0, 0))) < 0 and ctypes.get_errno() == errno.EPERM
print(refused, "refused")
"""

    def test_a_program_that_qemu_starts_can_read_into_its_own_memory(self):
        two_blocks = [word for node in range(2) for word in
                      ("-object", f"memory-backend-ram,id=node{node},size=128M", "-numa", f"node,memdev=node{node}")]
        helper = self.cluster.scratch / "helper.py"
        helper.write_text(self.HELPER)
        for number, options in enumerate(([], two_blocks)):
            answer = self.cluster.scratch / f"answer{number}"
            with subprocess.Popen([*self.launcher, "qemu-system-x86_64", "-m", "256", "-S", "-nodefaults", "-display", "none", *options,
                                   "-monitor", "stdio"], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True) as qemu:
                try:
                    print(f'migrate -d "exec:{sys.executable} {helper} >{answer}; cat >/dev/null"', file=qemu.stdin, flush=True)
                    wait_until(lambda: answer.exists() and "refused" in answer.read_text(), "the program's answer")
                finally:
                    qemu.communicate("quit\n", 5 * PATIENCE_S)
            self.assertEqual(answer.read_text().split()[0], "0")


class SeveralBlocksTest(RamTest):
    def test_two_numa_nodes_and_a_dimm_share_one_resident_limit(self):
        bound = ",host-nodes=0,policy=bind" if os.path.exists("/sys/devices/system/node/node0") else ""
        self.boot("256,slots=1,maxmem=1G", [
            "-append", f"{KERNEL_OPTIONS} swiotlb=noforce",  # Or the kernel would set 64 MiB aside.
            "-object", "memory-backend-ram,id=device,size=128M", "-device", "ivshmem-plain,memdev=device", "-device", "VGA,romfile=",
            "-object", f"memory-backend-memfd,id=node0,size=128M{bound}", "-numa", "node,nodeid=0,cpus=0,memdev=node0",
            "-object", "memory-backend-ram,id=dimm,size=128M", "-device", "pc-dimm,id=slot,memdev=dimm",
            "-object", f"memory-backend-file,id=node1,size=128M,mem-path={self.cluster.scratch}",
            "-numa", "node,nodeid=1,cpus=1,memdev=node1"])
        self.guest.shell("for block in /sys/devices/system/memory/memory*; do "
                         "grep -q online $block/state || echo online_movable >$block/state; done")
        self.check_through_a_crash(280)
        mappings = [line for line in Path(f"/proc/{self.guest.pid()}/maps").read_text().splitlines() if "tierswap-guest" in line]
        self.assertEqual({int(end, 16) - int(start, 16) for start, end in (m.split()[0].split("-") for m in mappings)}, {384 * MIB})

        self.guest.monitor("device_del", id="slot")
        wait_until(lambda: not self.guest.monitor("query-memory-devices"), "the DIMM to be unplugged")
        wait_until(lambda: "return" in self.guest.ask(("object-del", {"id": "dimm"})), "its memory to be deleted")
        self.check_through_a_crash(170)
        self.assertLessEqual(self.cluster.vm("vm0")["used_bytes"], 256 * MIB)


class RunAsTest(RamTest):
    def test_a_qemu_that_gave_up_root_finds_the_next_daemon(self):
        if os.geteuid() != 0:
            self.skipTest("only root can change its user")
        config, group = self.cluster.config("host/0"), grp.getgrgid(pwd.getpwnam("nobody").pw_gid).gr_name
        config.write_text(config.read_text().replace('guest_group = ""', f'guest_group = "{group}"'))
        for folder in self.cluster.scratch, self.cluster.dir, self.cluster.dir / "run":
            folder.chmod(0o711)
        self.cluster.crash("host/0")
        self.boot(256, ["-run-with", "user=nobody"] if is_qemu_10() else ["-runas", "nobody"])
        self.assertNotIn("Uid:\t0", Path(f"/proc/{self.guest.pid()}/status").read_text())
        self.check_through_a_crash(170)


class UnsafeRamTest(RamTest):
    def refusal_of(self, *options):
        done = run(*self.launcher, *qemu_command(256), *options, check=False, input="")
        self.assertEqual(done.returncode, 1, done.stderr)
        self.assertNotIn("dynamically linked", done.stderr)
        return done.stderr

    def test_it_is_refused_with_the_reason(self):
        file = self.cluster.scratch / "ram"

        def in_file(share):
            return ["-object", f"memory-backend-file,id=ram,size=256M,mem-path={file},share={share}", "-M", "memory-backend=ram"]

        self.assertIn("shared through a named file", self.refusal_of(*in_file("on")))
        file.write_bytes(b"saved memory")
        os.truncate(file, 256 * MIB)
        self.assertIn("its file has contents", self.refusal_of(*in_file("off")))
        self.assertIn("vhost-user-fs-pci cannot be used", self.refusal_of(*SHARED_RAM, "-device", "vhost-user-fs-pci,chardev=fs,tag=fs"))
        self.assertIn("vfio-pci cannot be used", self.refusal_of("-device", "vfio-pci,host=00:01.0"))
        self.assertIn("mem-lock=on cannot be used", self.refusal_of("-overcommit", "mem-lock=on"))
        self.assertIn("failed before it mapped", self.refusal_of("-drive", "file=/no/such/disk"))

    def test_so_is_a_shared_file_that_has_no_name(self):
        """Two QEMUs that share it could migrate with x-ignore-shared, which sends no RAM."""
        file = self.enterContext(open(os.memfd_create("ram")))
        backend = f"memory-backend-file,id=ram,size=256M,mem-path=/proc/{os.getpid()}/fd/{file.fileno()},share=on"
        done = run(*self.launcher, "qemu-system-x86_64", "-S", "-nodefaults", "-display", "none", "-monitor", "stdio", "-m", "256",
                   "-object", backend, "-M", "memory-backend=ram", check=False, input="quit\n")
        self.assertEqual(done.returncode, 1, done.stderr)
        self.assertIn("would see zeros", done.stderr)

    def test_but_not_if_that_file_is_a_devices(self):
        file = self.enterContext(open(os.memfd_create("shared"), "r+b", buffering=0))
        file.write(bytes(1 << 20))
        backend = f"memory-backend-file,id=shared,size=1M,mem-path=/proc/{os.getpid()}/fd/{file.fileno()},share=on"
        run(*self.launcher, "qemu-system-x86_64", "-S", "-nodefaults", "-display", "none", "-monitor", "stdio", "-m", "256",
            "-object", backend, "-device", "ivshmem-plain,memdev=shared", input="quit\n")

    def test_so_is_ram_that_the_command_line_does_not_show(self):
        self.assertIn("-readconfig cannot be used", self.refusal_of("-readconfig", "/dev/null"))
        script = ("exec qemu-system-x86_64 -S -nodefaults -display none -m 256,slots=1,maxmem=1G "
                  "-object memory-backend-ram,id=dimm,size=48M -device pc-dimm,memdev=dimm")
        self.assertIn("not in a script", run(*self.launcher, "sh", "-c", script, check=False, timeout=PATIENCE_S).stderr)

    def test_a_hot_plugged_vhost_user_back_end_is_not_given_the_memory(self):
        path = self.cluster.scratch / "back-end"
        disk = self.enterContext(subprocess.Popen([
            "qemu-storage-daemon", "--blockdev", "null-co,node-name=null",
            "--export", f"vhost-user-blk,id=null,node-name=null,addr.type=unix,addr.path={path}"], stderr=subprocess.DEVNULL))
        self.addCleanup(disk.kill)
        self.boot(256, SHARED_RAM)
        wait_until(path.exists, "the back end to listen")
        address = {"type": "unix", "data": {"path": str(path)}}
        self.guest.monitor("chardev-add", id="link", backend={"type": "socket", "data": {"addr": address, "server": False}})
        self.guest.refusal("device_add", driver="vhost-user-blk-pci", chardev="link", **{"num-queues": 1})
        self.guest.expect("vhost-user cannot be used with paged RAM")
        self.assertNotIn("memfd:memory-backend", Path(f"/proc/{disk.pid}/maps").read_text())


class UnwritableLogTest(RamTest):
    def test_a_warning_that_cannot_be_written_does_not_end_the_guest(self):
        path, log = str(self.cluster.scratch / "monitor"), self.enterContext(open("/dev/full", "w"))
        qemu = self.enterContext(subprocess.Popen([*self.launcher, "qemu-system-x86_64", "-m", "256,slots=1,maxmem=1G", "-nodefaults",
                                                   "-display", "none", "-qmp", f"unix:{path},server=on,wait=off"], stderr=log))
        self.addCleanup(qemu.terminate)
        commands = {"qmp_capabilities": {},
                    "object-add": {"qom-type": "memory-backend-ram", "id": "more", "size": 256 * MIB},
                    "device_add": {"driver": "pc-dimm", "memdev": "more"},
                    "blockdev-add": {"driver": "host_device", "node-name": "probed", "filename": "/dev/zero"},  # With an ioctl that is refused.
                    "query-status": {}}
        with socket.socket(socket.AF_UNIX) as monitor, monitor.makefile() as replies:
            wait_until(lambda: monitor.connect_ex(path) == 0, "the monitor")
            for command, arguments in commands.items():
                monitor.sendall(json.dumps({"execute": command, "arguments": arguments}).encode())
                self.assertTrue(any(reply.keys() & {"return", "error"} for reply in map(json.loads, replies)), f"QEMU ended at {command}")


class HotPlugTest(RamTest):
    def plug_in_link(self, name):
        """qemu-storage-daemon stands in for any back end, since only the handshake matters."""
        path = self.cluster.scratch / name
        back_end = self.enterContext(subprocess.Popen([
            "qemu-storage-daemon", "--blockdev", "null-co,node-name=null",
            "--export", f"vhost-user-blk,id=null,node-name=null,num-queues=4,addr.type=unix,addr.path={path}"], stderr=subprocess.DEVNULL))
        self.addCleanup(back_end.kill)
        wait_until(path.exists, "the back end to listen")
        address = {"type": "unix", "data": {"path": str(path)}}
        self.guest.monitor("chardev-add", id=name, backend={"type": "socket", "data": {"addr": address, "server": False}})
        return name

    def test_a_guest_outlives_each_kind_of_vhost_user_device(self):
        make_guest()
        (modules := self.cluster.scratch / "modules").mkdir()
        run("sh", "-c", """dpkg-deb --fsys-tarfile "$0"/linux-image*.deb | tar x --wildcards --transform 's|.*/||' '*/scsi_common.ko*' '*/scsi_mod.ko*' &&
                           find -name '*.xz' -exec unxz {} + &&
                           ls | "$0"/busybox cpio -o -H newc | cat "$0"/initrd - >../initrd""", FILES, cwd=modules)
        self.boot(256, [*SHARED_RAM, "-initrd", self.cluster.scratch / "initrd"])
        self.guest.shell("insmod /scsi_common.ko && insmod /scsi_mod.ko && insmod /modules/virtio_scsi.ko")
        self.guest.refusal("device_add", driver="vhost-user-scsi-pci", chardev=self.plug_in_link("scsi"), num_queues=1)
        self.guest.expect("vhost-user cannot be used with paged RAM")
        self.guest.ask(("device_add", {"driver": "vhost-user-blk-pci", "chardev": self.plug_in_link("disk"), "num-queues": 4}))
        self.guest.expect("vhost-user cannot be used with paged RAM")
        self.guest.refusal("netdev_add", type="vhost-user", id="net", chardev=self.plug_in_link("net"), queues=2)
        self.guest.shell("true")


class VanishingBackEndTest(RamTest):
    def serve_disk(self, link):
        """Answers a vhost-user handshake, and never connects again."""
        # The requests for features, protocol features and the number of queues.
        answers = {1: struct.pack("Q", 1 << 32 | 1 << 30 | 1 << 12), 15: struct.pack("Q", 1 << 9 | 1), 17: struct.pack("Q", 4)}
        get_config, reply = 24, 5
        with link, contextlib.suppress(ConnectionError):
            while header := link.recv(12, socket.MSG_WAITALL):
                request, _, length = struct.unpack("III", header)
                payload = link.recv(length, socket.MSG_WAITALL) if length else b""
                if answer := payload if request == get_config else answers.get(request):
                    link.sendall(struct.pack("III", request, reply, len(answer)) + answer)

    def test_a_guest_does_not_wait_for_the_back_end_of_a_disk_that_it_cannot_use(self):
        path = self.cluster.scratch / "link"
        self.boot(256, [*SHARED_RAM, "-chardev", f"socket,id=link,path={path},server=on,wait=off"])
        link = socket.socket(socket.AF_UNIX)
        link.connect(str(path))
        threading.Thread(target=self.serve_disk, args=[link], daemon=True).start()
        disk = {"driver": "vhost-user-blk-pci", "chardev": "link", "num-queues": 4}
        plugging = threading.Thread(target=self.guest.ask, args=[("device_add", disk)], daemon=True)
        plugging.start()
        plugging.join(PATIENCE_S)
        self.assertFalse(plugging.is_alive(), "QEMU waits for the back end")
        self.guest.expect("vhost-user cannot be used with paged RAM")
        self.guest.shell("true")


class WhichBlockIsRamTest(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(Cluster(etcd_nodes=1, host_nvm="256MiB"))
        self.cluster.add_vm("vm0", size="64MiB")
        self.launcher = [TIERSWAP, "run", "vm0", "--cluster", self.cluster.dir, "--resident", "32MiB", "--"]
        if "userfaultfd is not allowed" in (refusal := run(*self.launcher, "true", check=False).stderr):
            self.skipTest(refusal)

    def refusal_of(self, ram_mib, *options):
        done = run(*self.launcher, "qemu-system-x86_64", "-S", "-nodefaults", "-display", "none", "-monitor", "stdio",
                   "-m", f"{ram_mib},slots=1,maxmem=1G", *options, input="quit\n", check=False)
        return done.stderr if done.returncode != 0 else None

    def test_an_nvdimm_that_is_mapped_twice_is_not_taken_for_ram_of_its_size(self):
        backend = f"memory-backend-file,id=nv,size=64M,mem-path={self.cluster.scratch}/nv,share=on,pmem=on"
        self.assertIsNone(self.refusal_of(64, "-M", "nvdimm=on", "-object", backend, "-device", "nvdimm,memdev=nv"))

    def test_a_dimm_counts_however_its_back_end_is_named(self):
        """With it the RAM is too large for the VM."""

        def dimm(*options):
            return self.refusal_of(64, "-object", "memory-backend-ram,id=d,size=32M", "-device", *options)

        self.assertIn("cannot page the guest's RAM", dimm("pc-dimm,memdev=/objects/d") or "")
        self.assertIn("cannot page the guest's RAM", dimm("pc-dimm,memdev=/objects/d/") or "")
        self.assertIn("would not be paged", dimm("pc-dimm,id=x", "-set", "device.x.memdev=d") or "")


if __name__ == "__main__":
    unittest.main()
