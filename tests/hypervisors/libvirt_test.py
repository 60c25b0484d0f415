"""Ordinary libvirt domains, with a swap disk and with paged RAM, under a real libvirtd."""

import grp
import hashlib
import os
import random
import re
import tempfile
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

from tests.harness.cluster import Cluster
from tests.harness.libvirt_host import NOBODY, LibvirtHost, open_to_nobody, require_libvirt
from tests.harness.processes import ROOT, run, wait_until

MIB = 1 << 20
RESIDENT = "<qemu:commandline><qemu:env name='TIERSWAP_RESIDENT' value='96MiB'/></qemu:commandline>"


class LibvirtTest(unittest.TestCase):
    hosts = 1
    options = {}

    def setUp(self):
        require_libvirt()
        options = {"host_nvm": "256MiB", "pool_node_nvm": "256MiB", "guest_group": grp.getgrgid(NOBODY).gr_name, **self.options}
        self.cluster = self.enterContext(Cluster(hosts=self.hosts, etcd_nodes=1, **options))
        self.public = open_to_nobody(self.cluster)
        self.machines = [self.enterContext(LibvirtHost(self.cluster, n, self.public)) for n in range(self.hosts)]
        self.libvirt = self.machines[0]
        self.emulator = f"<emulator>{self.public}/tierswap-qemu</emulator>"

    def require_userfaultfd(self):
        if not os.path.exists("/dev/userfaultfd"):
            self.skipTest("an unprivileged QEMU needs /dev/userfaultfd, which came with Linux 6.1")

    def vms(self):
        return {vm["name"]: vm for vm in self.cluster.served_vms()}

    def fill(self, guest, mib):
        guest.type(f"churn {mib}")
        guest.expect("all right")

    def check_round(self, guest, meanwhile=lambda: None):
        guest.type("round")
        guest.expect("under way")
        meanwhile()
        guest.expect("all right")

    def crash_host(self):
        self.cluster.kill("host/0")
        time.sleep(1)
        self.cluster.restart("host/0")

    def swap_disk(self, name, host=0):
        self.cluster.add_vm(name, size="256MiB", host=host)
        return run(self.public / "tierswap", "vm", "show", name, "--libvirt", "--cluster", self.cluster.dir).stdout

    def migrate(self, source, target, *options, **keywords):
        streams = self.cluster.scratch / "streams"  # The namespaces of both see it.
        streams.mkdir(exist_ok=True)
        streams.chmod(0o777)
        return source.virsh("migrate", "--live", "web", target.uri, f"unix://{streams}/web", *options, **keywords)

    def refusal_to_start(self, name):
        refused = self.libvirt.virsh("start", name, check=False)
        self.assertNotEqual(refused.returncode, 0)
        return refused.stderr


class SwapDiskTest(LibvirtTest):
    def test_the_printed_xml_gives_a_disk_that_outlives_the_daemon_and_forbids_migration(self):
        self.libvirt.define("web", 160, self.swap_disk("swap"))
        guest = self.libvirt.boot("web")
        guest.shell("mkswap /dev/vda && swapon -d /dev/vda")
        self.fill(guest, 180)
        self.check_round(guest, self.crash_host)
        self.assertEqual(list(self.vms()), ["swap"])
        self.assertGreater(self.vms()["swap"]["used_bytes"], 0)

        self.assertIn("tierswap-no-migration", self.libvirt.virsh("managedsave", "web", check=False).stderr)
        self.check_round(guest)


class AbsentDaemonTest(LibvirtTest):
    def test_a_domain_waits_for_the_daemon_and_then_gets_its_own_disk(self):
        self.libvirt.define("web", 160, self.swap_disk("swap"))
        for waits, lose in enumerate((lambda _: None, self.cluster.forget_uptime), 1):
            self.cluster.kill("host/0")
            lose("host/0")
            (self.cluster.dir / "run/host0").mkdir(exist_ok=True)
            with ThreadPoolExecutor() as pool:
                start = pool.submit(self.libvirt.virsh, "start", "--paused", "web")
                wait_until(lambda: start.done() or self.libvirt.log_of("web").count("waiting for the host daemon") == waits, "the domain to wait")
                self.cluster.restart("host/0")
                start.result()
            self.assertEqual(list(self.vms()), ["swap"])
            self.libvirt.virsh("destroy", "web")


class ClonedDomainTest(LibvirtTest):
    def test_a_clone_is_refused_the_swap_disk_until_the_original_has_ended(self):
        disk = self.swap_disk("swap")
        for name in "web", "clone":
            self.libvirt.define(name, 160, disk)
        self.libvirt.virsh("start", "--paused", "web")
        for _ in range(2):
            self.assertIn("each guest needs a VM of its own", self.refusal_to_start("clone"))
            self.cluster.crash("host/0")
        self.libvirt.virsh("destroy", "web")
        self.libvirt.virsh("start", "--paused", "clone")


