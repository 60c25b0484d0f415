"""Linux kills no guest for memory that the host has given to another, and one shortage costs one process.

    python3 -m tests.kernels.boot 6.12 --nodes=2 -- python3 -m unittest tests.kernels.shortage
"""

import subprocess
import sys
import unittest
from pathlib import Path

from tests.harness.bare_guests import MIB, in_background
from tests.harness.processes import wait_until
from tests.kernels.short_machine import MPOL_BIND, ShortMachineTest, free_mib_on, inside, shared_mib_on, with_policy


class ShortNode(ShortMachineTest):
    def test_a_bound_guest_spills_and_has_its_binding_back_under_the_next_daemon(self) -> None:
        guest = self.boot_guest("web", 256, 160, bound_to=1)
        before = shared_mib_on(0), shared_mib_on(1)
        other_program = self.leave_on_node(1, 400)
        ballast = shared_mib_on(1)
        guest.fill_all()
        self.assert_all_live(guest)
        self.assertGreater(shared_mib_on(1) - ballast, 96)
        self.assertGreater(shared_mib_on(0) - before[0], 64)
        wait_until(lambda: self.shows("NUMA_SPILL"), "status to say so")

        other_program.close()
        self.restart_host()
        wait_until(lambda: self.cluster.vm("web")["resident_limit_bytes"] > 0, "it to attach again")
        self.cluster.command("vm", "set", "web", "--quota=256MiB", "--resident=32MiB", "--max=32MiB")
        wait_until(lambda: guest.resident_bytes() <= 32 * MIB, "it to shrink")
        self.assert_all_live(guest)
        left_on_0 = shared_mib_on(0)
        self.cluster.command("vm", "set", "web", "--resident=256MiB", "--max=256MiB")
        guest.fill_all()  # A dump would not bring its pages back.
        self.assert_all_live(guest)
        self.assertLessEqual(shared_mib_on(0), left_on_0 + 2)
        self.assertGreater(shared_mib_on(1) - before[1], 192)

    def test_guests_whose_minimums_do_not_fit_their_node_start_and_live(self) -> None:
        self.leave_on_node(1, 320)
        guests = [self.boot_guest(name, 224, 224, bound_to=1) for name in ("first", "second")]
        self.fill_together(guests)
        self.assert_all_live(*guests)

    def test_a_borrower_leaves_a_bound_unpaged_guest_its_node(self) -> None:
        self.leave_on_node(1, 528)
        ballast = shared_mib_on(1)
        borrower = self.boot_guest("borrower", 256, 32, with_policy(MPOL_BIND, 1))
        borrower.fill_all()
        self.assertGreater(shared_mib_on(1) - ballast, 192)
        self.assertLess(free_mib_on(1), 320)
        stock = self.boot_guest("stock", 320, None, bound_to=1)
        wait_until(lambda: free_mib_on(1) > stock.mib, "the borrower to leave that node")
        self.assertEqual(self.fill_together([borrower, stock]), [borrower, stock])
        self.assert_all_live(borrower, stock)

    def test_entitled_pages_move_off_the_node_of_a_dimm_that_is_plugged_into_an_unpaged_guest(self) -> None:
        self.leave_on_node(1, 432)
        paged = self.boot_guest("paged", 192, 192, bound_to=1)
        paged.fill_all()
        self.assertLess(free_mib_on(1), 320)
        stock = self.boot_guest("stock", 16, None)
        dimm = {"qom-type": "memory-backend-ram", "id": "dimm", "size": 288 * MIB, "host-nodes": [1], "policy": "bind"}
        stock.monitor("object-add", **dimm)
        wait_until(lambda: free_mib_on(1) > 288 + 96, "the paged guest to leave that node")
        stock.monitor("qom-set", path="/objects/dimm", property="prealloc", value=True)
        self.assertEqual(stock.failure(), "")
        self.assert_all_live(paged)

    def test_a_guest_is_not_unpaged_into_a_cpuset_that_is_too_small(self) -> None:
        self.leave_on_node(1, 224)
        guest = self.boot_guest("web", 256, 160, inside(self.cgroup("web", {"cpuset.mems": 1})))
        self.assertIn("NUMA nodes of its cpuset", self.cluster.command("vm", "unpage", "web", check=False).stderr)
        guest.fill_all()
        self.assert_all_live(guest)


class SharedCgroup(ShortMachineTest):
    def test_what_unpaged_guests_have_yet_to_touch_is_not_lent(self) -> None:
        under = inside(self.cgroup("guests", {"memory.max": "384M"}))
        released = self.boot_guest("released", 96, 64, under)
        self.cluster.command("vm", "unpage", "released")
        stock = self.boot_guest("stock", 96, None, under)
        borrower = self.boot_guest("borrower", 256, 32, under)
        self.assertIn("raise that cgroup's limit", self.start("large", 256, 256, under).failure())
        borrower.fill_all()
        self.assertLess(borrower.resident_bytes(), (384 - 2 * 96) * MIB)
        self.assertEqual(self.fill_together([released, stock]), [released, stock])
        self.assert_all_live(released, stock, borrower)


class RunningOut(ShortMachineTest):
    def test_a_limit_that_three_of_four_guests_fit_costs_one(self) -> None:
        """It is lowered after they were promised their minimums, each of which is nearly all of the RAM."""
        cgroup = self.cgroup("guests")
        guests = [self.boot_guest(f"web{number}", 96, 96, inside(cgroup)) for number in range(4)]
        self.lock_all_code()
        for guest in guests:
            self.cluster.command("vm", "set", guest.name, "--min=96MiB")
        (cgroup / "memory.max").write_text(str(int((cgroup / "memory.current").read_text()) + 336 * MIB))
        survivors = self.fill_together(guests)
        self.assertEqual((len(survivors), self.new_kills()), (3, 1))
        self.assertEqual([guest.wrong_mibs() for guest in survivors], [[]] * 3)

    def test_a_program_that_outgrows_the_machine_is_the_only_victim(self) -> None:
        guests = [self.boot_guest(f"web{number}", 128, 32) for number in range(3)]
        self.lock_all_code()
        self.leave_on_node(1, 320)
        self.leave_on_node(0, 400)
        self.fill_together(guests)
        for guest in guests:
            scores = {Path(f"/proc/{pid}/oom_score_adj").read_text() for pid in (guest.process.pid, guest.pid())}
            self.assertEqual(scores, {"-800\n"}, "QEMU ends with its launcher")
        rewriting = in_background(lambda: self.fill_together(guests))
        program = subprocess.run([sys.executable, "-Sc", "import mmap; mmap.mmap(-1, 1500 << 20, mmap.MAP_PRIVATE | mmap.MAP_POPULATE)"], check=False)
        self.assertEqual((program.returncode, self.new_kills(), rewriting.result()), (-9, 1, guests))
        self.kills_before += 1
        self.assert_all_live(*guests)


if __name__ == "__main__":
    unittest.main()
