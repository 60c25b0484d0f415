"""A real Linux guest with a swap disk goes on by itself after an outage that outlasts the write timeout."""

import os
import shlex
import unittest
from errno import ENOSPC

from tests.harness.cluster import Cluster
from tests.harness.known_bugs import known_bug
from tests.harness.linux_guest import LinuxGuest
from tests.harness.nbd_client import PAGE, NbdClient
from tests.harness.processes import wait_until


class OutageTest(unittest.TestCase):
    def test_a_guest_waits_for_the_pool_and_is_paused_only_at_its_quota(self):
        cluster = self.enterContext(Cluster(etcd_nodes=1))
        cluster.add_vm("vm0", size="16MiB", quota="4MiB")
        plain = cluster.add_vm("plain")
        guest = self.enterContext(LinuxGuest(cluster.scratch, 128, shlex.split(cluster.command("vm", "show", "vm0", "--qemu").stdout)))
        guest.expect("is up")

        def state():
            return guest.monitor("query-status")["status"]

        guest.shell("dd if=/dev/urandom of=/data bs=1M count=1 && dd if=/data of=/dev/vda bs=1M seek=1 oflag=direct")

        away = [name for name in cluster.nodes if not name.startswith("host/")]
        cluster.kill(*away)
        with NbdClient(plain) as tool:
            guest.type("blkdiscard -o 1048576 -l 1048576 /dev/vda & dd if=/data of=/dev/vda bs=1M oflag=direct; wait; echo both $?")
            for _ in range(2):
                self.assertEqual(tool.write(0, b"a" * PAGE), ENOSPC)
        self.assertEqual(state(), "running")
        cluster.restart(*away)
        guest.expect("both 0")
        guest.shell("dd if=/dev/vda bs=1M count=1 iflag=direct | cmp - /data")
        self.assertEqual(cluster.vm("vm0")["used_bytes"], 1 << 20)

        guest.type("dd if=/dev/urandom of=/dev/vda bs=1M count=8 oflag=direct")
        wait_until(lambda: state() == "io-error", "QEMU to pause the guest")


class HalfOfThePool(unittest.TestCase):
    @known_bug("N915", "an overwrite was refused")
    def test_two_of_four_nodes_take_overwrites_without_end(self):
        self.overwrite_on_two_nodes_of(4)

    @known_bug("N915", "an overwrite was refused")
    def test_so_do_two_of_five(self):
        self.overwrite_on_two_nodes_of(5)

    def overwrite_on_two_nodes_of(self, nodes):
        mib = 1 << 20
        cluster = self.enterContext(Cluster(pool_nodes=nodes, etcd_nodes=1, host_dram="1MiB", host_nvm="8MiB", pool_node_nvm="64MiB"))
        disk = self.enterContext(NbdClient(cluster.add_vm("vm", 16 * mib)))
        cluster.kill(*(f"pool/{n}" for n in range(2, nodes)))
        for count in range(200):
            error = disk.write(count % 16 * mib, os.urandom(mib))
            self.assertNotEqual(error, ENOSPC, "an overwrite was refused")
            self.assertEqual(error, 0)


if __name__ == "__main__":
    unittest.main()
