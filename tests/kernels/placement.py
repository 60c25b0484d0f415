"""Where a guest's pages lie: on which NUMA node, or in the host's own swap. It changes the emulated machine's cgroups and swap.

    python3 -m tests.kernels.boot 6.12 --nodes=2 -- python3 -m unittest tests.kernels.placement
"""

import ctypes
import os
import unittest
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.memory_guest import PAGE, MemoryGuest, libc
from tests.harness.processes import run, wait_until
from tests.memory.old_kernel_test import UNIT_TESTS
from tests.memory.pinned_store_test import WITHOUT_BTF

SYS_MOVE_PAGES = 279
CGROUPS = Path("/sys/fs/cgroup")
PAGES, LIMIT = 1024, 512


@unittest.skipUnless(Path("/job/command").exists(), "needs the emulated machine")
class Placement(unittest.TestCase):
    def pass_unit_tests(self, names: str, *confinement: str) -> None:
        said = run(*confinement, UNIT_TESTS, f"--gtest_filter={names}").stdout
        self.assertRegex(said, r"PASSED  \] [1-9]")
        self.assertNotIn("SKIPPED", said)

    def test_moving_pages_finds_pins_and_leaves_each_page_on_its_node(self) -> None:
        self.pass_unit_tests("PinnedStore.*:PinFinderTest.*:VictimsPlace.EachStaysOnItsNode", *WITHOUT_BTF)

    def test_pages_follow_the_guests_policy(self) -> None:
        self.pass_unit_tests("GuestPolicy.*")

    def test_a_victim_that_the_kernel_has_swapped_out_can_be_evicted(self) -> None:
        (swap := Path("/swap-for-tests")).write_bytes(bytes(16 << 20))
        self.addCleanup(swap.unlink)
        run("mkswap", swap)
        run("swapon", swap)
        self.addCleanup(run, "swapoff", swap)
        self.pass_unit_tests("VictimsPlace.InTheKernelsSwapIsNoPin")

    def test_new_and_returning_pages_follow_the_guests_cpuset(self) -> None:
        cluster = self.enterContext(Cluster(sharing="none", etcd_nodes=1, pool_nodes=0))
        cluster.add_vm("web", size=PAGES * PAGE)
        run("mount", "-t", "cgroup2", "none", CGROUPS)
        (CGROUPS / "cgroup.subtree_control").write_text("+cpuset")
        (group := CGROUPS / "web").mkdir()
        (group / "cgroup.procs").write_text(str(os.getpid()))
        self.addCleanup((CGROUPS / "cgroup.procs").write_text, str(os.getpid()))
        (group / "cpuset.mems").write_text("1")
        guest = MemoryGuest(cluster.vm("web")["memory_socket"], PAGES, LIMIT)
        self.addCleanup(guest.close)

        def nodes_in_a_lap() -> set[int]:
            nodes = set()
            for page in range(PAGES):
                guest.write(page, os.urandom(PAGE))
                address, node = ctypes.c_void_p(guest.address + page * PAGE), ctypes.c_int(-1)
                libc.syscall(SYS_MOVE_PAGES, 0, ctypes.c_long(1), ctypes.byref(address), None, ctypes.byref(node), 0)
                nodes.add(node.value)
            return {node for node in nodes if node >= 0}  # A page may have left again.

        for _ in range(3):
            self.assertEqual(nodes_in_a_lap(), {1})
        for node in 0, 1:
            (group / "cpuset.mems").write_text(str(node))
            wait_until(lambda: nodes_in_a_lap() == {node}, "the pages to follow a change")


if __name__ == "__main__":
    unittest.main()
