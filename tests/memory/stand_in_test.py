"""A guest that is stopped while its daemon restarts is paged without its help, if its neighbours need that."""

import os
import signal
import unittest

from tests.harness.bare_guests import BRIEF_S, MIB, BareGuestTest
from tests.harness.known_bugs import known_bug
from tests.harness.processes import wait_until


class StoppedNeighbour(BareGuestTest):
    def setUp(self) -> None:
        self.start_cluster(host_nvm="64MiB")
        self.guest, self.contents = self.add_guest("stopped", 8, 8), os.urandom(8 * MIB)
        self.guest.write(self.contents)
        self.assertEqual(self.add_guest("neighbour", 8, 8).failure(), "")
        self.guest.stop()
        self.restart_host()
        wait_until(lambda: self.cluster.vm("neighbour")["resident_limit_bytes"], "the other guest to attach again")

    def squeeze(self, cap_mib: int) -> None:
        self.cap_memory(cap_mib)
        wait_until(lambda: self.guest.resident_bytes() <= cap_mib * MIB, "the stopped guest to shrink")

    def test_its_pages_come_back_right_after_one_more_restart(self) -> None:
        self.squeeze(6)
        self.restart_host()
        self.squeeze(3)
        wait_until(lambda: self.cluster.vm("stopped")["resident_limit_bytes"], "the daemon to page it")  # It may have been small enough already.
        self.assertIn("is stopped", self.cluster.command("vm", "unpage", "stopped", check=False).stderr)
        os.kill(self.guest.pid(), signal.SIGCONT)
        self.assertTrue(self.guest.read(8 * MIB) == self.contents)
        self.restart_host()
        self.assertTrue(self.guest.read(8 * MIB) == self.contents)

    def test_it_shrinks_under_a_cap_that_its_neighbour_alone_would_fit(self) -> None:
        self.cluster.command("vm", "set", "neighbour", "--min", "8MiB")
        self.cap_memory(14)
        wait_until(lambda: self.guest.resident_bytes() <= 6 * MIB, "the stopped guest to shrink")

    def test_its_pages_are_freed_when_it_is_killed(self) -> None:
        self.squeeze(6)
        os.kill(self.guest.pid(), signal.SIGKILL)
        wait_until(lambda: not any(map(self.cluster.vm("stopped").get, ("in_use", "used_bytes"))), "its VM to be free")

    @known_bug("Y8", "it to give memory back")
    def test_it_shrinks_without_a_note_of_its_hello(self) -> None:
        """A daemon of 0.2.0 leaves none."""
        os.unlink(self.cluster.vm("stopped")["memory_socket"] + ".hello")
        self.cap_memory(6)
        wait_until(lambda: self.guest.resident_bytes() <= 6 * MIB, "it to give memory back", BRIEF_S)

    def test_it_is_no_debt_on_a_host_with_room(self) -> None:
        self.cluster.command("vm", "set", "neighbour", "--resident", "4MiB")
        self.cluster.command("host", "set", 0, "--memory-cap", "1GiB")
        self.assertEqual(self.guest.resident_bytes(), 8 * MIB)


if __name__ == "__main__":
    unittest.main()
