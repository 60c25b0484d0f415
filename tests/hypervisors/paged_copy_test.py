"""A paged copy of a guest with the host's processor does not pass for that guest's source."""

import unittest

from tests.harness.bare_guests import RESUMING, UUID, BareGuestTest, Domain
from tests.harness.idle_qemu import EMULATOR, QEMU
from tests.harness.known_bugs import known_bug

# The launcher goes by the first accelerator, and QEMU takes the second where it has no KVM.
MACHINE = "-name", "web", *UUID, "-chardev", "null,id=charmonitor", "-accel", "kvm", "-accel", "tcg", "-cpu", "max", "-m", 16


class PagedCopy(BareGuestTest):
    def setUp(self) -> None:
        self.start_cluster(hosts=3, pool_nodes=0)
        self.assertGreater(self.paged_bytes_of(EMULATOR, host=0), 0)

    def paged_bytes_of(self, program: object, *options: object, host: int) -> int:
        return self.enterContext(Domain(self.cluster, [program, *MACHINE, *options], host)).paged_bytes()

    def await_third_host(self) -> None:
        self.cluster.add_vm("other", size="1MiB", host=2)  # Only then is a new host sure to be listed in etcd.

    def test_by_itself_it_is_the_source(self) -> None:
        self.await_third_host()
        self.cluster.kill("host/2")
        self.assertGreater(self.paged_bytes_of(EMULATOR, *RESUMING, host=1), 0)

    def test_not_beside_a_stock_qemu_on_its_own_host(self) -> None:
        self.assertEqual(self.paged_bytes_of(QEMU, host=0), 0)
        self.assertEqual(self.paged_bytes_of(EMULATOR, *RESUMING, host=1), 0)

    def test_nor_on_another(self) -> None:
        self.await_third_host()
        self.assertEqual(self.paged_bytes_of(QEMU, host=2), 0)
        self.assertEqual(self.paged_bytes_of(EMULATOR, *RESUMING, host=1), 0)

    def test_nor_on_the_targets_own(self) -> None:
        self.assertEqual(self.paged_bytes_of(QEMU, host=1), 0)
        self.assertEqual(self.paged_bytes_of(EMULATOR, *RESUMING, host=1), 0)

    @known_bug("N3608", "!= 0", is_race=True)
    def test_nor_on_a_host_that_has_only_just_begun_to_serve(self) -> None:
        self.assertEqual(self.paged_bytes_of(QEMU, host=2), 0)
        self.assertEqual(self.paged_bytes_of(EMULATOR, *RESUMING, host=1), 0)

    @known_bug("N3608", "!= 0")
    def test_nor_if_that_hosts_daemon_is_down(self) -> None:
        self.await_third_host()
        self.assertEqual(self.paged_bytes_of(QEMU, host=2), 0)
        self.cluster.kill("host/2")
        self.assertEqual(self.paged_bytes_of(EMULATOR, *RESUMING, host=1), 0)


if __name__ == "__main__":
    unittest.main()
