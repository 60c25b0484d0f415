"""Faults in each phase of `virsh migrate`. At most one guest is left, and its memory is right."""

import contextlib
import os
import signal
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

from tests.harness.migration_relay import Relay
from tests.harness.processes import wait_until
from tests.hypervisors.libvirt_test import MIB, RESIDENT, LibvirtTest

STREAM = "consoles/stream"  # In /run, of which each machine has its own.
LIFT_BLOCKER = "qemu-monitor-command", "web", "blockdev-del", '{"node-name": "tierswap-no-migration"}'
# QEMU 7.2's emulation loses stores of a guest that is busy while it migrates, if its RAM is a multiple of 256 KiB. libvirt gives only whole MiB.
ODD_RAM_OPTIONS = "-object memory-backend-ram,id=odd,size=163832k -machine memory-backend=odd -m size=163832k"
ODD_RAM = "<qemu:commandline>" + "".join(f"<qemu:arg value='{word}'/>" for word in ODD_RAM_OPTIONS.split()) + "</qemu:commandline>"


class PhaseTest(LibvirtTest):
    hosts = 2

    def relay(self):
        (self.target.run_folder / STREAM).unlink(missing_ok=True)
        return Relay(self.source.run_folder / STREAM, self.target.run_folder / STREAM)

    def at_start(self, relay):
        """The target is ready, and has received nothing."""

    def past_the_first_check(self, relay):
        """The target has taken more of the guest's state than a socket holds."""
        wait_until(lambda: relay.forward(2 * MIB) or relay.forwarded >= 2 * MIB, "the target to begin loading")

    def at_switch_over(self, relay):
        """The source has stopped its guest, and is sending the rest."""
        self.source.virsh("migrate-setmaxdowntime", "web", 2_000_000)
        wait_until(lambda: relay.forward(MIB) or "paused" in self.source.virsh("domstate", "web").stdout, "the guest to pause")

    def at_end(self, relay):
        """The target has everything, but the source has not heard so."""
        wait_until(lambda: relay.forward(1 << 40), "the target to load the guest")

    def send_signal(self, folder, number):
        process = os.open(folder, os.O_DIRECTORY)
        signal.pidfd_send_signal(process, number)
        os.close(process)

    def checks(self):
        """The check is the target's only living process that is still tierswap-qemu."""
        found = []
        for folder in self.target.process_of("web").parent.glob("[0-9]*"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                if (folder / "comm").read_text() == "tierswap-qemu\n" and (folder / "cmdline").read_text():
                    found.append(folder)
        return found

    def kill_qemu(self, machine):
        self.send_signal(machine.process_of("web"), signal.SIGKILL)

    def kill_target(self):
        self.kill_qemu(self.target)

    def kill_source(self):
        self.kill_qemu(self.source)

    def kill_daemons(self):
        self.cluster.kill("host/0", "host/1")
        return "host/0", "host/1"

    def migrate_through(self, phase, fault, *options):
        """Daemons that the fault names stay down while the migration goes on. Returns whether it succeeded."""
        with ThreadPoolExecutor() as pool, self.relay() as relay:
            migration = pool.submit(self.source.virsh, "migrate", "--live", "web", self.target.uri, f"unix:///run/{STREAM}", *options, check=False)
            relay.connect()
            phase(relay)
            down = fault() or ()
            relay.release()
            time.sleep(0.5)
            self.cluster.restart(*down)
            return migration.result().returncode == 0

    def expect_running(self, *machines):
        def running():
            return [machine for machine in self.machines if machine.virsh("list", "--name").stdout.strip()]

        wait_until(lambda: running() == list(machines), "the other QEMU to end")

    def expect_vms(self, *names):
        self.cluster.wait_healthy()
        wait_until(lambda: list(self.vms()) == list(names), lambda: f"only {names} to remain: {self.vms()}")

    def assert_fails_without_the_copy(self, *options):
        """If the target ends while the source is sending, virsh may report only the broken stream."""
        earlier = len(self.target.log_of("web"))
        migration = self.migrate(self.source, self.target, *options, check=False)
        self.assertNotEqual(migration.returncode, 0)

        def said():
            return migration.stderr + self.target.log_of("web")[earlier:]

        wait_until(lambda: "swap disk was not copied" in said(), lambda: f"the reason: {said()}")

    def lose_the_disk_at_the_end(self, guest, *options):
        """For the paused domain, the daemon is still down when the source hears that the target has everything."""

        def lose_and_stay_down():
            self.cluster.kill("host/1")
            self.cluster.wipe("host/1")
            return ["host/1"]

        moved = self.migrate_through(self.at_end, lambda: self.cluster.crash("host/1", self.cluster.wipe), *options)
        self.assertFalse(moved, "the source was ended")
        self.expect_running(self.source)
        self.source.virsh("suspend", "web")
        self.assertFalse(self.migrate_through(self.at_end, lose_and_stay_down, *options), "the source was ended")
        self.expect_running(self.source)
        self.source.virsh("resume", "web")
        self.check_round(guest)

    def turn_around(self):
        """Returns the console of the guest that has just arrived."""
        self.source, self.target = self.target, self.source
        self.expect_running(self.source)
        return self.source.console("web")


class PagedRamPhases(PhaseTest):
    """libvirt_test.py has the faults while memory is being copied."""

    def test_a_fault_at_the_start_the_switch_over_or_the_end(self):
        self.require_userfaultfd()
        self.source, self.target = self.machines
        self.source.define("web", 192, self.emulator, RESIDENT)
        guest = self.source.boot("web")
        self.fill(guest, 100)
        for phase in self.at_start, self.at_switch_over, self.at_end:
            self.assertFalse(self.migrate_through(phase, self.kill_target), phase)
            self.check_round(guest)
            self.expect_running(self.source)
            self.assertTrue(self.migrate_through(phase, self.kill_daemons), phase)
            guest = self.turn_around()
            self.check_round(guest)
            self.expect_vms(f"web@{self.machines.index(self.source)}")

        self.assertFalse(self.migrate_through(self.at_switch_over, self.kill_source))
        self.expect_running()
        self.expect_vms()


class PagedTargetLosesItsDisk(PhaseTest):
    def test_the_guest_stays_where_its_pages_are(self):
        self.require_userfaultfd()
        self.source, self.target = self.machines
        self.source.define("web", 192, self.emulator, RESIDENT)
        guest = self.source.boot("web")
        self.fill(guest, 100)
        self.source.virsh("suspend", "web")  # No page is sent twice, so the target touches none that it has lost.

        def until_the_target_has_swapped_out(relay):
            wait_until(lambda: relay.forward(MIB) or self.vms().get("web@1", {}).get("used_bytes"), "the target to swap out")

        moved = self.migrate_through(until_the_target_has_swapped_out, lambda: self.cluster.crash("host/1", self.cluster.wipe))
        self.assertFalse(moved, "the source was ended")
        self.expect_running(self.source)
        self.source.virsh("resume", "web")
        self.check_round(guest)


class PagedTargetAtTheEnd(PhaseTest):
    def boot(self):
        self.require_userfaultfd()
        self.source, self.target = self.machines
        self.source.define("web", 192, self.emulator, RESIDENT)
        guest = self.source.boot("web")
        self.fill(guest, 60)
        return guest

    def test_a_running_and_a_paused_domain_that_it_has_loaded_stay_if_it_loses_its_disk(self):
        self.lose_the_disk_at_the_end(self.boot())

    def test_an_earlier_loss_does_not_make_a_restart_count_as_one(self):
        self.cluster.command("vm", "add", "web", "--host", 1, "--size", "256MiB", "--quota", "128MiB")
        self.cluster.crash("host/1", self.cluster.wipe)
        self.boot()
        self.assertTrue(self.migrate_through(self.past_the_first_check, lambda: self.cluster.crash("host/1")), self.target.log_of("web"))
        self.check_round(self.turn_around())

    def test_a_domain_that_has_arrived_paused_is_not_ended_for_a_later_loss(self):
        self.require_userfaultfd()
        self.source, self.target = self.machines
        self.source.define("web", 192, self.emulator, RESIDENT.replace("96MiB", "192MiB"))  # Nothing is swapped out.
        self.source.boot("web")
        self.source.virsh("suspend", "web")
        self.migrate(self.source, self.target)
        wait_until(lambda: not self.checks(), "the check to end")
        self.cluster.crash("host/1", self.cluster.wipe)
        guest = self.turn_around()
        self.source.virsh("resume", "web")
        guest.shell("true")


class SwapDiskPhases(PhaseTest):
    options = {"pool_node_nvm": "512MiB"}  # In the end the first host has two disks.

    def test_a_domain_moves_only_with_a_whole_copy_of_its_disk(self):
        self.source, self.target = self.machines
        self.source.define("web", 160, self.swap_disk("swap"), ODD_RAM)
        guest = self.source.boot("web")
        self.assertIn(f"{163832 << 10:#018x}", self.source.virsh("qemu-monitor-command", "web", "--hmp", "info ramblock").stdout)
        guest.shell("mkswap /dev/vda && swapon -d /dev/vda")
        self.fill(guest, 180)
        self.assertGreater(self.vms()["swap"]["used_bytes"], 16 * MIB)
        copy = "--copy-storage-all", "--migrate-disks", "vdz", "--disks-uri", f"unix://{self.cluster.scratch}/streams/disks"
        self.assertIn("tierswap-no-migration", self.migrate(self.source, self.target, *copy, check=False).stderr)

        self.source.virsh(*LIFT_BLOCKER)
        self.assert_fails_without_the_copy()
        self.assertFalse(self.migrate_through(self.at_switch_over, self.kill_target, *copy))
        self.check_round(guest)
        self.expect_running(self.source)
        self.expect_vms("swap")

        guest.type("round")
        self.assertTrue(self.migrate_through(self.at_start, self.kill_daemons, *copy))
        guest = self.turn_around()
        self.cluster.crash("host/0", lambda _: self.check_round(guest))
        self.expect_vms("swap", "swap@1")
        self.assertIn("tierswap-no-migration", self.source.virsh("save", "web", "/run/saved", check=False).stderr)

        # The first disk is still there, and its pages are stale by now.
        self.source.virsh(*LIFT_BLOCKER)
        self.assert_fails_without_the_copy()
        self.migrate(self.source, self.target, *copy)
        self.check_round(self.turn_around())
        self.expect_vms("swap", "swap@0")
        self.source.virsh("destroy", "web")
        self.expect_vms("swap")


class SwappingGuestTest(PhaseTest):
    options = {"pool_node_nvm": "640MiB"}
    extra = ""

    def setUp(self):
        super().setUp()
        self.source, self.target = self.machines
        self.source.define("web", 160, self.swap_disk("swap"), self.extra)
        self.guest = self.source.boot("web")
        self.guest.shell("mkswap /dev/vda && swapon -d /dev/vda")
        self.fill(self.guest, 150)
        self.source.virsh(*LIFT_BLOCKER)
        self.copy = "--copy-storage-all", "--migrate-disks", "vdz", "--disks-uri", f"unix://{self.cluster.scratch}/streams/disks"


class PausedDomain(SwappingGuestTest):
    def test_it_stays_without_the_copy_and_moves_with_it_although_the_targets_daemon_restarts(self):
        self.source.virsh("suspend", "web")
        self.assert_fails_without_the_copy("--bandwidth", 10)
        self.expect_running(self.source)
        self.expect_vms("swap")

        with ThreadPoolExecutor() as pool:
            migration = pool.submit(self.migrate, self.source, self.target, "--bandwidth", 30, *self.copy)
            wait_until(lambda: migration.done() or self.vms().get("swap@1", {}).get("used_bytes"), "the copy to begin")
            self.cluster.crash("host/1")
            migration.result()
        guest = self.turn_around()
        self.source.virsh("resume", "web")
        self.check_round(guest)


class StarvedCheck(SwappingGuestTest):
    @contextlib.contextmanager
    def migration(self, *options):
        with ThreadPoolExecutor() as pool, self.relay() as relay:
            yield relay, pool.submit(self.source.virsh, "migrate", "--live", "web", self.target.uri, f"unix:///run/{STREAM}", *options, check=False)

    def migrate_while_the_check_is_stopped(self, then, *options):
        """The check gets the signal `then` once the target has come to a halt. Returns whether the migration succeeded."""
        with self.migration(*options) as (relay, migration):
            relay.connect(lambda: self.send_signal(*self.checks(), signal.SIGSTOP))
            check, qemu = *self.checks(), self.target.process_of("web")
            relay.release()
            wait_until(lambda: migration.done() or "State:\tT" in (qemu / "status").read_text(), "the target to wait")
            self.send_signal(check, then)
            return migration.result().returncode == 0

    def test_a_running_domain_that_gets_past_the_check_is_still_refused_as_it_is_resumed(self):
        guards = {}

        def feign_a_whole_copy():
            for guard in (self.cluster.dir / "run/host1").glob("*.qcow2"):
                guards[guard] = header = guard.read_bytes()
                guard.write_bytes(header[:72] + bytes(16) + header[88:])  # It demands no feature.

        with self.migration() as (relay, migration):
            relay.connect(feign_a_whole_copy)
            self.past_the_first_check(relay)
            for guard, header in guards.items():
                guard.write_bytes(header)
            relay.release()
            refused = migration.result()
        self.assertNotEqual(refused.returncode, 0)
        self.assertIn("swap disk was not copied", refused.stderr)
        self.check_round(self.guest)

    def test_a_paused_domain_stays_without_the_copy_although_the_targets_check_is_starved_or_killed(self):
        (streams := self.cluster.scratch / "streams").mkdir()
        streams.chmod(0o777)
        self.source.virsh("suspend", "web")
        for then in signal.SIGCONT, signal.SIGKILL:
            self.assertFalse(self.migrate_while_the_check_is_stopped(then), "the source was ended")
            wait_until(lambda: not self.target.virsh("list", "--name").stdout.strip(), "the target to end")
        self.assertTrue(self.migrate_while_the_check_is_stopped(signal.SIGCONT, *self.copy))
        self.target.virsh("resume", "web")
        self.check_round(self.turn_around())


class TargetLosesItsDisk(SwappingGuestTest):
    def test_a_running_and_a_paused_domain_stay_where_their_pages_are(self):
        (streams := self.cluster.scratch / "streams").mkdir()
        streams.chmod(0o777)
        for is_paused in False, True:
            if is_paused:
                self.source.virsh("suspend", "web")
            moved = self.migrate_through(self.past_the_first_check, lambda: self.cluster.crash("host/1", self.cluster.wipe), *self.copy)
            self.assertFalse(moved, "the source was ended")
            self.expect_running(self.source)
            self.expect_vms("swap")
        self.source.virsh("resume", "web")
        self.check_round(self.guest)


class TargetLosesItsDiskAtTheEnd(SwappingGuestTest):
    def test_a_running_and_a_paused_domain_that_it_has_loaded_stay_where_their_pages_are(self):
        (streams := self.cluster.scratch / "streams").mkdir()
        streams.chmod(0o777)
        self.lose_the_disk_at_the_end(self.guest, *self.copy)


class PostCopy(SwappingGuestTest):
    # QEMU runs as root, or the kernel might deny it a userfaultfd anyway.
    extra = "<seclabel type='static' model='dac' relabel='no'><label>+0:+0</label></seclabel>"

    def test_it_is_refused_and_the_guest_carries_on(self):
        for copy in (), self.copy:
            refused = self.migrate(self.source, self.target, "--postcopy", "--postcopy-after-precopy", "--bandwidth", 50, *copy, check=False)
            self.assertIn("Postcopy is not supported", refused.stderr)
            self.expect_running(self.source)
        self.check_round(self.guest)


if __name__ == "__main__":
    unittest.main()
