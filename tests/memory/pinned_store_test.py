"""Stores that reach a guest's RAM through pinned pages, as a debugger's do, outlast evictions."""

import ctypes
import os
import random
import struct
import tempfile
import unittest
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.idle_qemu import EMULATOR, IdleQemu
from tests.harness.linux_guest import LinuxGuest, make_guest
from tests.harness.memory_guest import PAGE, libc
from tests.memory.old_kernel_test import UNIT_TESTS, initrd_with

RAM_BYTES, CALL_BYTES = 32 << 20, 2 << 20


class PinnedStores(unittest.TestCase):
    @unittest.skipUnless(os.geteuid() == 0, "only root's daemon can find pins")
    def test_another_process_fills_the_ram(self) -> None:
        cluster = self.enterContext(Cluster(hosts=1, etcd_nodes=1, sharing="none", host_nvm="128MiB"))
        qemu = self.enterContext(IdleQemu(cluster, [EMULATOR, "-name", "web", "-m", f"{RAM_BYTES}B"], RESIDENT="2304KiB"))
        qemu.paged_bytes()
        maps = Path(f"/proc/{qemu.pid()}/maps").read_text().splitlines()
        ram = next(int(line.partition("-")[0], 16) for line in maps if "tierswap-guest" in line)

        def transfer(call: str, contents: bytes) -> bytes:
            buffer = ctypes.create_string_buffer(contents, RAM_BYTES)
            for offset in range(0, RAM_BYTES, CALL_BYTES):
                ours, theirs = (struct.pack("PN", start + offset, CALL_BYTES) for start in (ctypes.addressof(buffer), ram))
                self.assertEqual(libc[call](qemu.pid(), ours, ctypes.c_long(1), theirs, ctypes.c_long(1), ctypes.c_long(0)), CALL_BYTES)
            return buffer.raw

        written = transfer("process_vm_writev", random.randbytes(RAM_BYTES))
        found = transfer("process_vm_readv", b"")
        self.assertEqual(sum(found[at:at + PAGE] != written[at:at + PAGE] for at in range(0, RAM_BYTES, PAGE)), 0, "pages have lost their stores")

    def test_a_pin_is_found_on_the_oldest_kernel_too(self) -> None:
        make_guest()
        scratch = Path(self.enterContext(tempfile.TemporaryDirectory()))
        machine = self.enterContext(LinuxGuest(scratch, 512, ["-initrd", initrd_with(UNIT_TESTS, scratch)]))
        machine.expect("Linux 6.1.")
        machine.shell("/unit_tests --gtest_brief=1 --gtest_filter='PinnedStore.*' >log 2>&1; tail -20 log; grep -q 'PASSED.* 1 test' log")


if __name__ == "__main__":
    unittest.main()
