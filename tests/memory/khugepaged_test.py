"""On Linux 6.1, khugepaged fills the holes of a file with zeros. So it must never find a guest's memory, whatever the machine's settings."""

import tempfile
import unittest
from pathlib import Path

from tests.harness.linux_guest import LinuxGuest, make_guest
from tests.memory.old_kernel_test import UNIT_TESTS, initrd_with

SETTINGS, TRACING = "/sys/kernel/mm/transparent_hugepage", "/sys/kernel/tracing"


class Khugepaged(unittest.TestCase):
    def test_it_never_scans_paged_memory_on_an_old_kernel(self) -> None:
        make_guest()
        scratch = Path(self.enterContext(tempfile.TemporaryDirectory()))
        machine = self.enterContext(LinuxGuest(scratch, 768, ["-initrd", initrd_with(UNIT_TESTS, scratch)]))
        machine.expect("Linux 6.1.")
        machine.shell(f"mount -t tracefs none {TRACING} && echo 1 >{TRACING}/events/huge_memory/mm_khugepaged_scan_file/enable")
        machine.shell(f"echo madvise >{SETTINGS}/enabled && echo 0 >{SETTINGS}/khugepaged/scan_sleep_millisecs && pidof khugepaged")
        for setting in "always", "within_size", "force":
            with self.subTest(setting):
                machine.shell(f"echo {setting} >{SETTINGS}/shmem_enabled && echo >{TRACING}/trace")
                machine.shell("/unit_tests --gtest_brief=1 --gtest_filter='WholeGuestTest.RangesAreEvicted*' >log 2>&1; tail -20 log; "
                              "grep -q 'PASSED.* 1 test' log")
                machine.shell(f"! grep -m 3 tierswap-guest {TRACING}/trace")


if __name__ == "__main__":
    unittest.main()
