"""Another process's reads of a guest's RAM end, although they pin all of the guest's limit."""

import ctypes
import os
import signal
import struct
import threading
import unittest
from concurrent.futures import wait
from functools import partial
from pathlib import Path

from tests.harness.bare_guests import MIB, BareGuest, BareGuestTest, in_background
from tests.harness.known_bugs import known_bug
from tests.harness.memory_guest import HUGE_PAGE, can_have_huge_pages, libc, mapped_huge
from tests.harness.processes import PATIENCE_S, wait_until

CALL_BYTES = 4 * MIB  # Linux pins this much at a time.


@unittest.skipUnless(os.geteuid() == 0, "only root's daemon can find pins")
class OutsideReader(BareGuestTest):
    def setUp(self) -> None:
        self.start_cluster(hosts=1, sharing="none", pool_node_nvm="256MiB")

    def check_reads(self, guest: BareGuest, calls: int) -> None:
        pid = guest.pid()
        ram = next(int(line.partition("-")[0], 16) for line in Path(f"/proc/{pid}/maps").read_text().splitlines() if "tierswap-guest" in line)
        ready = threading.Barrier(calls + 1)

        def read(offset: int) -> int:
            buffer = ctypes.create_string_buffer(CALL_BYTES)
            ours, theirs = (struct.pack("PN", start, CALL_BYTES) for start in (ctypes.addressof(buffer), ram + offset))
            ready.wait()
            return int(libc.process_vm_readv(pid, ours, ctypes.c_long(1), theirs, ctypes.c_long(1), ctypes.c_long(0)))

        reads = [in_background(partial(read, call * CALL_BYTES)) for call in range(calls)]
        self.cluster.signal("host/0", signal.SIGSTOP)  # So that they begin together.
        ready.wait()
        wait_until(lambda: sum(task.read_text() == "handle_userfault" for task in Path("/proc/self/task").glob("*/wchan")) >= calls, "each call to fault")
        self.cluster.signal("host/0", signal.SIGCONT)
        self.assertFalse(wait(reads, PATIENCE_S).not_done, "a read hangs")
        self.assertEqual({each.result() for each in reads}, {CALL_BYTES})

    @unittest.skipUnless(can_have_huge_pages(), "needs huge pages")
    def test_one_read_of_a_tiny_guest_with_a_huge_page(self) -> None:
        guest = self.add_guest("web", 16, 3)
        guest.write(os.urandom(HUGE_PAGE))
        wait_until(lambda: guest.read(HUGE_PAGE) and mapped_huge(guest.pid()), "a huge page")
        self.check_reads(guest, calls=1)

    def test_many_reads_of_a_larger_guest(self) -> None:
        guest = self.add_guest("web", 192, 40)
        guest.paged_bytes()
        self.check_reads(guest, calls=48)
        wait_until(lambda: guest.resident_bytes() <= 40 * MIB, "the guest to be within its limit again")

    @known_bug("N2246", "it was briefly beyond the budget", is_race=True)
    def test_the_published_budget_covers_what_they_pin(self) -> None:
        def budget_bytes() -> int:
            return int((self.cluster.dir / "run/host0/memory-budget").read_text())

        guest = self.add_guest("web", 192, 40)
        guest.paged_bytes()
        reading = in_background(lambda: self.check_reads(guest, calls=48))
        samples = []
        while not wait([reading], 0.1).done:
            before, budget, after = guest.resident_bytes(), budget_bytes(), guest.resident_bytes()
            samples.append((min(before, after), budget))
        reading.result()
        wait_until(lambda: budget_bytes() == 40 * MIB, "the budget to fall again")
        self.assertLessEqual(max(held for held, _ in samples), max(budget for _, budget in samples), "the budget does not rise with it")
        self.assertFalse([held for held, budget in samples if held > budget], "it was briefly beyond the budget")


if __name__ == "__main__":
    unittest.main()
