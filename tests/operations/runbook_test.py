"""The runbook's blocks of commands lose no page when they are pasted twice, are interrupted, or lack a tool."""

import os
import shutil
import unittest
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.drive import Drive, needs_drives
from tests.harness.nbd_client import PAGE, NbdClient
from tests.harness.processes import is_running, wait_until
from tests.harness.runbook import commands_in, paste

HOST, SIZE = "host/0", 32 << 20
MISSING = "return 127"


class RunbookTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(pool_nodes=2, etcd_nodes=1, host_nvm=SIZE, pool_node_nvm=SIZE))
        self.uri, self.contents = self.cluster.add_vm("disk", "4MiB"), os.urandom(4 << 20)
        with NbdClient(self.uri) as disk:
            self.assertEqual(disk.write(0, self.contents), 0)

    def assert_pages_are_right(self) -> None:
        with NbdClient(self.uri) as disk:
            self.assertTrue(disk.read(0, len(self.contents)) == self.contents)


class FailingDrive(Drive):
    def __init__(self, contents: bytes, bad: range) -> None:
        super().__init__(len(contents))
        self.contents[:], self.bad = contents, bad

    def read(self, offset: int, length: int) -> bytes:
        if offset < self.bad.stop and offset + length > self.bad.start:
            raise OSError(5, "a bad block")
        return super().read(offset, length)


class Copying(RunbookTest):
    def setUp(self) -> None:
        super().setUp()
        self.cluster.kill(HOST)
        self.old, self.new = self.cluster.node(HOST).data / "nvm0", self.cluster.scratch / "new/nvm0"
        self.new.parent.mkdir()

    def copy(self, source: Path | None = None, **stand_ins: str) -> bool:
        commands = commands_in("Copying an NVM file to another disk")
        commands = commands.replace("/var/lib/tierswap/host/nvm0", str(source or self.old)).replace("/mnt/new", str(self.new.parent))
        return paste(commands, self.cluster, **{"systemctl": "true", **stand_ins}).returncode == 0

    def serve_from_the_copy(self) -> None:
        self.new.replace(self.old)
        self.cluster.restart(HOST)
        self.cluster.wait_healthy()
        self.assert_pages_are_right()

    def test_the_presets_come_along(self) -> None:
        preset = "vm", "preset", "3dd750ce-0910-44d0-9493-525c0be4e600", "--host=0"
        self.cluster.restart(HOST)
        self.cluster.wait_healthy()
        self.cluster.command(*preset, "--unpaged")
        before = self.cluster.command(*preset).stdout
        self.cluster.kill(HOST)
        self.assertTrue(self.copy())
        self.cluster.wipe(HOST)
        shutil.copytree(self.new.parent, self.old.parent, dirs_exist_ok=True)
        self.serve_from_the_copy()
        self.assertEqual(self.cluster.command(*preset).stdout, before)

    def test_a_second_run_leaves_the_copy_alone(self) -> None:
        self.assertEqual([self.copy(), self.copy()], [True, False])
        self.serve_from_the_copy()

    def test_no_copy_gets_its_name_if_a_tool_is_missing(self) -> None:
        for tool in "ddrescue", "systemctl", "rm", "chmod", "sync", "mv":
            self.assertEqual((tool, self.copy(**{tool: MISSING}), self.new.exists()), (tool, False, False))
        self.assertTrue(self.copy())
        self.serve_from_the_copy()

    def test_an_interrupted_copy_gets_no_name_and_is_not_mixed_with_a_later_one(self) -> None:
        self.assertFalse(self.copy(ddrescue='(ulimit -c 0 -f 2048; command ddrescue "$@")'))
        self.assertFalse(self.new.exists())
        self.cluster.restart(HOST)
        self.cluster.wait_healthy()
        self.cluster.kill(HOST)
        self.assertTrue(self.copy())
        self.assertTrue(self.new.read_bytes() == self.old.read_bytes())
        self.serve_from_the_copy()

    @needs_drives
    def test_a_bad_last_block_is_passed_over_and_a_drive_that_stops_answering_is_not(self) -> None:
        with FailingDrive(self.old.read_bytes(), range(2 << 20, SIZE)) as drive:
            self.assertEqual((self.copy(drive.file), self.new.exists()), (False, False))
        with FailingDrive(self.old.read_bytes(), range(SIZE - PAGE, SIZE)) as drive:
            self.assertTrue(self.copy(drive.file))
        self.serve_from_the_copy()

    def refuse_padded_copy(self, copied: int) -> None:
        self.old.replace(self.new)
        self.old.write_bytes(self.new.read_bytes()[:copied])
        os.truncate(self.old, SIZE)
        before = self.old.read_bytes()
        self.cluster.restart(HOST)
        wait_until(lambda: not is_running(self.cluster.nodes[HOST]["pid"]) or self.cluster.status()["healthy"], self.cluster.logs)
        self.assertIn("Nothing on it has been changed", self.cluster.node(HOST).log.read_text())
        self.assertTrue(self.old.read_bytes() == before)
        self.serve_from_the_copy()

    def test_a_host_refuses_an_empty_file_that_was_padded(self) -> None:
        self.refuse_padded_copy(0)

    def test_a_host_refuses_an_unfinished_copy_that_was_padded(self) -> None:
        self.refuse_padded_copy(2 << 20)

    def test_a_copy_that_lacks_only_its_last_block_is_whole(self) -> None:
        self.new.write_bytes(self.old.read_bytes()[:-PAGE])
        os.truncate(self.new, SIZE)
        self.serve_from_the_copy()


