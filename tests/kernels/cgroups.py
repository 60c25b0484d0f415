"""Paged guests in cgroups with a limit on memory. It makes cgroups, so it runs only in the emulated machine."""

import os
import unittest
from pathlib import Path

from tests.harness.bare_guests import MIB, BareGuest, BareGuestTest
from tests.harness.idle_qemu import QEMU
from tests.harness.processes import run, wait_until

TOP = Path("/sys/fs/cgroup")
RAM_MIB, LIMIT_MIB = 96, 96  # QEMU itself takes about 20 MiB of that.


class Sweeper(BareGuest):
    """Goes round its RAM but for the last MiB, so that it always gains from a loan."""

    steps = 0

    def step(self) -> int:
        """Returns the MiB that it holds then."""
        self._access(f"memset {self.steps % (RAM_MIB - 1) * MIB} {MIB} 0xaa")
        self.steps += 1
        return self.resident_bytes() // MIB


@unittest.skipUnless(Path("/job/command").exists(), "needs the emulated machine")
class LimitedGuest(BareGuestTest):
    def setUp(self) -> None:
        run("mount", "-t", "cgroup2", "none", TOP)
        self.addCleanup(run, "umount", TOP)
        self.parent = TOP / "machines"
        (own := self.parent / "web").mkdir(parents=True)
        for cgroup in TOP, self.parent:
            (cgroup / "cgroup.subtree_control").write_text("+memory")
        self.set_limit(LIMIT_MIB)
        self.start_cluster(pool_nodes=0, host_nvm="640MiB")
        self.add_guest("lender", 400, 400).monitor("query-status")
        self.cluster.command("vm", "set", "lender", "--min=16MiB")
        self.cluster.add_vm("web", size=f"{RAM_MIB}MiB")
        enter = "sh", "-c", f'echo $$ >{own}/cgroup.procs; exec "$@"', "sh"
        self.guest = self.enterContext(Sweeper(self.cluster, [*enter, *self.launcher("web", 24), QEMU, "-m", RAM_MIB]))

    def set_limit(self, mib: int) -> None:
        (self.parent / "memory.max").write_text(f"{mib}M")

    def test_it_borrows_only_what_an_ancestors_limit_leaves(self) -> None:
        self.guest.write(page := os.urandom(4096), (RAM_MIB - 1) * MIB)
        for _ in range(RAM_MIB):
            self.guest.step()
        wait_until(lambda: self.guest.step() >= 32, "it to borrow")
        charged = dict(line.split() for line in (self.parent / "memory.stat").read_text().splitlines())
        self.assertGreater(int(charged["shmem"]), 24 * MIB, "the guest pays for the pages that the daemon installs")
        self.assertLess(max(self.guest.step() for _ in range(32)), LIMIT_MIB - 32)
        self.assertIn("raise that cgroup's limit", self.cluster.command("vm", "unpage", "web", check=False).stderr)

        self.set_limit(2 * LIMIT_MIB)
        wait_until(lambda: self.guest.step() > LIMIT_MIB - 32, "it to borrow more")
        (self.parent / "memory.high").write_text(f"{LIMIT_MIB}M")
        wait_until(lambda: self.guest.resident_bytes() < (LIMIT_MIB - 40) * MIB, "it to repay")
        self.assertEqual(self.guest.read(len(page), (RAM_MIB - 1) * MIB), page)


if __name__ == "__main__":
    unittest.main()
