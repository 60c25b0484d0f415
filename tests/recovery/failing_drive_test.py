"""A host whose drive fails or hangs says so, and admits no VM until it works again."""

import json
import os
import unittest
from unittest import mock

from tests.harness.cluster import Cluster
from tests.harness.nbd_client import PAGE, WRITE, NbdClient
from tests.harness.processes import compile_c, wait_until
from tests.operations.operator_test import fetch


class FailingDrive(unittest.TestCase):
    def check_closed_during(self, variable: str, fault: str) -> None:
        cluster = self.enterContext(Cluster(etcd_nodes=1))
        uri, switch = cluster.add_vm("first"), cluster.scratch / "switch"
        shim = compile_c("harness/disk.c", cluster.scratch / "disk.so", "-shared", "-fPIC")
        cluster.kill("host/0")
        with mock.patch.dict(os.environ, {variable: str(switch)}, LD_PRELOAD=str(shim), DISK_COUNTS=str(cluster.scratch / "counts"), NO_IO_URING="1"):
            cluster.restart("host/0")
        cluster.wait_healthy()
        disk = self.enterContext(NbdClient(uri))
        switch.touch()
        disk.send(WRITE, 0, PAGE, b"x" * PAGE)

        def health() -> tuple[int, str]:
            return fetch(cluster.nodes["host/0"]["metrics"], "/health")

        wait_until(lambda: health()[0] == 503 and fault in health()[1], cluster.logs)
        wait_until(lambda: "HOST_DISK_FAILED" in [problem["code"] for problem in cluster.status()["problems"]], cluster.logs)
        self.assertEqual(json.loads(cluster.command("host", "ls", "--json").stdout)[0]["room_bytes"], 0)
        refusal = cluster.command("vm", "add", "second", "--host=0", "--size=1MiB", "--quota=1MiB", check=False)
        self.assertIn(f"the disk of host/0 {fault}", refusal.stderr)
        switch.unlink()
        wait_until(lambda: health()[0] == 200, cluster.logs)
        self.assertEqual(disk.reply(), 0)
        cluster.add_vm("second")

    def test_a_drive_that_hangs(self) -> None:
        self.check_closed_during("DISK_HANGS", "does not finish a write")

    def test_a_drive_that_fails_its_reads(self) -> None:
        self.check_closed_during("DISK_FAILS", "fails many reads")


if __name__ == "__main__":
    unittest.main()
