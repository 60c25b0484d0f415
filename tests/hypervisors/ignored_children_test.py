"""`tierswap run` ends with its QEMU, whatever signals its parent has left ignored."""

import unittest

from tests.harness.bare_guests import BareGuestTest, finishes
from tests.harness.idle_qemu import QEMU, IdleQemu


class IgnoredChildren(BareGuestTest):
    def test_a_run_ends_although_its_parent_ignores_sigchld(self) -> None:
        self.start_cluster(hosts=1)
        self.cluster.add_vm("web")
        qemu = self.enterContext(IdleQemu(self.cluster, ["env", "--ignore-signal=CHLD", *self.launcher("web", 16), QEMU, "-m", 16]))
        qemu.monitor("quit")
        self.assertTrue(finishes(qemu.process.wait), "the run outlasts its QEMU")
        self.assertEqual(qemu.process.returncode, 0)


if __name__ == "__main__":
    unittest.main()
