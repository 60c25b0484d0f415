"""What a kill leaves of a growing NVM file is not taken for an unfinished copy."""

import os
import resource
import unittest

from tests.harness.nbd_client import PAGE
from tests.harness.processes import PATIENCE_S, is_running, run, wait_until
from tests.operations.runbook_test import HOST, SIZE, RunbookTest

GROWN = 2 * SIZE


class InterruptedGrowth(RunbookTest):
    def setUp(self) -> None:
        super().setUp()
        self.file = self.cluster.node(HOST).data / "nvm0"
        self.cluster.kill(HOST)
        with self.file.open("r+b") as file:  # In case that kill came between two superblocks.
            os.pwrite(file.fileno(), file.read(PAGE), SIZE - PAGE)
        self.cluster.node(HOST).configure(nvm=f"{GROWN >> 20}MiB")

    def starts(self) -> bool:
        self.cluster.restart(HOST)
        pid = self.cluster.nodes[HOST]["pid"]
        wait_until(lambda: not is_running(pid) or self.cluster.status()["healthy"], self.cluster.logs)
        return is_running(pid)

    def assert_serves(self) -> None:
        self.assertTrue(self.starts(), self.cluster.node(HOST).log.read_text())
        self.assert_pages_are_right()
        self.cluster.kill(HOST)

    def die_on_writing_at(self, offset: int) -> None:
        def limit() -> None:
            resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
            resource.setrlimit(resource.RLIMIT_FSIZE, (offset, offset))

        self.assertNotEqual(self.cluster.node(HOST).spawn(preexec_fn=limit).wait(PATIENCE_S), 0)

    def leave_the_end_unwritten(self) -> None:
        """As a kill during its growth did in release 0.2.0."""
        with self.file.open("ab") as file:
            file.write(bytes(3 << 20))
        os.truncate(self.file, GROWN)

    def test_a_second_kill_between_the_superblocks_costs_nothing(self) -> None:
        before = self.file.read_bytes()[:PAGE]
        self.leave_the_end_unwritten()
        self.die_on_writing_at(GROWN - PAGE)
        killed = self.file.read_bytes()
        self.assertTrue(killed[:PAGE] != before and killed[-PAGE:] == bytes(PAGE))
        self.file.write_bytes(killed[:SIZE])
        self.leave_the_end_unwritten()
        self.assert_serves()

    def test_nor_does_a_later_hole_in_the_last_block(self) -> None:
        self.leave_the_end_unwritten()
        self.assert_serves()
        run("fallocate", "--punch-hole", "--offset", GROWN - PAGE, "--length", PAGE, self.file)
        self.assert_serves()

    def test_a_copy_that_stops_behind_the_former_end_is_still_refused(self) -> None:
        self.assertTrue(self.starts())
        self.cluster.add_vm("later", "1MiB")
        self.cluster.kill(HOST)
        os.truncate(self.file, SIZE)
        self.leave_the_end_unwritten()
        self.assertFalse(self.starts())
        self.assertIn("its end was never written", self.cluster.node(HOST).log.read_text())


if __name__ == "__main__":
    unittest.main()
