"""A QEMU that answers its monitor before it has mapped its RAM is paged like any other."""

import unittest

from tests.harness.bare_guests import MIB, BareGuestTest, dimm


class Preconfig(BareGuestTest):
    def test_its_ram_is_not_taken_for_a_hot_plugged_dimm(self) -> None:
        self.start_cluster(hosts=1)
        domain = self.launch("web", "--preconfig", *dimm(32))
        domain.monitor("x-exit-preconfig")
        self.assertEqual(domain.paged_bytes(), 96 * MIB)
        self.assertEqual([vm["name"] for vm in self.cluster.served_vms()], ["web@0"])


if __name__ == "__main__":
    unittest.main()
