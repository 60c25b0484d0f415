"""`vm unpage` succeeds where it can, says truly whether it has, and changes nothing if it fails."""

import os
import signal
import unittest
from concurrent.futures import wait

from tests.harness.bare_guests import BRIEF_S, MIB, BareGuestTest, in_background
from tests.harness.processes import PATIENCE_S, wait_until

POOL = "pool/0", "pool/1", "pool/2"


class UnpageOutcome(BareGuestTest):
    def unpage(self) -> str:
        """Returns why it failed, or nothing."""
        done = self.cluster.command("vm", "unpage", "web", check=False)
        return f"`vm unpage` fails: {' '.join(done.stderr.split())}" if done.returncode else ""

    def test_a_full_guest_gets_its_last_page_from_the_pool(self) -> None:
        """Pages come back in the order of their addresses, so the highest are written first, and go to the pool."""
        self.start_cluster(host_nvm="8MiB")
        guest, contents = self.add_guest("web", 32, 4), os.urandom(32 * MIB)
        for address in reversed(range(0, len(contents), MIB)):
            guest.write(contents[address:address + MIB], address)
        self.assertFalse(self.unpage())
        self.assertTrue(guest.read(len(contents)) == contents)

    def test_local_pages_come_back_while_a_neighbour_waits_for_room(self) -> None:
        self.start_cluster(pool_nodes=len(POOL), sharing="none")
        self.add_full_guest("web", 8, 4)
        neighbour = self.add_guest("neighbour", 64, 4)
        self.assertEqual(neighbour.failure(), "")
        self.cluster.kill(*POOL)
        self.assertEqual(self.cluster.vm("web")["pool_bytes"], 0)
        in_background(lambda: neighbour.write(os.urandom(64 * MIB)))
        wait_until(lambda: self.shows("WAITING_FOR_POOL"), "the NVM to fill")
        self.assertFalse(self.unpage())

    def test_a_failure_leaves_the_limits_as_they_were(self) -> None:
        self.start_cluster(pool_nodes=len(POOL), host_nvm="8MiB")
        guest = self.add_full_guest("web", 16, 4)
        before = self.limits("web")
        self.cluster.kill(*POOL)
        self.assertTrue(self.unpage())
        self.cluster.kill("host/0")
        self.cluster.restart(*POOL, "host/0")
        guest.read(16 * MIB)
        self.cluster.wait_healthy()
        wait_until(lambda: not self.cluster.vm("web")["in_use"] or self.limits("web") == before, "the guest to be unpaged, or to have its limits back", BRIEF_S)

    def test_the_verdict_on_a_stopped_guest_is_true(self) -> None:
        """The command may also wait until the guest runs again."""
        self.start_cluster()
        guest = self.add_full_guest("web", 8, 4)
        guest.stop()
        command = in_background(self.unpage)
        wait([command], PATIENCE_S)
        os.kill(guest.pid(), signal.SIGCONT)
        if "it is still paged" in command.result(PATIENCE_S):
            with self.assertRaisesRegex(AssertionError, "its release", msg="it is said to be paged, and is not"):
                wait_until(lambda: not self.cluster.vm("web")["in_use"], "its release", BRIEF_S)
        else:
            wait_until(lambda: not self.cluster.vm("web")["in_use"], "its release")


if __name__ == "__main__":
    unittest.main()
