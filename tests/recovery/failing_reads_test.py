"""A host's disk fails every read for a while, so its pages cannot be moved to the pool."""

import os
import re
import threading
import unittest
from unittest import mock

from tests.harness.cluster import Cluster
from tests.harness.nbd_client import NbdClient
from tests.harness.processes import compile_c, wait_until

FAILING_S = 12
MIB = 1 << 20


class RemovalBesideAFailedDisk(unittest.TestCase):
    def test_pool_rm_says_that_pages_may_be_lost(self):
        cluster = self.enterContext(Cluster(etcd_nodes=1, pool_nodes=4, host_dram=0, host_nvm="8MiB"))
        switch, shim = cluster.scratch / "failing", compile_c("harness/disk.c", cluster.scratch / "disk.so", "-shared", "-fPIC")
        with mock.patch.dict(os.environ, LD_PRELOAD=str(shim), DISK_FAILS=str(switch), DISK_COUNTS=str(cluster.scratch / "counts"),
                             NO_IO_URING="1"):
            cluster.kill("pool/2")
            cluster.restart("pool/2")
        cluster.wait_healthy()
        with NbdClient(cluster.add_vm("vm", "32MiB")) as disk:
            for offset in range(0, 32 * MIB, MIB):
                self.assertEqual(disk.write(offset, os.urandom(MIB)), 0)
        cluster.wait_healthy()
        switch.touch()
        cluster.kill("pool/3")
        wait_until(lambda: "POOL_DISK_FAILED" in str(cluster.status()["problems"]), "the disk to be reported")
        refusal = cluster.command("pool", "rm", 3, check=False).stderr
        self.assertRegex(refusal, "Copies on .*pool/2.* may be unreadable")
        self.assertNotIn("No host that answered has a page without a copy", refusal)


class FullHost(unittest.TestCase):
    def test_no_write_is_refused(self):
        cluster = self.enterContext(Cluster(etcd_nodes=1, host_dram=0, host_nvm="8MiB"))
        uri, config, switch = cluster.add_vm("vm"), cluster.config("host/0"), cluster.scratch / "failing"
        shim = compile_c("harness/disk.c", cluster.scratch / "disk.so", "-shared", "-fPIC")
        cluster.kill("host/0")
        config.write_text(re.sub(r"(?m)^write_timeout_s = .*$", "write_timeout_s = 5", config.read_text()))
        with mock.patch.dict(os.environ, LD_PRELOAD=str(shim), DISK_FAILS=str(switch), DISK_COUNTS=str(cluster.scratch / "counts"),
                             NO_IO_URING="1"):
            cluster.restart("host/0")
        cluster.wait_healthy()

        disk = self.enterContext(NbdClient(uri))
        self.assertEqual(disk.write(0, os.urandom(8 * MIB)), 0)
        switch.touch()
        mending = threading.Timer(FAILING_S, switch.unlink)
        mending.start()
        self.addCleanup(mending.cancel)
        self.assertEqual(disk.write(8 * MIB, os.urandom(8 * MIB)), 0, "refused although the pool has room")


if __name__ == "__main__":
    unittest.main()
