"""A guest that is stopped while its daemon restarts costs its neighbours no memory."""

import os
import random
import unittest

from tests.harness.bare_guests import BRIEF_S, MIB, BareGuest, BareGuestTest, finishes
from tests.harness.processes import wait_until


def holds_after_work(guest: BareGuest, working_set_mib: int) -> int:
    for _ in range(2000):
        guest.read(1, random.randrange(working_set_mib * MIB))
    return guest.resident_bytes()


class StoppedGuest(BareGuestTest):
    def setUp(self) -> None:
        self.start_cluster(host_nvm="64MiB")

    def test_guests_that_exit_give_their_memory_back(self) -> None:
        self.add_full_guest("small", 8, 8).stop()
        self.restart_host(memory="56MiB")
        self.cluster.add_vm("job", size="16MiB")
        for start in range(1, 8):
            job = self.run_guest("job", 16, 16)
            self.assertEqual(job.failure(), "")
            self.assertTrue(finishes(lambda: job.write(os.urandom(MIB))) or job.resident_bytes(), f"start {start} gets no memory")
            job.quit()
            wait_until(lambda: not self.cluster.vm("job")["in_use"], "the guest to have gone")

    def test_a_newcomer_gets_its_minimum_or_is_refused(self) -> None:
        self.cap_memory(8)
        self.add_full_guest("old", 16, 8).stop()
        self.restart_host()
        new = self.add_guest("new", 16, 8)
        if refusal := new.failure():
            self.assertIn("DRAM", refusal)
        else:
            self.assertTrue(finishes(lambda: new.write(os.urandom(MIB // 2))), "it was admitted, and gets no memory")

    def test_a_lender_gets_its_memory_back_on_a_full_host(self) -> None:
        self.cap_memory(14)
        self.test_a_lender_gets_its_memory_back()

    def test_a_lender_gets_its_memory_back(self) -> None:
        lender = self.add_guest("lender", 16, 12)
        self.assertEqual(lender.failure(), "")
        borrower = self.add_full_guest("borrower", 16, 2)
        wait_until(lambda: holds_after_work(borrower, 12) > 9 * MIB, "a loan")
        borrower.stop()
        self.restart_host()
        lender.write(os.urandom(10 * MIB))
        wait_until(lambda: holds_after_work(lender, 10) > 9 * MIB, "the lender to get its memory back", BRIEF_S)


if __name__ == "__main__":
    unittest.main()