class ConfinementTest(LibvirtTest):
    """AppArmor itself does not run here, so its globs are only matched."""

    def files_open_to_every_domain(self):
        guide = (ROOT / "docs/libvirt.md").read_text()
        shared = guide[guide.index("abstractions/libvirt-qemu"):guide.index("libvirt-UUID")]
        rules = re.findall(r"(?m)^ +/run/tierswap/host/(\S+)\{(\S+)\}", shared)
        folder = self.cluster.dir / "run/host0"
        return {str(file) for stem, endings in rules for ending in endings.split(",") for file in folder.glob(stem + ending)}

    def test_every_domain_may_connect_only_to_transient_vms_and_those_end_with_their_guests(self):
        self.cluster.add_vm("lasting")
        self.libvirt.define("web", 160, self.swap_disk("swap"))
        self.cluster.command("vm", "rm", "swap")
        self.libvirt.virsh("start", "--paused", "web")
        transient, lasting = (self.cluster.vm(name)["uri"].partition("socket=")[2] for name in ("swap@0", "lasting"))
        self.assertIn(transient, self.files_open_to_every_domain())
        self.assertEqual([file for file in self.files_open_to_every_domain() if file.startswith(lasting.removesuffix("nbd"))], [])

        self.cluster.kill("host/0")
        self.libvirt.virsh("destroy", "web")
        self.cluster.restart("host/0")  # It keeps the VM for a while, in case its guest is still starting.
        self.cluster.wait_healthy()
        for folder in self.cluster.dir, self.cluster.dir / "run":
            folder.chmod(0o755)
        twin = run("qemu-io", "--read-only", "--format", "raw", "--cmd", "read 0 4k", f"nbd+unix:///?socket={transient}",
                   user=NOBODY, group=NOBODY, check=False)
        self.assertRegex(twin.stderr, "has ended with its guest|No such file")


class PagedRamTest(LibvirtTest):
    def setUp(self):
        super().setUp()
        self.require_userfaultfd()


class DomainLifeTest(PagedRamTest):
    options = {"sharing": "none"}  # Or a domain could borrow beyond its own share.

    def test_one_line_pages_a_domain_for_as_long_as_it_runs(self):
        contents = random.Random(1).randbytes(32 * MIB)
        image = self.enterContext(tempfile.NamedTemporaryFile(dir="/var/tmp"))  # /tmp may not allow direct I/O.
        image.write(contents)
        image.flush()
        disk = f"""<disk type='file'><driver name='qemu' type='raw' cache='none' io='native'/>
                   <source file='{image.name}'/><target dev='vda' bus='virtio'/></disk>"""
        self.libvirt.define("web", 256, self.emulator + disk, machine="q35")
        guest = self.libvirt.boot("web")
        qemu = self.libvirt.process_of("web")
        self.assertIn("qemu-system", os.readlink(qemu / "exe"))
        self.assertIn("-sandbox\0on", (qemu / "cmdline").read_text())
        self.assertRegex((qemu / "status").read_text(), rf"(?s)Uid:\t{NOBODY}\t{NOBODY}.*CapEff:\t0+\n")

        self.fill(guest, 170)
        self.check_round(guest, self.crash_host)
        ram = next(fd for fd in (qemu / "fd").iterdir() if "memfd:tierswap-guest" in os.readlink(fd))
        self.assertLessEqual(ram.stat().st_blocks * 512, 160 * MIB)
        self.assertGreater(self.vms()["web@0"]["used_bytes"], 0)
        guest.type("quit")
        guest.type("dd if=/dev/vda bs=32M iflag=direct 2>/dev/null | md5sum")
        self.assertIn(hashlib.md5(contents).hexdigest(), guest.expect("  -"))

        self.libvirt.virsh("destroy", "web")
        self.libvirt.boot("web").type("poweroff -f")
        wait_until(lambda: not self.vms(), "the VM to be removed")

    def test_a_domain_that_ends_while_its_daemon_and_etcd_are_down_leaves_nothing(self):
        self.libvirt.define("web", 256, self.emulator, RESIDENT)
        self.libvirt.virsh("start", "--paused", "web")
        self.assertIn("96 MiB at most", self.cluster.command("vm", "show", "web@0").stdout)
        self.cluster.command("vm", "set", "web@0", "--resident", "64MiB", "--quota", "256MiB")
        self.cluster.kill("host/0", "etcd/0")
        self.libvirt.virsh("destroy", "web")
        self.cluster.restart("host/0")
        wait_until(lambda: not any((self.cluster.dir / "run/host0").glob("vm-*")), "the VM to be removed")
        self.cluster.restart("etcd/0")
        self.libvirt.virsh("start", "--paused", "web")
        self.assertEqual(list(self.vms()), ["web@0"])

    def test_domains_run_side_by_side_whatever_their_names(self):
        names = "a b", "a+b", "a_b", "東京", "大阪", "x" * 65
        for name in names:
            self.libvirt.define(name, 16, self.emulator)
            self.libvirt.virsh("start", "--paused", name)
        self.assertEqual(len(self.vms()), len(names))
        self.assertIn("a_b@0", self.vms())

    def test_what_cannot_work_is_refused_before_the_guest_starts(self):
        self.libvirt.define("large", 8192, self.emulator)
        self.assertIn("tierswap: ", self.refusal_to_start("large"))
        switch = "<interface type='vhostuser'><source type='unix' path='/run/switch' mode='client'/><model type='virtio'/></interface>"
        self.libvirt.define("shared", 256, self.emulator + switch, "<memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>")
        self.assertIn("vhost-user cannot be used with paged RAM", self.refusal_to_start("shared"))
        self.assertEqual(self.vms(), {})


