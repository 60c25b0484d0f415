"""Direct reads into paged RAM give the right bytes, and whatever else could pin a page is refused."""

import hashlib
import os
import random
import shutil
import struct
import tempfile
import unittest
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.idle_qemu import is_qemu_10
from tests.harness.linux_guest import LinuxGuest
from tests.harness.processes import ROOT, TIERSWAP, run

MIB = 1 << 20


def build_fake_hypervisor(test_class):
    program = Path(test_class.enterClassContext(tempfile.TemporaryDirectory())) / "fake_hypervisor"
    run(shutil.which("clang++-19") or "c++", "-std=c++20", "-O2", "-pthread", "-o", program,
        ROOT / "tests/hypervisors/fake_hypervisor.cc", "-luring")
    return program


class PagedTest(unittest.TestCase):
    def start(self, size, resident, **options):
        self.cluster = self.enterContext(Cluster(etcd_nodes=1, **options))
        self.cluster.add_vm("vm0", size=size)
        self.launcher = [TIERSWAP, "run", "vm0", "--cluster", self.cluster.dir, "--resident", resident, "--"]
        if "userfaultfd is not allowed" in (refusal := run(*self.launcher, "true", check=False).stderr):
            self.skipTest(refusal)

    def write_disk(self, contents):
        """In /var/tmp, since /tmp may be a tmpfs, whose reads are never really direct."""
        disk = self.enterContext(tempfile.NamedTemporaryFile(dir="/var/tmp"))
        disk.write(contents)
        disk.flush()
        os.fsync(disk.fileno())
        return disk.name


class SystemCallTest(PagedTest):
    """The checks themselves are in fake_hypervisor.cc."""

    @classmethod
    def setUpClass(cls):
        cls.program = build_fake_hypervisor(cls)

    def check(self, name):
        self.start("32MiB", "2MiB", host_nvm="64MiB")
        disk = self.write_disk(b"".join(struct.pack("=Q", block + 1) * 512 for block in range(8192)))
        return run(*self.launcher, self.program, name, disk)

    def test_every_kind_of_read_is_right_while_its_pages_are_evicted(self):
        self.check("reads")

    def test_a_9p_share_may_ask_for_a_files_generation(self) -> None:
        self.assertNotIn("refused", self.check("generation").stderr)

    def test_reads_through_libaio_are_right_while_their_pages_are_evicted(self):
        self.check("aio")

    def test_reads_through_liburing_are_right_while_their_pages_are_evicted(self):
        self.check("uring")

    def test_an_asynchronous_read_that_meets_an_error_fails_instead_of_ending_short(self):
        self.check("errors")

    def test_a_deep_queue_of_native_aio_takes_no_descriptors(self):
        self.check("descriptors")

    def test_a_limit_on_threads_does_not_end_the_hypervisor(self):
        self.check("threads")

    def test_nothing_else_gets_the_addresses_of_ram_that_is_unmapped(self) -> None:
        self.check("unmap")

    def test_calls_that_could_pin_are_refused_however_they_are_made(self):
        self.assertIn("cannot be used with paged RAM", self.check("refusals").stderr)

    def test_only_a_balloons_advice_frees_pages(self):
        self.check("advice")


class DirectDiskTest(PagedTest):
    def test_a_guest_reads_direct_disks_right_and_outlives_a_refused_hot_plug(self):
        self.start("256MiB", "64MiB", host_dram="32MiB", host_nvm="512MiB")
        contents = random.Random(1).randbytes(128 * MIB)
        path = self.write_disk(contents)
        inherited, passed = os.open(path, os.O_RDONLY), os.open(path, os.O_RDONLY | os.O_DIRECT)
        for fd in inherited, passed:
            self.addCleanup(os.close, fd)
        options = ["-sandbox", "on,obsolete=deny,elevateprivileges=deny,spawn=deny,resourcecontrol=deny",
                   # QEMU 7.2 takes the last and makes it direct. QEMU 10 takes only one that is direct already.
                   "-add-fd", f"fd={passed},set=1", "-add-fd", f"fd={inherited},set=1",
                   "-drive", "file=/dev/fdset/1,if=virtio,format=raw,readonly=on,cache=none"]
        guest = self.enterContext(LinuxGuest(self.cluster.scratch, 256, options, self.launcher, [inherited, passed]))
        guest.expect("is up")

        node = {"driver": "file", "node-name": "late", "filename": path, "read-only": True, "cache": {"direct": True}}
        self.assertIn("return", guest.ask(("add-fd", {"fdset-id": 2}, passed), ("blockdev-add", {**node, "filename": "/dev/fdset/2"})))
        adapter = {"driver": "vhost-scsi-pci", "wwpn": "naa.1", "vhostfd": "adapter"}  # Any descriptor will do.
        self.assertIn("vhost-scsi cannot be used", guest.ask(("getfd", {"fdname": "adapter"}, passed), ("device_add", adapter))["error"]["desc"])
        guest.expect("cannot be used with paged RAM")
        guest.monitor("device_add", driver="virtio-blk-pci", drive="late")
        guest.shell("until [ -b /dev/vdb ]; do echo 1 >/sys/bus/pci/rescan; sleep 1; done")

        self.assertTrue(is_qemu_10() or os.O_DIRECT & int(Path(f"/proc/self/fdinfo/{inherited}").read_text().split()[3], 8))
        for device in "vda", "vdb", "vda":
            guest.type(f"dd if=/dev/{device} bs=64M iflag=direct 2>/dev/null | md5sum")
            self.assertIn(hashlib.md5(contents).hexdigest(), guest.expect("  -"))


class AsynchronousDiskTest(PagedTest):
    def test_a_guest_copies_right_between_disks_with_native_aio_and_io_uring(self):
        self.start("256MiB", "64MiB", host_dram="32MiB", host_nvm="512MiB")
        contents = random.Random(2).randbytes(96 * MIB)
        paths = [self.write_disk(contents), self.write_disk(bytes(len(contents))), self.write_disk(bytes(len(contents)))]
        options = ["-sandbox", "on,obsolete=deny,elevateprivileges=deny,spawn=deny,resourcecontrol=deny",
                   "-drive", f"file={paths[0]},if=virtio,format=raw,cache=none,aio=native",
                   "-drive", f"file={paths[1]},if=virtio,format=raw,cache=none,aio=io_uring", "-object", "iothread,id=io"]
        guest = self.enterContext(LinuxGuest(self.cluster.scratch, 256, options, self.launcher))
        guest.expect("is up")
        guest.monitor("blockdev-add", driver="file", filename=paths[2], aio="native", cache={"direct": True}, **{"node-name": "late"})
        guest.monitor("device_add", driver="virtio-blk-pci", drive="late", iothread="io")
        guest.shell("until [ -b /dev/vdc ]; do echo 1 >/sys/bus/pci/rescan; sleep 1; done")

        guest.type("for copy in 'if=/dev/vda of=/dev/vdb' 'if=/dev/vdb of=/dev/vdc'; do echo copying; "
                   "dd $copy bs=48M iflag=direct oflag=direct conv=fsync; done; dd if=/dev/vdc bs=48M iflag=direct | md5sum")
        guest.expect("copying")
        self.cluster.crash("host/0")
        self.assertIn(hashlib.md5(contents).hexdigest(), guest.expect("  -"))
        self.assertTrue(all(Path(path).read_bytes() == contents for path in paths))


if __name__ == "__main__":
    unittest.main()
