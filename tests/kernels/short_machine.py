"""Real QEMUs in an emulated machine that a test makes short of memory. Each test leaves the machine as it found it."""

import contextlib
import ctypes
import mmap
import os
import re
import sys
import tempfile
import unittest
from collections.abc import Sequence
from pathlib import Path

from tests.harness.bare_guests import MIB, BareGuest, BareGuestTest, in_background
from tests.harness.cluster import Cluster
from tests.harness.idle_qemu import QEMU
from tests.harness.memory_guest import libc
from tests.harness.processes import run, wait_until

CGROUPS = Path("/sys/fs/cgroup")
SYS_SET_MEMPOLICY = 238
MPOL_DEFAULT, MPOL_BIND, MPOL_INTERLEAVE = 0, 2, 3
MAP_LOCKED = 0x2000
MOST_RAM_PER_DUMP_MIB = 8
AS_NUMACTL = f"""import ctypes, os, sys
nodes = ctypes.c_ulong(int(sys.argv[2]))
assert ctypes.CDLL(None).syscall({SYS_SET_MEMPOLICY}, int(sys.argv[1]), ctypes.byref(nodes), 64) == 0
os.execvp(sys.argv[3], sys.argv[3:])"""


def kills() -> int:
    return int(re.findall(r"oom_kill (\d+)", Path("/proc/vmstat").read_text())[0])


def free_mib_on(node: int) -> int:
    """With the cache that Linux can drop."""
    text = Path(f"/sys/devices/system/node/node{node}/meminfo").read_text()
    return sum(map(int, re.findall(r"(?:MemFree|ctive\(file\)):\s*(\d+)", text))) // 1024


def shared_mib_on(node: int) -> int:
    """Paged RAM is among that, whether or not its guest has it mapped."""
    return int(re.findall(r"Shmem:\s*(\d+)", Path(f"/sys/devices/system/node/node{node}/meminfo").read_text())[0]) // 1024


def with_policy(mode: int, *nodes: int) -> list[object]:
    """The start of a command that runs as under numactl."""
    return [sys.executable, "-Sc", AS_NUMACTL, mode, sum(1 << node for node in nodes)]


def inside(cgroup: Path) -> list[object]:
    return ["sh", "-c", f'echo $$ >{cgroup}/cgroup.procs && exec "$@"', "sh"]


class Guest(BareGuest):
    """It has a machine, so the host counts it if it is unpaged. Its first MiB is not all RAM, and is left alone."""

    MACHINE = "-machine", "microvm"

    def __init__(self, cluster: Cluster, name: str, mib: int, command: Sequence[object]) -> None:
        super().__init__(cluster, command)
        self.name, self.mib, self._scratch = name, mib, cluster.scratch

    def _byte_of(self, mib: int) -> int:
        return (sum(self.name.encode()) + mib) % 255 + 1

    def fill_all(self) -> None:
        for mib in range(1, self.mib):
            self.fill(MIB, self._byte_of(mib), mib * MIB)

    def wrong_mibs(self) -> list[int]:
        """Compares every byte."""
        wrong = []
        with tempfile.NamedTemporaryFile(dir=self._scratch) as dump:
            for first in range(1, self.mib, MOST_RAM_PER_DUMP_MIB):
                part = range(first, min(first + MOST_RAM_PER_DUMP_MIB, self.mib))
                self.monitor("pmemsave", val=first * MIB, size=len(part) * MIB, filename=dump.name)
                with open(dump.name, "rb") as saved:
                    wrong += [mib for mib in part if saved.read(MIB) != bytes([self._byte_of(mib)]) * MIB]
        return wrong


