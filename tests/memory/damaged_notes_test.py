"""Damage to what a running guest's daemon has noted about its swapped pages."""

import os
import unittest
from unittest import mock

from tests.harness.bare_guests import in_background
from tests.harness.cluster import Cluster
from tests.harness.memory_guest import PAGE, MemoryGuest
from tests.harness.processes import compile_c, wait_until

PAGES, RESIDENT = 1024, 128


class DamagedNotes(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(sharing="none", etcd_nodes=1))
        self.cluster.add_vm("web", size=PAGES * PAGE)
        self.guest = MemoryGuest(self.cluster.vm("web")["memory_socket"], PAGES, RESIDENT, is_patient=True)
        self.addCleanup(self.guest.close)
        self.pages = [os.urandom(PAGE) for _ in range(PAGES)]
        for number, page in enumerate(self.pages):
            self.guest.write(number, page)

    def has_its_pages(self) -> bool:
        return list(map(self.guest.read, range(PAGES))) == self.pages

    def test_a_guest_outlives_its_file_of_versions(self) -> None:
        """Like a guest of 0.1.0, this one brings no memfd for its versions."""
        os.unlink(self.guest.path + ".versions")
        self.cluster.kill("host/0")
        self.cluster.restart("host/0")
        reading = in_background(self.has_its_pages)
        wait_until(lambda: reading.done() or self.guest.stopped, self.cluster.logs)
        self.assertIsNone(self.guest.stopped, "it is stopped, although its pages are stored")
        self.assertTrue(reading.result())

    def test_a_hardware_error_in_them_spares_the_daemon(self) -> None:
        """A preloaded library plays the kernel's part."""
        request, draft = self.cluster.scratch / "poison", self.cluster.scratch / "draft"
        shim = compile_c("memory/poisoned_mapping.c", self.cluster.scratch / "poison.so", "-shared", "-fPIC")
        self.cluster.kill("host/0")
        with mock.patch.dict(os.environ, LD_PRELOAD=str(shim), POISON=str(request)):
            self.cluster.restart("host/0")
        self.cluster.wait_healthy()
        self.assertTrue(self.has_its_pages())
        daemon = self.cluster.node("host/0")
        draft.write_text(str(os.fstat(self.guest.notes).st_ino))
        draft.rename(request)
        wait_until(lambda: not request.exists() or not daemon.alive(), "the error")
        reading = in_background(self.has_its_pages)
        wait_until(lambda: reading.done() or self.guest.stopped or not daemon.alive(), "the daemon to meet the error")
        self.assertTrue(daemon.alive(within_s=1), "the error has ended the daemon")
        self.assertIn("hardware memory error", self.guest.stopped)
        self.assertFalse(reading.done(), "it has got pages without its notes")

    def test_a_file_of_versions_that_is_cut_short_spares_the_daemon(self) -> None:
        os.truncate(self.guest.path + ".versions", 0)
        in_background(self.has_its_pages)
        daemon = self.cluster.node("host/0")
        wait_until(lambda: self.guest.stopped or not daemon.alive(), "the daemon to miss the versions")
        self.assertTrue(daemon.alive(within_s=1))


if __name__ == "__main__":
    unittest.main()
