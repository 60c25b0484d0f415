"""A program that is started with `<&- >&- 2>&-` gives those descriptors to none of its own files."""

import os
import unittest

from tests.harness.cluster import Cluster
from tests.harness.processes import TIERSWAP, run

WITHOUT_STREAMS = ["sh", "-c", 'exec "$@" <&- >&- 2>&-', "sh"]


class ClosedStreams(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(pool_nodes=2, etcd_nodes=1))

    def test_each_daemon_serves_and_logs_into_no_file_of_its_own(self) -> None:
        for name in "host/0", "pool/0", "etcd/0":
            self.cluster.nodes[name]["argv"][:0] = WITHOUT_STREAMS
            self.cluster.crash(name)
            for lock in self.cluster.node(name).configured_path("runtime").glob("*lock"):
                self.assertNotIn(b"is serving", lock.read_bytes())

    def test_a_hypervisor_has_all_three_so_that_its_ram_becomes_none_of_them(self) -> None:
        self.assert_hypervisor_has_all_three(WITHOUT_STREAMS, [])

    def test_it_has_them_although_its_start_script_closes_them(self) -> None:
        self.assert_hypervisor_has_all_three([], WITHOUT_STREAMS)

    def assert_hypervisor_has_all_three(self, around_run: list[str], under_run: list[str]) -> None:
        self.cluster.add_vm("vm", "64MiB")
        hypervisor, report = self.cluster.scratch / "qemu", self.cluster.scratch / "report"
        hypervisor.write_text(f'#!/bin/sh\nstreams=$(readlink /proc/$$/fd/0 /proc/$$/fd/1 /proc/$$/fd/2)\necho "$streams" >{report}\n')
        hypervisor.chmod(0o700)
        launcher = [str(TIERSWAP), "run", "vm", "--cluster", str(self.cluster.dir), "--resident", "32MiB", "--"]
        run(*around_run, *launcher, *under_run, hypervisor, "-m", "64M", check=False)
        self.assertEqual(report.read_text().split(), [os.devnull] * 3)


if __name__ == "__main__":
    unittest.main()
