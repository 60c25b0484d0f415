"""A target that cannot save a swap disk's copy refuses it, so that the guest stays at its source."""

import fcntl
import json
import unittest
from collections.abc import Callable

from tests.harness.bare_guests import MIB, RESUMING, BareGuestTest, in_background
from tests.harness.idle_qemu import QEMU, IdleQemu, is_qemu_10
from tests.harness.nbd_client import PAGE, NbdClient
from tests.harness.processes import wait_until


class MirroredDisk(BareGuestTest):
    target_options: tuple[str, ...] = ()

    def setUp(self) -> None:
        """Takes libvirt's steps, until the mirror is ready."""
        self.start_cluster(hosts=1)
        self.restart_host(write_timeout_s=5)
        disk = {"driver": "nbd", "node-name": "swap", "server": {"type": "unix", "path": "/elsewhere"},
                "export": f"tierswap=swap,size={4 * MIB},quota={4 * MIB}", "discard": "unmap"}
        self.target = self.boot("web", "-blockdev", json.dumps(disk), *RESUMING, *self.target_options)
        self.export = str(self.cluster.scratch / "disks")
        self.target.monitor("nbd-server-start", addr={"type": "unix", "data": {"path": self.export}})
        self.target.monitor("block-export-add", type="nbd", id="copy", name="", writable=True, **{"node-name": "swap"})
        self.source = self.enterContext(IdleQemu(self.cluster, [
            QEMU, "-m", "64,slots=2,maxmem=1G", "-blockdev", f"null-co,node-name=swap,size={4 * MIB},read-zeroes=on",
            "-blockdev", f"nbd,node-name=copy,server.type=unix,server.path={self.export},discard=unmap"]))
        self.source.monitor("blockdev-mirror", device="swap", target="copy", sync="full",
                            **{"job-id": "move", "copy-mode": "write-blocking", "filter-node-name": "top", "auto-dismiss": False})
        wait_until(lambda: self.job()["status"] == "ready", lambda: str(self.job()))

    def job(self) -> dict[str, str]:
        return dict(self.source.monitor("query-jobs")[0])

    def cut_target_off(self) -> list[str]:
        away = [name for name in self.cluster.nodes if not name.startswith("host/")]
        self.cluster.kill(*away)
        return away

    def write_until_the_copy_fails(self) -> None:
        def has_failed_after_a_write() -> bool:
            self.source.monitor("human-monitor-command", **{"command-line": 'qemu-io top "write -q -P 7 0 4k"'})
            return "error" in self.job()

        failing = in_background(lambda: wait_until(has_failed_after_a_write, "the copy to fail"))
        wait_until(failing.done, "the copy to fail")
        failing.result()