class Clearing(RunbookTest):
    def clear(self, **stand_ins: str) -> bool:
        return paste(commands_in("PAGES_LOST").replace("NAME", "disk"), self.cluster, **stand_ins).returncode == 0

    def test_it_spares_a_disk_that_is_in_use_and_succeeds_only_once_the_disk_is_clear(self) -> None:
        with NbdClient(self.uri):
            wait_until(lambda: self.cluster.vm("disk")["in_use"], "the client to be noticed")
            self.assertFalse(self.clear())
        self.assert_pages_are_right()
        wait_until(lambda: not self.cluster.vm("disk")["in_use"], "the client to go")
        for tool in "tierswap", "jq", "mktemp", "truncate", "nbdcopy":
            self.assertFalse(self.clear(**{tool: MISSING}), tool)
        self.assertTrue(self.clear())
        self.assertEqual(self.cluster.vm("disk")["used_bytes"], 0)


@needs_drives
class GivingUpADevice(RunbookTest):
    def test_the_advice_for_a_damaged_one_brings_the_host_back(self) -> None:
        drive, log = self.enterContext(Drive(SIZE)), self.cluster.node(HOST).log
        drive.give_to(self.cluster, HOST)
        drive.contents[2 * PAGE:-PAGE] = os.urandom(SIZE - 3 * PAGE)
        self.cluster.restart(HOST)
        wait_until(lambda: not is_running(self.cluster.nodes[HOST]["pid"]), self.cluster.logs)
        self.assertRegex(log.read_text(), "is damaged.*empty the data folder, and set any `nvm_device` to a blank drive")
        self.assertNotRegex(log.read_text(), "erase|blkdiscard")
        self.cluster.wipe(HOST)
        self.cluster.node(HOST).configure(nvm_device=self.enterContext(Drive(SIZE)).attach())
        self.cluster.restart(HOST)
        self.cluster.wait_healthy()


class Retiring(RunbookTest):
    def test_pasting_all_the_lines_at_once_gives_up_no_page(self) -> None:
        self.cluster.kill(HOST, "pool/0")
        for heading in "Retiring a host", "Retiring a pool node":
            self.assertNotEqual(paste(commands_in(heading).replace(" 3", " 0"), self.cluster).returncode, 0)
        self.cluster.restart(HOST, "pool/0")
        self.cluster.wait_healthy()
        self.assert_pages_are_right()


if __name__ == "__main__":
    unittest.main()