class HotPlugTest(PagedRamTest):
    def test_a_direct_disk_and_a_dimm_are_plugged_into_a_running_domain(self):
        contents = random.Random(2).randbytes(32 * MIB)
        image = self.enterContext(tempfile.NamedTemporaryFile(dir="/var/tmp"))
        image.write(contents)
        image.flush()
        node = "<maxMemory slots='1' unit='GiB'>1</maxMemory><cpu><numa><cell id='0' cpus='0-1' memory='256' unit='MiB'/></numa></cpu>"
        self.libvirt.define("web", 256, self.emulator, node + RESIDENT)
        guest = self.libvirt.boot("web")
        dimm = "<memory model='dimm'><target><size unit='MiB'>128</size><node>0</node></target></memory>"
        self.libvirt.virsh("attach-device", "web", "/dev/stdin", input=dimm)
        self.libvirt.virsh("attach-disk", "web", image.name, "vda", "--cache", "none", "--io", "native")
        guest.shell("until [ -b /dev/vda ]; do sleep 1; done")
        guest.shell("until grep -q offline /sys/devices/system/memory/*/state; do sleep 1; done; "
                    "echo online_movable >$(grep -l offline /sys/devices/system/memory/*/state)")

        self.fill(guest, 220)
        self.check_round(guest, self.crash_host)
        guest.type("quit")
        guest.type("dd if=/dev/vda bs=32M iflag=direct 2>/dev/null | md5sum")
        self.assertIn(hashlib.md5(contents).hexdigest(), guest.expect("  -"))


class MigrationTest(PagedRamTest):
    hosts = 2

    def migrate_slowly(self, source, target, vm, fault, *options):
        """Injects the fault once the target has had to swap out. Returns whether the migration succeeded."""
        with ThreadPoolExecutor() as pool:
            migration = pool.submit(self.migrate, source, target, "--bandwidth", 30, *options, check=False)
            wait_until(lambda: self.vms().get(vm, {}).get("used_bytes") or migration.done(), "the target to swap out")
            source.virsh("migrate-setspeed", "web", 1)
            fault()
            source.virsh("migrate-setspeed", "web", 1000)
            return migration.result().returncode == 0

    def expect_only(self, vm):
        wait_until(lambda: list(self.vms()) == [vm], lambda: f"only {vm} to remain: {self.vms()}")
        self.assertGreater(self.cluster.vm(vm)["used_bytes"], 0)

    def test_exactly_one_guest_survives_each_migration(self):
        first, second = self.machines
        first.define("web", 256, self.emulator, RESIDENT)
        guest = first.boot("web")
        self.fill(guest, 150)

        def ask_for_post_copy_and_end_the_target():
            """A guest that had switched would be lost with its target."""
            self.assertIn("tierswap: a paged guest cannot switch", first.virsh("migrate-postcopy", "web", check=False).stderr)
            second.virsh("destroy", "web")

        self.assertFalse(self.migrate_slowly(first, second, "web@1", ask_for_post_copy_and_end_the_target, "--postcopy"))
        self.check_round(guest)
        self.expect_only("web@0")

        self.assertFalse(self.migrate_slowly(first, second, "web@1", lambda: second.virsh("destroy", "web")))
        self.check_round(guest)
        self.expect_only("web@0")

        def crash_both_daemons():
            self.cluster.kill("host/0", "host/1")
            self.cluster.restart("host/0", "host/1")
            self.cluster.wait_healthy()

        self.assertTrue(self.migrate_slowly(first, second, "web@1", crash_both_daemons))
        self.check_round(second.console("web"))
        self.expect_only("web@1")

        self.migrate(second, first)
        self.check_round(first.console("web"))
        self.expect_only("web@0")


if __name__ == "__main__":
    unittest.main()