class UnsavedCopy(MirroredDisk):
    target_options = "-chardev", "null,id=charmonitor"  # The target takes its manager for libvirt, and leaves the last word to it.

    def migrate(self) -> None:
        stream = f"unix:{self.cluster.scratch}/stream"
        self.target.monitor("migrate-incoming", uri=stream)
        self.source.monitor("migrate", uri=stream)
        wait_until(lambda: self.target.monitor("query-status")["status"] != "inmigrate", "the guest to arrive")

    def assert_cannot_be_resumed(self) -> None:
        """QEMU 10 refuses the guard at each order. QEMU 7.2 does so only once, and must be killed."""
        if is_qemu_10():
            refusals = [self.target.ask("cont")["error"]["desc"] for _ in range(3)]
            self.assertIn("swap disk was not copied", refusals[0])
            return self.assertFalse(self.target.monitor("query-status")["running"])
        with self.assertRaisesRegex(AssertionError, "the swap disk was not copied, so the guest cannot run here"):
            for _ in range(2):
                self.target.ask("cont")
            self.target.monitor("query-status")

    def test_the_copy_fails_and_does_not_wait(self) -> None:
        self.cut_target_off()
        self.write_until_the_copy_fails()

    def test_a_guest_is_not_resumed_on_a_copy_that_has_missed_a_write(self) -> None:
        """Its manager asks for no events, and ignores both the mirror's error and QEMU's refusal of the guard."""
        away = self.cut_target_off()
        self.write_until_the_copy_fails()
        self.cluster.restart(*away)
        self.migrate()
        self.assert_cannot_be_resumed()

    def test_nor_if_the_write_is_missed_while_its_memory_is_on_the_way(self) -> None:
        """With events, QEMU is watched as the migration begins and ends, and that must go on until the guest is resumed."""
        self.target.monitor("migrate-set-capabilities", capabilities=[{"capability": "events", "state": True}])
        self.source.monitor("migrate-set-capabilities", capabilities=[{"capability": "pause-before-switchover", "state": True}])
        stream = f"unix:{self.cluster.scratch}/stream"
        self.target.monitor("migrate-incoming", uri=stream)
        self.source.monitor("migrate", uri=stream)
        wait_until(lambda: self.source.monitor("query-migrate")["status"] == "pre-switchover", "the memory to be sent")
        wait_until(lambda: self.target.monitor("query-migrate").get("status") == "active", "the first check to pass")
        away = self.cut_target_off()
        self.write_until_the_copy_fails()
        self.cluster.restart(*away)
        self.source.monitor("migrate-continue", state="pre-switchover")
        wait_until(lambda: self.target.monitor("query-status")["status"] != "inmigrate", "the guest to arrive")
        self.cluster.wait_healthy()
        self.assert_cannot_be_resumed()

    def test_once_the_guest_has_arrived_its_writes_wait(self) -> None:
        self.check_writes_wait(after_arrival=lambda: None)

    def test_also_if_another_process_locks_its_guard(self) -> None:
        def lock_guard() -> None:
            guard = next(self.cluster.dir.glob("run/host0/*.nbd.qcow2"))
            fcntl.flock(self.enterContext(guard.open()), fcntl.LOCK_SH)
            self.assertEqual(next(guard.parent.glob("*.arrival.lock")).stat().st_mode & 0o077, 0, "others can lock it")

        self.check_writes_wait(after_arrival=lock_guard)

    def check_writes_wait(self, after_arrival: Callable[[], None]) -> None:
        tool = self.enterContext(NbdClient(self.cluster.add_vm("plain")))
        self.source.monitor("block-job-cancel", device="move")
        wait_until(lambda: self.job()["status"] == "concluded", "the copy to end")
        self.migrate()
        self.target.monitor("cont")
        after_arrival()
        guest = self.enterContext(NbdClient(f"nbd+unix:///?socket={self.export}"))
        away = self.cut_target_off()
        wait_until(lambda: tool.write(0, b"a" * PAGE), "the host to refuse writes")
        written = in_background(lambda: guest.write(0, b"b" * PAGE))
        for _ in range(2):
            self.assertNotEqual(tool.write(0, b"a" * PAGE), 0)
        self.cluster.restart(*away)
        self.assertEqual(written.result(), 0, "its write is refused")


class IgnoredByItsManager(MirroredDisk):
    def test_the_migration_fails_while_the_source_can_carry_on(self) -> None:
        """The manager turns events off, ignores the mirror's error, and would end the source once that had sent everything."""
        self.target.monitor("migrate-set-capabilities", capabilities=[{"capability": "events", "state": False}])
        self.source.monitor("migrate-set-capabilities", capabilities=[{"capability": "pause-before-switchover", "state": True}])
        away = self.cut_target_off()
        self.write_until_the_copy_fails()
        self.cluster.restart(*away)
        stream = f"unix:{self.cluster.scratch}/stream"
        self.target.monitor("migrate-incoming", uri=stream)
        self.source.monitor("migrate", uri=stream)
        wait_until(lambda: self.target.process.poll(), "the target to end")
        self.assertIn("the swap disk was not copied", self.target.process.communicate()[1])

        def has_failed() -> bool:
            self.source.ask("migrate-continue", state="pre-switchover")
            return bool(self.source.monitor("query-migrate")["status"] == "failed")

        wait_until(has_failed, "the migration to fail")
        self.source.monitor("cont")


if __name__ == "__main__":
    unittest.main()
