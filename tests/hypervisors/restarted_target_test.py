"""What a migration's target finds out about its disk is true, and outlasts its daemon."""

import contextlib
import os
import signal
import time
import unittest
from collections.abc import Callable
from pathlib import Path

from tests.harness.bare_guests import MIB, RESUMING, BareGuest, BareGuestTest, in_background
from tests.harness.idle_qemu import QEMU
from tests.harness.memory_guest import PAGE
from tests.harness.migration_relay import Relay
from tests.harness.processes import wait_until

WATCH_S = 30  # A host goes on numbering its start marks for this long after a migration.


def has_succeeded(source: BareGuest) -> bool:
    wait_until(lambda: source.monitor("query-migrate")["status"] in ("completed", "failed"), "the migration to end")
    return bool(source.monitor("query-migrate")["status"] == "completed")


class RestartedTarget(BareGuestTest):
    def setUp(self) -> None:
        self.let_guests_migrate()
        self.start_cluster(host_nvm="64MiB")
        self.contents = os.urandom(24 * MIB)
        self.nvm = self.cluster.node("host/0").data / "nvm0"

    def overwrite(self, offset: int, contents: bytes) -> None:
        with open(self.nvm, "r+b", buffering=0) as nvm:
            os.pwrite(nvm.fileno(), contents, offset)

    def start_source(self, target: BareGuest, uri: str) -> BareGuest:
        source = self.enterContext(BareGuest(self.cluster, [QEMU, "-m", 24]))
        source.write(self.contents)
        for qemu in source, target:
            qemu.monitor("migrate-set-capabilities", capabilities=[{"capability": "return-path", "state": True}])
        target.monitor("migrate-incoming", uri=uri)
        return source

    def migrate(self, vm: str, meanwhile: Callable[[], None] = lambda: None) -> BareGuest | None:
        """Returns the target, if the migration has succeeded."""
        target = self.add_guest(vm, 24, 2, *RESUMING)
        out, into = self.cluster.scratch / f"{vm}.out", self.cluster.scratch / f"{vm}.in"
        source = self.start_source(target, f"unix:{into}")
        with Relay(out, into) as relay:
            source.monitor("migrate", uri=f"unix:{out}")
            relay.connect()
            wait_until(lambda: relay.forward(MIB) or relay.forwarded >= 8 * MIB, "a third of the RAM to arrive")
            wait_until(lambda: self.cluster.vm(vm)["local_bytes"] >= 4 * MIB, "the target to store pages")
            self.relay, self.target = relay, target
            meanwhile()
            relay.release()
            return target if has_succeeded(source) else None

    def blank_disk(self) -> None:
        """Returns once the daemon has mended its journal, which it reads back once a minute."""
        self.overwrite(0, bytes(self.nvm.stat().st_size))
        try:
            wait_until(lambda: self.relay.forward(MIB) or self.relay.forwarded >= 12 * MIB, "half of the RAM to arrive")
        except (AssertionError, ConnectionError):
            self.assertIn("so the guest cannot run here", self.target.failure())  # It may end as soon as it hears of the loss.
        self.await_mended_journal()

    def await_mended_journal(self) -> None:
        wait_until(lambda: "writing it anew" in self.cluster.node("host/0").log.read_text(), "the journal to be mended")
        self.cluster.add_vm("later", size="1MiB")  # Its commit follows those of the mending.

    def expect_pages_or_failure(self, meanwhile: Callable[[], None]) -> None:
        if target := self.migrate("web", meanwhile):
            reading = in_background(lambda: target.read(len(self.contents)))
            wait_until(lambda: reading.done() or self.shows("PAGE_UNREADABLE"), self.cluster.logs)
            self.assertTrue(reading.done() and not reading.exception(), "the migration succeeded, and the target lacks pages")
            self.assertTrue(reading.result() == self.contents, "a page is wrong")

    def test_a_loss_is_not_forgotten(self) -> None:
        def lose_and_restart() -> None:
            self.blank_disk()
            self.restart_host()

        self.expect_pages_or_failure(lose_and_restart)

    def watcher(self) -> int:
        """The process that checks the arrival has the guard open, and a session of its own."""
        guard = self.cluster.vm("web")["memory_socket"] + ".qcow2"
        for link in Path("/proc").glob("[0-9]*/fd/*"):
            with contextlib.suppress(OSError):
                if os.readlink(link) == guard and os.getsid(pid := int(link.parts[2])) != os.getsid(0):
                    return pid
        raise AssertionError("nothing checks the arrival")

    def test_nor_if_the_check_stands_still_meanwhile(self) -> None:
        def lose_and_restart() -> None:
            os.kill(watcher := self.watcher(), signal.SIGSTOP)
            try:
                self.overwrite(0, bytes(self.nvm.stat().st_size))
                self.cluster.add_vm("sooner", size="1MiB")
                self.await_mended_journal()
                self.cluster.kill("host/0")
                self.cluster.restart("host/0")
                self.cluster.served_vms()
            finally:
                os.kill(watcher, signal.SIGCONT)

        self.expect_pages_or_failure(lose_and_restart)

    def test_one_bad_byte_in_a_start_mark_is_no_loss(self) -> None:
        first = self.migrate("first")
        assert first
        first.quit()
        time.sleep(WATCH_S + 5)
        disk = self.nvm.read_bytes()
        marks = [at for at in range(0, len(disk), PAGE) if disk.startswith(b"tierswap has started here", at)]
        self.overwrite(max(marks, key=lambda at: int.from_bytes(disk[at + PAGE - 8:at + PAGE], "little")) + 1000, b"\1")
        second, into = self.add_guest("second", 24, 2, *RESUMING), f"unix:{self.cluster.scratch}/in"
        source = self.start_source(second, into)
        source.monitor("migrate", uri=into)
        self.assertTrue(has_succeeded(source), second.failure())


if __name__ == "__main__":
    unittest.main()
