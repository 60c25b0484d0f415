"""A power cut tears a write to the log of a standalone host's only etcd member."""

import os
import unittest

from tests.etcd.member_disks import MemberDiskTest
from tests.etcd.torn_write_test import LAST, SECTOR, record_around
from tests.harness.known_bugs import known_bug
from tests.harness.nbd_client import PAGE, NbdClient
from tests.harness.processes import wait_until

HOST, MEMBER = "host/0", "etcd/0"


class TornEtcdLog(MemberDiskTest):
    plan = {"pool_nodes": 0, "etcd_nodes": 1}

    def tear_a_write(self) -> None:
        """Leaves the member's files as if the power had failed before that write's sync, with all its sectors stored but the first."""
        self.stop(MEMBER)
        untouched = {file: file.read_bytes() for file in (self.database(MEMBER), self.data(MEMBER) / "member/seal")}
        self.cluster.restart(MEMBER)
        self.put(MEMBER, LAST)
        self.stop(MEMBER)
        log = self.log_file(MEMBER).read_bytes()
        entry = record_around(log, LAST)
        kept = range((entry.start // SECTOR + 1) * SECTOR, entry.stop)
        torn = log[:entry.start].ljust(kept.start, b"\0") + log[kept.start:kept.stop]
        for file, contents in {**untouched, self.log_file(MEMBER): torn.ljust(len(log), b"\0")}.items():
            file.write_bytes(contents)

    def is_healthy_unaided(self) -> bool:
        status = self.cluster.status()
        for problem in status["problems"]:
            self.assertFalse("an operator: etcd was restored" in str(problem), f"it waits for an order: {problem['advice']}")
        return bool(status["healthy"])

    @known_bug("H5", "it waits for an order: .*trust-disk")
    def test_the_host_serves_without_an_order(self) -> None:
        self.era()
        uri, page = self.cluster.add_vm("web"), os.urandom(PAGE)
        with NbdClient(uri) as disk:
            self.assertEqual(disk.write(0, page), 0)
        self.cluster.kill(HOST)
        self.tear_a_write()
        self.boot(MEMBER, HOST)
        wait_until(self.is_healthy_unaided, self.cluster.logs)
        with NbdClient(uri) as disk:
            self.assertEqual(disk.read(0, PAGE), page)


if __name__ == "__main__":
    unittest.main()
