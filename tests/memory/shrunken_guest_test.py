"""A guest that is stopped while its daemon restarts counts with what it holds, and not with what it once held."""

import os
import unittest

from tests.harness.bare_guests import MIB, BareGuest, BareGuestTest, finishes
from tests.harness.processes import wait_until


class ShrunkenGuest(BareGuestTest):
    former_mib = 32
    hold = staticmethod(BareGuest.stop)

    def test_a_newcomer_gets_the_memory_that_it_gave_up(self) -> None:
        self.start_cluster(host_nvm="128MiB")
        old = self.add_full_guest("old", 32, self.former_mib)
        self.cluster.command("vm", "set", "old", "--resident", "4MiB", "--max", "4MiB")
        wait_until(lambda: old.resident_bytes() <= 4 * MIB, "the guest to shrink")
        self.cap_memory(16)
        old.stop()
        self.restart_host()
        new = self.add_guest("new", 16, 8)
        self.assertEqual(new.failure(), "")
        self.assertTrue(finishes(lambda: new.write(os.urandom(MIB))), "it was admitted, and gets no memory")

    def test_a_guest_that_restarts_under_a_lower_cap_gets_memory_or_is_refused(self) -> None:
        self.start_cluster(host_nvm="128MiB")
        job = self.add_full_guest("job", 8, 8)
        self.hold(self.add_full_guest("old", 16, 16))
        self.restart_host()
        wait_until(lambda: self.cluster.vm("job")["resident_limit_bytes"], "the other guest to attach again")
        self.cap_memory(16)
        job.quit()
        wait_until(lambda: not self.cluster.vm("job")["in_use"], "the guest to have gone")
        job = self.run_guest("job", 8, 8)
        if refusal := job.failure():
            self.assertIn("DRAM", refusal)
        else:
            self.assertTrue(finishes(lambda: job.write(os.urandom(MIB // 2))) or job.resident_bytes(), "it was admitted, and gets no memory")


if __name__ == "__main__":
    unittest.main()
