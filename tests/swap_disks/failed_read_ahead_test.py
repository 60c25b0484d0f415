"""A read is tried for 2 s before it is an error, even if read-ahead has failed on its page before."""

import errno
import os
import time
import unittest
from unittest import mock

from tests.harness.cluster import Cluster
from tests.harness.nbd_client import PAGE, NbdClient
from tests.harness.processes import compile_c

HOST, PAGES, STRIDE = "host/0", 160, 32


class FailedReadAhead(unittest.TestCase):
    def test_it_uses_up_no_retries(self) -> None:
        cluster = self.enterContext(Cluster(etcd_nodes=1, pool_nodes=2, host_dram=0, host_nvm="8MiB"))
        with NbdClient(uri := cluster.add_vm("vm")) as disk:
            self.assertEqual(disk.write(0, os.urandom(PAGES * PAGE)), 0)
        switch, shim = cluster.scratch / "failing", compile_c("harness/disk.c", cluster.scratch / "disk.so", "-shared", "-fPIC")
        cluster.kill(HOST)
        with mock.patch.dict(os.environ, LD_PRELOAD=str(shim), DISK_FAILS=str(switch), DISK_COUNTS=str(cluster.scratch / "counts"), NO_IO_URING="1"):
            cluster.restart(HOST)
        cluster.wait_healthy()
        disk = self.enterContext(NbdClient(uri))
        switch.touch()
        for page in range(0, PAGES, STRIDE):
            sent = time.monotonic()
            with self.assertRaises(OSError) as failure:
                disk.read(page * PAGE, PAGE)
            self.assertEqual(failure.exception.errno, errno.EIO)
            self.assertGreaterEqual(time.monotonic() - sent, 1.99, f"page {page} was given up early")


if __name__ == "__main__":
    unittest.main()
