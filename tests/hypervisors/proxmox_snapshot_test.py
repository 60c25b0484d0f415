"""Proxmox's QEMU reads a guest's RAM for a snapshot on an I/O thread. Debian's stands in for it, with a renamed thread."""

import unittest

from tests.harness.bare_guests import MIB, BareGuestTest
from tests.harness.idle_qemu import QEMU, IdleQemu
from tests.harness.known_bugs import known_bug
from tests.harness.memory_guest import PAGE
from tests.harness.processes import compile_c
from tests.hypervisors.streaming_test import finish_migration, resident_pages


class ProxmoxSnapshot(BareGuestTest):
    @known_bug("H13", "the snapshot has pulled its RAM in")
    def test_untouched_ram_stays_out(self) -> None:
        self.start_cluster(pool_nodes=0, host_nvm="256MiB")
        self.cluster.add_vm("web", size="128MiB")
        renamer = compile_c("hypervisors/renames_saver.c", self.cluster.scratch / "renamer.so", "-shared", "-fPIC")
        qemu = self.enterContext(IdleQemu(self.cluster, ["env", f"LD_PRELOAD={renamer}", *self.launcher("web", 96), QEMU, "-m", 128]))
        qemu.monitor("migrate", uri="exec:cat >/dev/null")
        finish_migration(qemu)
        self.assertLess(len(resident_pages(qemu.pid())) * PAGE, 32 * MIB, "the snapshot has pulled its RAM in")


if __name__ == "__main__":
    unittest.main()
