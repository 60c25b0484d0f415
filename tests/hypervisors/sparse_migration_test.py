"""A migration leaves out the pages that a guest has never touched, but only if the target is known to have zeros there."""

import unittest

from tests.harness.bare_guests import MIB, RESUMING, BareGuest, BareGuestTest
from tests.harness.idle_qemu import QEMU
from tests.harness.memory_guest import PAGE
from tests.harness.processes import wait_until
from tests.hypervisors.streaming_test import finish_migration

RAM_MIB = 16
BLANK_MIB = 12


def turn_on(qemu: BareGuest, *capabilities: str) -> None:
    qemu.monitor("migrate-set-capabilities", capabilities=[{"capability": name, "state": True} for name in capabilities])


class SparseMigration(BareGuestTest):
    def setUp(self) -> None:
        self.start_cluster(pool_nodes=0, sharing="none", host_nvm="96MiB")
        self.source = self.add_guest("source", RAM_MIB, 1)
        self.source.fill((RAM_MIB - BLANK_MIB) * MIB, 0xaa, MIB)
        self.assertGreater(self.cluster.vm("source")["used_bytes"], 2 * MIB)

    def migrate_to(self, target: BareGuest) -> int:
        """The guest stores to an untouched page just before the switch. Checks all of its RAM, and returns the bytes of zeros that were sent."""
        turn_on(self.source, "return-path", "pause-before-switchover")
        target.monitor("migrate-incoming", uri=(uri := f"unix:{self.cluster.scratch}/stream"))
        self.source.monitor("migrate", uri=uri)
        wait_until(lambda: self.source.monitor("query-migrate")["status"] == "pre-switchover", "the switch")
        self.source.fill(PAGE, 0xbb, 8 * MIB)
        self.source.monitor("migrate-continue", state="pre-switchover")
        finish_migration(self.source)
        expected = (bytes(MIB) + b"\xaa" * ((RAM_MIB - BLANK_MIB) * MIB)).ljust(8 * MIB, b"\0") + b"\xbb" * PAGE
        self.assertTrue(target.read(RAM_MIB * MIB) == expected.ljust(RAM_MIB * MIB, b"\0"))
        return int(self.source.monitor("query-migrate")["ram"]["duplicate"]) * PAGE

    def test_a_new_paged_target_gets_few_zeros(self) -> None:
        self.assertLess(self.migrate_to(self.add_guest("target", RAM_MIB, 1, *RESUMING)), BLANK_MIB // 2 * MIB)

    def test_one_that_has_been_written_to_gets_them_all(self) -> None:
        target = self.add_guest("target", RAM_MIB, 1, *RESUMING)
        target.fill(PAGE, 0xee, 12 * MIB)
        self.assertGreaterEqual(self.migrate_to(target), BLANK_MIB * MIB - PAGE)

    def test_so_does_an_unpaged_one_whose_ram_is_a_used_file(self) -> None:
        (file := self.cluster.scratch / "ram").write_bytes(b"\xee" * (RAM_MIB * MIB))
        ram = "-object", f"memory-backend-file,id=ram,size={RAM_MIB}M,mem-path={file},share=on", "-machine", "memory-backend=ram"
        self.assertGreaterEqual(self.migrate_to(self.enterContext(BareGuest(self.cluster, [QEMU, "-m", RAM_MIB, *ram, *RESUMING]))), BLANK_MIB * MIB - PAGE)


if __name__ == "__main__":
    unittest.main()
