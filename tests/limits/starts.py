"""Starts that take a minute, or that follow the end of many guests."""

import socket
import time
import unittest

from tests.harness.bare_guests import UUID, BareGuestTest
from tests.harness.known_bugs import known_bug
from tests.harness.processes import wait_until

START_TIMEOUT_S = 60  # As in src/host/daemon/tuning.h.


class Starts(BareGuestTest):
    @known_bug("H3", "it has lost its VM: .*tierswap")
    def test_a_qemu_that_takes_over_a_minute_to_map_its_ram_keeps_its_vm(self) -> None:
        """It waits for a console's client, as it would for a slow disk."""
        self.start_cluster()
        console = self.cluster.scratch / "console"
        domain = self.launch("web", *UUID, "-chardev", f"socket,id=console,path={console},server=on,wait=on")
        wait_until(console.exists, "QEMU to listen")
        time.sleep(START_TIMEOUT_S + 8)
        self.enterContext(socket.socket(socket.AF_UNIX)).connect(str(console))
        failure = domain.failure()
        self.assertFalse(failure, f"it has lost its VM: {' '.join(failure.split())}")

    @known_bug("H2", "the host cannot add a VM for this guest", is_race=True)
    def test_guests_start_just_after_a_hundred_have_ended(self) -> None:
        self.start_cluster(host_nvm="1GiB", pool_nodes=2)
        self.restart_host(index_memory="2GiB")
        batch = [self.boot(f"old{number}", "-m", 4) for number in range(100)]
        self.restart_host(nvm_write_us=100_000)
        self.cluster.wait_healthy()
        for domain in batch:
            domain.process.kill()
        wait_until(lambda: "whose guest has ended" in self.cluster.node("host/0").log.read_text(), "the first removal")
        for domain in [self.launch(f"new{number}", "-m", 4) for number in range(8)]:
            self.assertEqual(domain.failure(), "")


if __name__ == "__main__":
    unittest.main()
