"""A VM is a swap disk or a guest's memory, never both."""

import os
import unittest

from tests.harness.cluster import Cluster
from tests.harness.memory_guest import PAGE, MemoryGuest
from tests.harness.nbd_client import TRIM, NbdClient
from tests.harness.processes import run, wait_until

PAGES, RESIDENT = 256, 64


class TenancyTest(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(Cluster(etcd_nodes=1))
        self.uri = self.cluster.add_vm("vm0", size=PAGES * PAGE)
        self.socket = self.cluster.vm("vm0")["memory_socket"]
        self.contents = [os.urandom(PAGE) for _ in range(PAGES)]
        self.guest = None
        self.addCleanup(self.end_guest)

    def end_guest(self):
        if self.guest:
            self.guest.close()
        self.guest = None

    def attach(self):
        """Returns the refusal, if any."""
        self.end_guest()
        self.guest = MemoryGuest(self.socket, PAGES, RESIDENT)
        wait_until(lambda: self.guest.stopped or self.guest.admitted, "a verdict")
        return self.guest.stopped

    def fill_guest(self):
        self.assertIsNone(self.attach())
        for page, contents in enumerate(self.contents):
            self.guest.write(page, contents)

    def assert_no_disk(self):
        written = run("qemu-io", "-f", "raw", "-c", "write 0 1M", self.uri, check=False)
        self.assertIn("is a guest's memory", written.stderr)
        self.assertRaises(ConnectionError, NbdClient, self.uri)

    def test_a_guests_memory_is_no_disk_even_while_it_waits_to_attach_again(self):
        self.fill_guest()
        self.assert_no_disk()
        self.guest.path = "/nowhere"
        self.cluster.kill("host/0")
        self.cluster.restart("host/0")
        self.cluster.wait_cut_off()
        self.assert_no_disk()
        self.guest.path = self.socket
        self.assertTrue([self.guest.read(page) for page in range(PAGES)] == self.contents)

    def test_a_waiting_guest_keeps_its_vm_when_disk_and_registry_know_nothing_of_it(self):
        before = self.cluster.snapshot("host/0")
        self.cluster.kill("etcd/0")
        self.fill_guest()
        self.guest.path = "/nowhere"
        self.cluster.kill("host/0")
        self.cluster.roll_back("host/0", before)
        self.cluster.restart("etcd/0", "host/0")
        self.cluster.wait_cut_off()
        self.assert_no_disk()

    def test_a_guest_that_died_in_a_reboot_leaves_its_vm_to_the_next(self):
        self.fill_guest()
        self.cluster.crash("host/0", lambda _: self.end_guest(), self.cluster.forget_uptime)
        self.assert_no_disk()
        wait_until(lambda: self.cluster.vm("vm0")["used_bytes"] == 0, "its pages to be freed")
        self.fill_guest()

    def test_a_disk_is_no_guests_memory_while_it_has_a_client_or_pages(self):
        with NbdClient(self.uri) as disk:
            self.assertIn("has a client", self.attach() or "")
            self.assertEqual(disk.write(0, self.contents[0]), 0)
        self.end_guest()
        self.cluster.crash("host/0", self.cluster.forget_uptime)
        self.assertIn("holds pages", self.attach() or "")
        with NbdClient(self.uri) as disk:
            self.assertEqual(disk.read(0, PAGE), self.contents[0])
            self.assertEqual(disk.ask(TRIM, 0, PAGE), 0)
        wait_until(lambda: self.attach() is None, "the daemon to see the client go")


if __name__ == "__main__":
    unittest.main()