@unittest.skipUnless(Path("/job/command").exists(), "needs the emulated machine")
class ShortMachineTest(BareGuestTest):
    nvm = "384MiB"  # It bounds the loans. Writing it out is most of the set-up.

    def setUp(self) -> None:
        run("mount", "-t", "cgroup2", "none", CGROUPS)
        self.addCleanup(run, "umount", CGROUPS)
        (CGROUPS / "cgroup.subtree_control").write_text("+cpuset +memory")
        self.start_cluster(sharing="machine", pool_nodes=0, host_nvm=self.nvm, overbook=4)
        self.restart_host(shield=True)
        self.kills_before = kills()

    def new_kills(self) -> int:
        return kills() - self.kills_before

    def cgroup(self, name: str, settings: dict[str, object] | None = None) -> Path:
        folder = CGROUPS / name
        (folder.parent / "cgroup.subtree_control").write_text("+cpuset +memory")
        folder.mkdir()
        self.addCleanup(folder.rmdir)
        self.addCleanup(wait_until, lambda: "populated 0" in (folder / "cgroup.events").read_text(), f"{name} to be empty")
        for file, value in (settings or {}).items():
            (folder / file).write_text(str(value))
        return folder

    def leave_on_node(self, node: int, mib: int) -> contextlib.ExitStack:
        """Another program takes the rest, until the result is closed."""
        held = self.enterContext(contextlib.ExitStack())
        held.callback(os.close, ballast := os.memfd_create("ballast"))
        self.assertEqual(libc.syscall(SYS_SET_MEMPOLICY, MPOL_BIND, ctypes.byref(ctypes.c_ulong(1 << node)), 64), 0)
        os.posix_fallocate(ballast, 0, max(free_mib_on(node) - mib, 1) * MIB)
        self.assertEqual(libc.syscall(SYS_SET_MEMPOLICY, MPOL_DEFAULT, None, 0), 0)
        return held

    def lock_all_code(self) -> None:
        """Otherwise a full machine reads its programs again and again, and takes minutes to run out."""
        with contextlib.ExitStack() as files:
            mapped = set()
            for maps in Path("/proc").glob("[0-9]*/maps"):
                with contextlib.suppress(OSError):
                    mapped.update(re.findall(r" r-xp .* (/\S+)$", maps.read_text(), re.MULTILINE))
            for path in filter(os.path.exists, mapped):
                self.enterContext(mmap.mmap(files.enter_context(open(path, "rb")).fileno(), 0, mmap.MAP_SHARED | MAP_LOCKED, mmap.PROT_READ))

    def start(self, name: str, mib: int, entitled_mib: int | None, under: Sequence[object] = (), bound_to: int | None = None) -> Guest:
        """Without an entitlement it is a stock QEMU. A paged guest has a domain's quota. It does not wait for QEMU."""
        launcher = []
        if entitled_mib is not None:
            self.cluster.add_vm(name, size=mib * MIB, quota=(mib - entitled_mib + mib // 8) * MIB)
            launcher = self.launcher(name, entitled_mib)
        binding = "" if bound_to is None else f",host-nodes={bound_to},policy=bind"
        ram = "-m", mib, "-object", f"memory-backend-ram,id=ram,size={mib}M{binding}", "-machine", "memory-backend=ram"
        return self.enterContext(Guest(self.cluster, name, mib, [*under, *launcher, QEMU, "-name", name, *ram]))

    def boot_guest(self, name: str, mib: int, entitled_mib: int | None, under: Sequence[object] = (), bound_to: int | None = None) -> Guest:
        guest = self.start(name, mib, entitled_mib, under, bound_to)
        self.assertEqual(guest.failure(), "")
        return guest

    def fill_together(self, guests: Sequence[Guest]) -> list[Guest]:
        """Returns those that have lived."""
        outcomes = [(guest, in_background(guest.fill_all)) for guest in guests]
        return [guest for guest, outcome in outcomes if outcome.exception() is None]

    def assert_all_live(self, *guests: Guest) -> None:
        self.assertEqual((self.new_kills(), [guest.name for guest in guests if guest.failure()]), (0, []))
        for guest in guests:
            self.assertEqual(guest.wrong_mibs(), [], guest.name)
        self.assertEqual(self.new_kills(), 0)
