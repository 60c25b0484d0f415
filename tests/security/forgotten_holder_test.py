"""A swap disk stays closed to its neighbours where a starting daemon is unsure who has held it."""

import shutil
import unittest

from tests.harness.nbd_client import PAGE, NbdClient
from tests.harness.processes import run
from tests.security.neighbour_test import OTHER, OWNER, SECRET, OtherUsersTest, fill_disk, is_admitted, open_disk, write_secret

HOST = "host/0"
LARGE_PAGES = 6144  # More than the host's NVM holds.


class ForgottenHolder(OtherUsersTest):
    options = {"host_nvm": "16MiB", "host_dram": 0}

    def setUp(self) -> None:
        super().setUp()
        self.twin, self.other, self.hypervisor = map(self.process_of, (OWNER, OTHER, OWNER))
        self.assertEqual(self.ask(self.hypervisor, open_disk, self.uri, b"hypervisor:"), bytes(PAGE))
        self.assertEqual(self.ask(self.hypervisor, write_secret), 0)

    def test_a_recovered_disk_believes_no_holder_of_another_disk(self) -> None:
        cluster, aside = self.cluster, self.cluster.scratch / "aside"
        self.uri = cluster.add_vm("large", size=LARGE_PAGES * PAGE)
        self.assertTrue(self.ask(self.hypervisor, fill_disk, self.uri, b"hypervisor:", LARGE_PAGES))
        self.hypervisor.shutdown()
        cluster.crash(HOST, cluster.wipe, cluster.forget_uptime)
        with NbdClient(self.uri) as root:  # It leaves one page, which is local, so the next empty disk has none.
            self.assertEqual(root.write(0, SECRET.ljust(LARGE_PAGES * PAGE, b"\0")), 0)
        self.assertFalse(self.ask(self.other, is_admitted, self.uri, b"hypervisor:"), "the recovered disk is open to all")
        cluster.crash(HOST, lambda name: shutil.copytree(cluster.node(name).data, aside), cluster.wipe, cluster.forget_uptime)
        self.ask(self.other, is_admitted, self.uri, b"hypervisor:")
        cluster.crash(HOST, lambda name: cluster.roll_back(name, aside))
        self.assertFalse(self.ask(self.other, open_disk, self.uri, b"hypervisor:") == SECRET, "another user read the page")

    def test_a_daemon_in_another_pid_namespace_keeps_neighbours_out(self) -> None:
        if run("unshare", "--pid", "--fork", "true", check=False).returncode:
            self.skipTest("needs a PID namespace")
        self.cluster.nodes[HOST]["argv"][:0] = ["unshare", "--pid", "--mount-proc", "--kill-child"]
        self.cluster.crash(HOST)
        self.assertFalse(self.ask(self.twin, open_disk, self.uri) == SECRET, "a neighbour read a running guest's page")


if __name__ == "__main__":
    unittest.main()
