"""Stores that reach a guest's RAM through pinned pages, as a debugger's do, outlast evictions."""

import math
import os
import random
import shutil
import tempfile
import unittest
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.debugger import Debugger
from tests.harness.idle_qemu import EMULATOR, IdleQemu
from tests.harness.known_bugs import known_bug
from tests.harness.linux_guest import LinuxGuest, make_guest
from tests.harness.processes import run, wait_until
from tests.memory.old_kernel_test import UNIT_TESTS, initrd_with

RAM_BYTES = 32 << 20
# In a mount namespace of its own. The daemon then finds pins by moving pages.
WITHOUT_BTF = ["unshare", "--mount", "sh", "-c", '[ ! -d /sys/kernel/btf ] || mount -t tmpfs none /sys/kernel/btf && exec "$@"', "-"]
needs_btf = unittest.skipUnless(Path("/sys/kernel/btf/vmlinux").exists(), "the kernel has no BTF")


def without(*capabilities: str) -> list[str]:
    return ["setpriv", "--bounding-set=" + ",".join(f"-{name}" for name in capabilities)]


class PinnedStores(unittest.TestCase):
    @unittest.skipUnless(os.geteuid() == 0, "only root's daemon can find pins")
    def test_another_process_fills_the_ram(self) -> None:
        self.check_filling(resident="2304KiB")

    @unittest.skipUnless(os.geteuid() == 0, "only root's daemon can find pins")
    def test_also_if_it_pins_more_than_the_limit(self) -> None:
        cluster = self.check_filling(resident="1MiB", ram_bytes=8 << 20)
        wait_until(lambda: cluster.vm("web@0")["resident_bytes"] <= 1 << 20, "the guest to be within its limit again")

    def check_filling(self, resident: str, ram_bytes: int = RAM_BYTES) -> Cluster:
        cluster: Cluster = self.enterContext(Cluster(hosts=1, etcd_nodes=1, sharing="none", host_nvm="128MiB"))
        qemu = self.enterContext(IdleQemu(cluster, [EMULATOR, "-name", "web", "-m", f"{ram_bytes}B"], RESIDENT=resident))
        qemu.paged_bytes()
        debugger = Debugger(qemu.pid())
        debugger.write(0, written := random.randbytes(ram_bytes))
        self.assertEqual(debugger.count_wrong_pages(0, written), 0, "pages have lost their stores")
        return cluster

    @unittest.skipUnless(os.geteuid() == 0, "only root can drop a capability")
    def test_a_daemon_that_cannot_find_pins_pages_no_qemu(self) -> None:
        cluster = self.enterContext(Cluster(hosts=1, etcd_nodes=1))
        host = cluster.nodes["host/0"]
        usual = host["argv"]
        for capability, confinement in (("sys_nice", WITHOUT_BTF), ("sys_admin", WITHOUT_BTF),
                                        ("bpf", without("sys_admin")), ("perfmon", without("sys_admin"))):
            cluster.kill("host/0")
            host["argv"] = [*confinement, *without(capability), *usual]
            cluster.restart("host/0")
            with IdleQemu(cluster, [EMULATOR, "-name", "web", "-m", 32]) as qemu:
                self.assertIn(f"CAP_{capability.upper()}", qemu.refusal())

    def check_under(self, confinement: list[str], tests: str = "PinnedStore.*") -> None:
        unit_test = run(*confinement, UNIT_TESTS, f"--gtest_filter={tests}", check=False)
        if "SKIPPED" in unit_test.stdout:
            self.skipTest("holding a pin needs userfaultfd and CAP_SYS_PTRACE")
        self.assertEqual(unit_test.returncode, 0, unit_test.stdout)

    @unittest.skipUnless(os.geteuid() == 0, "only root can hold a pin")
    @needs_btf
    def test_a_pin_is_found_without_the_right_to_move_pages(self) -> None:
        self.check_under(without("sys_nice"))

    @unittest.skipUnless(os.geteuid() == 0, "only root can hold a pin")
    @needs_btf
    def test_a_pin_is_found_without_the_right_to_see_frames(self) -> None:
        self.check_under(without("sys_admin"))

    @unittest.skipUnless(os.geteuid() == 0, "only root can hold a pin")
    def test_a_pin_is_found_without_btf(self) -> None:
        self.check_under(WITHOUT_BTF, "PinnedStore.*:PinFinderTest.*")

    def boot_oldest_kernel(self) -> LinuxGuest:
        make_guest()
        scratch = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (scratch / "root").mkdir()
        shutil.copy("/usr/bin/chrt", scratch / "root")
        machine: LinuxGuest = self.enterContext(LinuxGuest(scratch, 512, ["-initrd", initrd_with(UNIT_TESTS, scratch)]))
        machine.expect("Linux 6.1.")
        return machine

    def check_on_oldest_kernel(self, suite: str, tests: int = 1) -> None:
        """On a busy machine, each emulated move can take a fifth of a second. So only the job's own limit bounds the wait."""
        machine = self.boot_oldest_kernel()
        machine.shell(f"/unit_tests --gtest_brief=1 --gtest_filter='{suite}.*' >log 2>&1; tail -20 log; grep -q 'PASSED.* {tests} test' log", math.inf)

    def test_a_pin_is_found_on_the_oldest_kernel_too(self) -> None:
        self.check_on_oldest_kernel("PinnedStore", 2)

    def test_a_page_that_the_oldest_kernel_moves_is_no_hole(self) -> None:
        self.check_on_oldest_kernel("PageHolder")

    def test_references_are_counted_on_the_oldest_kernel_too(self) -> None:
        self.check_on_oldest_kernel("ReferenceCounterTest", 4)

    def test_evictions_go_on_beside_a_busy_real_time_thread(self) -> None:
        self.check_beside_real_time_thread(self.boot_oldest_kernel())

    @known_bug("N1595", "evictions wait for the real-time thread")
    def test_they_do_so_without_btf_too(self) -> None:
        machine = self.boot_oldest_kernel()
        machine.shell("mount -t tmpfs none /sys/kernel/btf")
        self.check_beside_real_time_thread(machine)

    def check_beside_real_time_thread(self, machine: LinuxGuest) -> None:
        """The machine is emulated, so that the thread holds up nothing else."""
        paging = "/unit_tests --gtest_filter=PagerTest.PagesComeBackAndTheLimitHolds >log"
        machine.shell(f"taskset -p 1 $$ && {paging} && grep -q ' OK ' log && rm log")
        machine.shell("echo -1 >/proc/sys/kernel/sched_rt_runtime_us")  # As on a host for real-time guests.
        spin = "while :; do printf %4096s >>/tmp/pages; i=0; while [ $((i += 1)) -lt 100 ]; do :; done; done"
        machine.shell(f"taskset 2 /chrt --fifo 1 sh -c '{spin}' & until [ -s /tmp/pages ]; do sleep 1; done")
        machine.type(f"{paging} & for i in $(seq 30); do sleep 1; grep -q ' OK ' log && break; done; echo passed: $(grep -c ' OK ' log)")
        self.assertIn("passed: 1", machine.expect("passed: "), "evictions wait for the real-time thread")


if __name__ == "__main__":
    unittest.main()
