"""Runs the pager's unit tests on Debian 12's kernel, Linux 6.1, whatever kernel this machine has."""

import re
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

from tests.harness.linux_guest import FILES, LinuxGuest, make_guest
from tests.harness.processes import TIERSWAP, run

UNIT_TESTS = Path(TIERSWAP).parent / "unit_tests"
SUITES = "PagerTest.*:MemoryEndpointTest.*:LimitsTest.*:CoreHandoffTest.*"
SHARDS = 6  # Together they take two minutes of a core, which on a busy machine is more than the wait for one command.


def initrd_with(program, scratch):
    """The guest's initrd, followed by an archive of the program and its libraries. The kernel unpacks both."""
    root, initrd = scratch / "root", scratch / "initrd"
    for library in re.findall(r"(/\S+) \(0x", run("ldd", program).stdout):
        (root / library[1:]).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(library, root / library[1:])
    run("strip", "-o", root / Path(program).name, program)  # With its symbols, it would not fit the guest's memory.
    (root / "tmp").mkdir()
    names = "\n".join(str(path.relative_to(root)) for path in sorted(root.rglob("*")))
    archive = subprocess.check_output([FILES / "busybox", "cpio", "-o", "-H", "newc"], input=names.encode(), cwd=root, stderr=subprocess.DEVNULL)
    initrd.write_bytes((FILES / "initrd").read_bytes() + archive)
    return initrd


class OldKernel(unittest.TestCase):
    def boot(self) -> LinuxGuest:
        make_guest()
        scratch = Path(self.enterContext(tempfile.TemporaryDirectory()))
        guest: LinuxGuest = self.enterContext(LinuxGuest(scratch, 512, ["-initrd", initrd_with(UNIT_TESTS, scratch)]))
        guest.expect("Linux 6.1.")
        return guest

    def test_a_process_in_a_frozen_cgroup_counts_as_stopped(self) -> None:
        guest = self.boot()
        ask = "/unit_tests --gtest_also_run_disabled_tests --gtest_filter='StoppedGuestTest.*' | grep"
        guest.shell("mount -t cgroup2 none /sys/fs/cgroup && cd /sys/fs/cgroup && mkdir -p domain/emulator")
        guest.shell("sleep 9999 & export PROCESS=$!; echo $PROCESS >domain/emulator/cgroup.procs")
        guest.shell(f"{ask} '1 FAILED'")
        guest.shell("echo 1 >domain/cgroup.freeze && until grep -q 'frozen 1' domain/emulator/cgroup.events; do sleep 1; done")
        guest.shell(f"{ask} 'PASSED.* 1 test'")

    def test_paging_and_tracking_are_right(self):
        guest = self.boot()
        for shard in range(SHARDS):
            guest.shell(f"export GTEST_TOTAL_SHARDS={SHARDS} GTEST_SHARD_INDEX={shard}")
            guest.shell(f"/unit_tests --gtest_brief=1 --gtest_filter='{SUITES}' >log 2>&1; status=$?; tail -40 log; [ $status = 0 ]")
            guest.shell("grep -q 'PASSED.* [1-9]' log && ! grep SKIPPED log")


if __name__ == "__main__":
    unittest.main()
