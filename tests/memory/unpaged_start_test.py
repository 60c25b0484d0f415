"""What an unpaged guest may yet touch goes to no paged one. That guest is as large as this machine, and touches nothing."""

import os
import unittest
from pathlib import Path

from tests.harness.bare_guests import MIB, BareGuestTest, Domain, finishes, in_background
from tests.harness.idle_qemu import QEMU
from tests.harness.processes import PATIENCE_S, compile_c, wait_until
from tests.harness.switched_root import switched_root
from tests.memory.no_pin_search_test import NO_RIGHTS

HOST = "host/0"
MACHINE_MIB = os.sysconf("SC_PHYS_PAGES") // 256 // 128 * 128
RAM_MIB, ENTITLED_MIB, TOUCHED_MIB = 64, 8, 24
WIDE = "-cpu", "qemu64,phys-bits=46"
HUGE = *WIDE, "-m", MACHINE_MIB, "-machine", "memory-backend=ram", "-object", f"memory-backend-ram,id=ram,size={MACHINE_MIB}M,reserve=off"

needs_root = unittest.skipUnless(os.geteuid() == 0, "only root can drop a capability")


class BesideABorrower(BareGuestTest):
    def setUp(self) -> None:
        self.start_cluster(sharing="machine", pool_nodes=0, host_nvm="256MiB")
        self.borrower = self.add_guest("borrower", RAM_MIB, ENTITLED_MIB)
        self.contents = os.urandom(TOUCHED_MIB * MIB)
        self.borrower.write(self.contents)
        self.borrow()

    def borrow(self) -> None:
        def has_borrowed() -> bool:
            self.assertTrue(self.borrower.read(len(self.contents)) == self.contents)
            return self.borrower.resident_bytes() > 2 * ENTITLED_MIB * MIB

        wait_until(has_borrowed, "a loan")

    def await_repayment(self) -> None:
        wait_until(lambda: self.borrower.resident_bytes() <= ENTITLED_MIB * MIB, "the loan to be repaid")

    def start_stock(self, *options: object) -> Domain:
        guest = self.enterContext(Domain(self.cluster, [QEMU, *options]))
        guest.monitor("query-status")
        return guest

    def start_announced(self, *options: object) -> Domain:
        """By the program that stands in for QEMU. It leaves a guest unpaged that no manager has started."""
        if not (kvm := self.cluster.scratch / "root/usr/bin/kvm").exists():
            compile_c(Path(__file__).parents[1] / "hypervisors/takes_id.c", qemu := self.cluster.scratch / "qemu")
            switched_root(self.cluster.scratch / "root", qemu)
        return self.enterContext(Domain(self.cluster, [kvm, *options]))

    def restart_unable_to_evict(self) -> None:
        self.cluster.kill(HOST)
        self.cluster.nodes[HOST]["argv"][:0] = NO_RIGHTS
        self.cluster.restart(HOST)
        wait_until(lambda: self.cluster.vm("borrower")["resident_limit_bytes"] > 0, "the borrower to attach again")

    def test_loans_are_repaid_for_a_stock_qemu_on_tmpfs_and_for_a_plugged_dimm(self) -> None:
        file = f"memory-backend-file,id=ram,size={MACHINE_MIB}M,share=on,mem-path=/dev/shm"
        on_tmpfs = self.start_stock(*WIDE, "-m", MACHINE_MIB, "-machine", "memory-backend=ram", "-object", file)
        self.await_repayment()
        on_tmpfs.quit()
        growing = self.start_stock(*WIDE, "-m", f"64,slots=1,maxmem={MACHINE_MIB + 64}M")
        self.borrow()
        growing.monitor("object-add", id="dimm", size=MACHINE_MIB * MIB, reserve=False, **{"qom-type": "memory-backend-ram"})
        growing.monitor("device_add", driver="pc-dimm", memdev="dimm")
        self.await_repayment()

    def test_while_the_daemon_is_down_a_guest_starts_only_if_its_ram_is_available(self) -> None:
        self.cluster.kill(HOST)
        self.assertEqual(self.start_announced("-m", 64).failure(), "")
        self.assertIn("cannot take that back from its paged guests", self.start_announced(*HUGE).refusal())

    @needs_root
    def test_a_start_that_is_still_owed_memory_fails(self) -> None:
        self.restart_unable_to_evict()
        self.assertIn("they still owe", self.start_announced(*HUGE).refusal())

    @needs_root
    def test_a_guest_that_cannot_be_evicted_from_grows_only_into_spare_memory(self) -> None:
        self.see_it_wait_beside(self.start_announced(*HUGE))

    @needs_root
    def test_and_so_beside_a_stock_qemu(self) -> None:
        self.see_it_wait_beside(self.start_stock(*HUGE))

    def see_it_wait_beside(self, unpaged: Domain) -> None:
        self.assertEqual(unpaged.failure(), "")
        self.await_repayment()
        self.restart_unable_to_evict()
        writing = in_background(lambda: self.borrower.write(self.contents, len(self.contents)))
        self.assertFalse(finishes(writing.result), "it has taken what the other may touch")
        self.assertLessEqual(self.borrower.resident_bytes(), ENTITLED_MIB * MIB)
        unpaged.quit()
        self.assertTrue(finishes(writing.result, PATIENCE_S))
        self.assertTrue(self.borrower.read(2 * len(self.contents)) == 2 * self.contents)


if __name__ == "__main__":
    unittest.main()
