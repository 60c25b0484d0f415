"""The file in which a hypervisor believes its paged RAM to be never passes for that RAM."""

import os
import re
import subprocess
import unittest
from pathlib import Path

from tests.harness.bare_guests import MIB, BareGuestTest
from tests.harness.idle_qemu import QEMU, IdleQemu
from tests.harness.processes import compile_c, run
from tests.hypervisors.direct_io_test import PagedTest


class EmptyFile(PagedTest):
    """The checks themselves are in passes_ram_on.c."""

    def setUp(self) -> None:
        self.start("8MiB", "2MiB", host_nvm="64MiB")
        self.program = compile_c("hypervisors/passes_ram_on.c", self.cluster.scratch / "passes_ram_on")

    def leave_by(self, way: str, check: bool = True) -> subprocess.CompletedProcess[str]:
        return run(*self.launcher, self.program, way, check=check)

    def test_a_live_update_fails_and_the_ram_stays(self) -> None:
        self.assertIn("cpr-exec cannot be used with paged RAM", self.leave_by("execvp").stderr)

    def test_a_program_that_inherits_the_file_some_other_way_does_not_run_on_it(self) -> None:
        ended = self.leave_by("execve", check=False)
        self.assertEqual((ended.returncode, ended.stdout), (1, ""))
        self.assertIn("its file is sealed", ended.stderr)

    def test_no_qemu_takes_over_from_one_that_was_allowed_its_live_update(self) -> None:
        ended = run("env", "QEMU_CPR_EXEC_STATE=9", *self.launcher, self.program, "balloon", check=False)
        self.assertNotEqual(ended.returncode, 0)
        self.assertIn("cpr-exec cannot be used with paged RAM", ended.stderr)

    def test_it_is_not_sent_to_another_process(self) -> None:
        self.assertIn("vhost-user cannot be used with paged RAM", self.leave_by("sendmsg").stderr)

    def test_a_peer_can_neither_read_nor_map_it(self) -> None:
        self.leave_by("peer")

    def test_a_balloon_still_frees_pages(self) -> None:
        self.leave_by("balloon")


class SecondQemu(BareGuestTest):
    def test_it_cannot_share_the_ram_through_proc(self) -> None:
        """It would run a migration with x-ignore-shared on blank RAM."""
        self.start_cluster()
        self.cluster.add_vm("web", size="32MiB")
        machine = "-machine", "pc,memory-backend=ram", "-object"
        backing = f"memory-backend-file,id=ram,size={32 * MIB},share=on,mem-path="
        paged = self.enterContext(IdleQemu(self.cluster, [*self.launcher("web", 8), QEMU, "-m", 32, *machine, backing + "/dev/shm"]))
        paged.monitor("query-status")
        [file] = [fd for fd in Path(f"/proc/{paged.pid()}/fd").iterdir() if re.search("qemu_back_mem|not-the-ram", os.readlink(fd))]
        second = self.enterContext(IdleQemu(self.cluster, [QEMU, "-m", 32, *machine, backing + str(file)]))
        self.assertIn("unable to map backing store", second.refusal())


if __name__ == "__main__":
    unittest.main()
