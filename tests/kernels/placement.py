"""Where a guest's pages lie: on which NUMA node, or in the host's own swap. It changes the emulated machine's cgroups and swap.

    python3 -m tests.kernels.boot 6.12 --nodes=2 -- python3 -m unittest tests.kernels.placement
"""

import ctypes
import mmap
import os
import re
import unittest
from pathlib import Path

from tests.harness.bare_guests import MIB
from tests.harness.cluster import Cluster
from tests.harness.memory_guest import PAGE, MemoryGuest, libc, map_aligned, sealed_memfd
from tests.harness.processes import run, wait_until
from tests.kernels.short_machine import shared_mib_on
from tests.memory.old_kernel_test import UNIT_TESTS
from tests.memory.pinned_store_test import WITHOUT_BTF

SYS_MBIND, SYS_MOVE_PAGES = 237, 279
MPOL_BIND = 2
CGROUPS = Path("/sys/fs/cgroup")
PAGES, LIMIT = 1024, 512


def free_bytes_on_node(node: int) -> int:
    """With the cache that Linux can drop."""
    text = Path(f"/sys/devices/system/node/node{node}/meminfo").read_text()
    return 1024 * sum(map(int, re.findall(r"(?:MemFree|ctive\(file\)):\s*(\d+)", text)))


def node_of(address: int) -> int:
    """Negative if no page is mapped there."""
    node = ctypes.c_int(-1)
    libc.syscall(SYS_MOVE_PAGES, 0, ctypes.c_long(1), ctypes.byref(ctypes.c_void_p(address)), None, ctypes.byref(node), 0)
    return node.value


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

    def test_a_guest_that_is_bound_to_a_node_leaves_that_node_its_reserve(self) -> None:
        cluster = self.enterContext(Cluster(sharing="machine", etcd_nodes=1, pool_nodes=0, host_nvm="416MiB"))
        node_1 = ctypes.c_ulong(0b10)

        def bind(address: int, size: int) -> None:
            words = map(ctypes.c_long, (address, size, MPOL_BIND, ctypes.addressof(node_1), 64, 0))
            self.assertEqual(libc.syscall(SYS_MBIND, *words), 0)

        # An unpaged program leaves the node 352 MiB, and the machine far more.
        other = self.enterContext(mmap.mmap(-1, free_bytes_on_node(1) - 352 * MIB, mmap.MAP_PRIVATE))
        bind(start := ctypes.addressof(ctypes.c_char.from_buffer(other)), len(other))
        ctypes.memset(start, 1, len(other))
        cluster.add_vm("web", size=320 * MIB)
        bind(map_aligned(memory := sealed_memfd(320 * MIB), 320 * MIB), 320 * MIB)
        guest = MemoryGuest(cluster.vm("web")["memory_socket"], 320 * MIB // PAGE, LIMIT, memory=memory)
        self.addCleanup(guest.close)
        before = shared_mib_on(1)
        for page in range(guest.pages):
            guest.write(page, b"full" * (PAGE // 4))
        on_node_1 = shared_mib_on(1) - before
        self.assertTrue(64 < on_node_1 < 224, on_node_1)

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
                nodes.add(node_of(guest.address + page * PAGE))
            return {node for node in nodes if node >= 0}  # A page may have left again.

        for _ in range(3):
            self.assertEqual(nodes_in_a_lap(), {1})
        for node in 0, 1:
            (group / "cpuset.mems").write_text(str(node))
            wait_until(lambda: nodes_in_a_lap() == {node}, "the pages to follow a change")


if __name__ == "__main__":
    unittest.main()
