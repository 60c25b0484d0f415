"""A migration between two real QEMUs either moves the right memory, or fails and leaves the source running."""

import shlex
import unittest

from tests.harness.cluster import Cluster
from tests.harness.linux_guest import LinuxGuest
from tests.harness.migration_relay import Relay
from tests.harness.processes import TIERSWAP, compile_c, run, wait_until

POST_COPY = [{"capability": "postcopy-ram", "state": True}]
RETURN_PATH = [{"capability": "return-path", "state": True}]
NO_VAPIC = "-global", "apic-common.vapic=off"  # That device reads the RAM as it is loaded, and might notice a loss by chance.
SMALL_TARGET = "qemu-system-x86_64", "-m", "128", "-incoming", "defer"
EJECT_ALL_BUT_THE_DISK = ("for slot in /sys/bus/pci/slots/*; do "
                          "readlink /sys/block/vda | grep -q $(cat $slot/address) || echo 0 >$slot/power; done")


class TwoHostsTest(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(Cluster(hosts=2, etcd_nodes=1, host_nvm="256MiB", pool_node_nvm="256MiB"))
        for host, name in enumerate(("source", "target")):
            self.cluster.add_vm(name, size="256MiB", host=host)
        self.uri = f"unix:{self.cluster.scratch}/stream"

    def start(self, name, ram_mib, options, launcher=()):
        folder = self.cluster.scratch / f"{name}{len(list(self.cluster.scratch.iterdir()))}"
        folder.mkdir()
        return self.enterContext(LinuxGuest(folder, ram_mib, options, launcher))

    def fill(self, guest, mib):
        guest.type(f"churn {mib}")
        guest.expect("all right")
        self.assertGreater(self.cluster.vm("source")["used_bytes"], 0)

    def check_memory(self, guest):
        guest.type("round")
        guest.expect("all right")


class SwapDiskMigrationTest(TwoHostsTest):
    def test_it_is_refused_whatever_the_guest_ejects(self):
        def disk(name):
            return shlex.split(self.cluster.command("vm", "show", name, "--qemu").stdout)

        source = self.start("source", 160, [*disk("source"), "-device", "virtio-balloon-pci,id=ejectable"])
        target = self.start("target", 160, ["-drive", "driver=null-co,if=virtio", "-incoming", self.uri])
        source.expect("is up")
        source.shell("mkswap /dev/vda && swapon -d /dev/vda")
        self.assertIn("does not support live migration", source.refusal("migrate", uri=self.uri))

        source.shell(EJECT_ALL_BUT_THE_DISK)
        wait_until(lambda: not source.monitor("qom-list", path="/machine/peripheral")[1:], "the balloon to be ejected")
        self.fill(source, 160)
        self.assertEqual(target.monitor("query-status")["status"], "inmigrate")
        self.assertIn("does not support live migration", source.refusal("migrate", uri=self.uri))
        self.check_memory(source)

    def test_no_target_takes_it_even_if_its_blocker_is_deleted(self):
        disk = shlex.split(self.cluster.command("vm", "show", "target", "--qemu").stdout)
        target = run("qemu-system-x86_64", "-nodefaults", "-display", "none", "-monitor", "stdio", *disk, "-incoming", self.uri, input="quit\n", check=False)
        self.assertIn("would not find its pages", target.stderr)
        self.assertNotEqual(target.returncode, 0)

    def test_no_target_takes_it_by_its_uri_alone(self):
        disk = "-drive", f"file={self.cluster.vm('target')['uri']},format=raw,if=virtio"
        target = run("qemu-system-x86_64", "-nodefaults", "-display", "none", "-monitor", "stdio", *disk, "-incoming", self.uri, input="quit\n", check=False)
        self.assertIn("would not find its pages", target.stderr)


class PagedTest(TwoHostsTest):
    def launcher(self, name):
        launcher = [TIERSWAP, "run", name, "--cluster", self.cluster.dir, "--resident", "96MiB", "--"]
        if "userfaultfd is not allowed" in (refusal := run(*launcher, "true", check=False).stderr):
            self.skipTest(refusal)
        return launcher

    def start_paged(self, name, *options, between=()):
        return self.start(name, 192, options, [*self.launcher(name), *between])

    def outcome(self, source):
        def ended():
            status = source.monitor("query-migrate")["status"]
            return status in ("completed", "failed", "postcopy-paused") and status

        return wait_until(ended, "the migration to end")


class PagedRamMigrationTest(PagedTest):
    def test_post_copy_fails_in_time_and_pre_copy_then_works(self):
        source = self.start_paged("source")
        source.expect("is up")
        self.fill(source, 100)
        snapshot = [{"capability": "background-snapshot", "state": True}]
        self.assertIn("not supported", source.refusal("migrate-set-capabilities", capabilities=snapshot))

        target = self.start_paged("target", "-incoming", self.uri)
        self.assertIn("not supported", target.refusal("migrate-set-capabilities", capabilities=POST_COPY))
        # An operator who ignores that refusal loses only the target.
        source.monitor("migrate-set-capabilities", capabilities=POST_COPY)
        source.monitor("migrate", uri=self.uri)
        target.expect("load of migration failed")
        source.ask(("migrate-start-postcopy", {}))
        self.assertEqual(self.outcome(source), "failed")
        self.check_memory(source)

        target = self.start_paged("target", "-incoming", self.uri)
        self.assertEqual(target.monitor("query-status")["status"], "inmigrate")
        source.monitor("migrate-set-capabilities", capabilities=[{**POST_COPY[0], "state": False}])
        source.monitor("migrate", uri=self.uri)
        self.assertEqual(self.outcome(source), "completed")
        self.check_memory(target)
        self.assertGreater(self.cluster.vm("target")["used_bytes"], 0)


class TargetStartedByHand(PagedTest):
    def send_until_it_has_swapped_out(self, source, target):
        """Returns with the stream held up. The source is paused, so no page is sent twice, and the target touches none that it has swapped out."""
        relay = self.enterContext(Relay(self.cluster.scratch / "relay", self.cluster.scratch / "stream"))
        self.assertEqual(target.monitor("query-status")["status"], "inmigrate")
        source.ask(("cont", {}), ("stop", {}))  # QEMU wants it resumed after a failed migration.
        source.monitor("migrate", uri=f"unix:{self.cluster.scratch}/relay")
        relay.connect()
        wait_until(lambda: relay.forward(1 << 20) or self.cluster.vm("target")["used_bytes"], "the target to swap out")
        return relay

    def test_it_ends_if_its_host_loses_its_disk_and_not_if_the_daemon_restarts(self):
        source = self.start_paged("source", *NO_VAPIC)
        source.expect("is up")
        self.fill(source, 100)
        source.monitor("migrate-set-capabilities", capabilities=RETURN_PATH)

        # With a shell in between, QEMU is not the process that `tierswap run` has started.
        for between in (), ("sh", "-c", '"$@"; exit', "-"):
            target = self.start_paged("target", *NO_VAPIC, "-incoming", self.uri, between=between)
            relay = self.send_until_it_has_swapped_out(source, target)
            self.cluster.crash("host/1", self.cluster.wipe)
            relay.release()
            self.assertEqual(self.outcome(source), "failed")
            target.expect(" lost")
            wait_until(lambda: not self.cluster.vm("target")["used_bytes"] and not self.cluster.vm("target")["in_use"], "the target to end")

        target = self.start_paged("target", *NO_VAPIC, "-incoming", self.uri)
        relay = self.send_until_it_has_swapped_out(source, target)
        self.cluster.crash("host/1")
        relay.release()
        self.assertEqual(self.outcome(source), "completed")
        target.monitor("cont")
        self.check_memory(target)


class CheckOfATarget(PagedTest):
    def test_it_ends_cleanly_if_it_is_told_to_quit(self):
        target = self.start_paged("target", "-incoming", "defer")
        target.monitor("migrate-incoming", uri=self.uri)
        self.assertEqual(target.terminate(), 0)

    def test_it_starts_although_a_signal_interrupts_its_polls(self) -> None:
        """The check stops and continues QEMU while that starts, and QEMU handles SIGCONT if it has a device on its standard streams."""
        shim = compile_c("hypervisors/interrupted_polls.c", self.cluster.scratch / "interrupted.so", "-shared", "-fPIC")
        target = self.start_paged("target", "-incoming", "defer", between=("sh", "-c", 'LD_PRELOAD=$LD_PRELOAD:$0 exec "$@"', shim))
        self.assertEqual(target.monitor("query-status")["status"], "inmigrate")
        target.expect("a poll was interrupted")

    def test_it_keeps_its_default_monitor(self):
        target = run(*self.launcher("target"), *SMALL_TARGET, "-nographic", "-serial", "none", input="info status\nquit\n", check=False)
        self.assertIn("inmigrate", target.stdout)

    def test_it_is_over_once_a_paused_guest_has_arrived(self):
        """With this capability, the check of a libvirt domain waits for libvirt to turn it off."""
        def start(name, *options):
            return self.start(name, 128, options, ["128MiB" if word == "96MiB" else word for word in self.launcher(name)])

        source, target = start("source"), start("target", "-S", "-incoming", "defer")
        source.expect("is up")
        source.monitor("stop")
        self.assertEqual(target.monitor("query-status")["status"], "inmigrate")
        self.cluster.command("vm", "set", "target", "--min", "128MiB")  # So that it lends nothing, and has no page to lose.
        target.monitor("migrate-set-capabilities", capabilities=[{"capability": "late-block-activate", "state": True}])
        target.monitor("migrate-incoming", uri=self.uri)
        source.monitor("migrate", uri=self.uri)
        wait_until(lambda: target.monitor("query-migrate").get("status") == "completed", "the guest to arrive")
        source.terminate()
        self.assertEqual(self.cluster.vm("target")["used_bytes"], 0)
        self.cluster.crash("host/1", self.cluster.wipe)
        target.monitor("cont")
        target.shell("true")

    def test_one_that_a_script_starts_is_refused(self):
        target = run(*self.launcher("target"), "sh", "-c", f"exec {shlex.join(SMALL_TARGET)} -display none -monitor stdio", input="quit\n", check=False)
        self.assertIn("its migration could not be checked", target.stderr)


if __name__ == "__main__":
    unittest.main()
