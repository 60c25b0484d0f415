"""io_uring refuses requests, as on a machine that is short of memory."""

import os
import unittest
from unittest import mock

from tests.harness.cluster import Cluster
from tests.harness.nbd_client import PAGE, NbdClient
from tests.harness.processes import compile_c, is_running

MIB = 1 << 20
NODES = "host/0", "pool/0", "pool/1"


class RingWithoutMemory(unittest.TestCase):
    def test_hosts_and_pool_nodes_read_without_it_and_then_with_it_again(self) -> None:
        cluster = self.enterContext(Cluster(etcd_nodes=1, pool_nodes=2, host_dram=0, host_nvm="8MiB"))
        switch = cluster.scratch / "short"
        shim = compile_c("recovery/ring_without_memory.c", cluster.scratch / "ring.so", "-shared", "-fPIC")
        cluster.kill(*NODES)
        for name in NODES:
            cluster.node(name).configure(nvm_direct=True)
        with mock.patch.dict(os.environ, LD_PRELOAD=str(shim), RING_FAILS=str(switch)):
            cluster.restart(*NODES)
        cluster.wait_healthy()
        disk, contents = self.enterContext(NbdClient(cluster.add_vm("vm", "12MiB"))), os.urandom(12 * MIB)
        for offset in range(0, len(contents), MIB):
            self.assertEqual(disk.write(offset, contents[offset:offset + MIB]), 0)

        def wrong_pages() -> list[int]:
            return [at for at in range(0, len(contents), 7 * PAGE) if disk.read(at, PAGE) != contents[at:at + PAGE]]

        switch.touch()
        self.assertEqual(wrong_pages(), [])
        if not switch.stat().st_size:
            self.skipTest("this kernel permits no io_uring")
        switch.unlink()
        self.assertEqual(wrong_pages(), [])
        self.assertEqual([name for name in NODES if not is_running(cluster.nodes[name]["pid"])], [], cluster.logs())


if __name__ == "__main__":
    unittest.main()
