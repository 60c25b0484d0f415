"""A host daemon pages RAM with the capabilities that docs/qemu.md names, although it is not root."""

import os
import unittest

from tests.harness.bare_guests import BareGuestTest
from tests.harness.processes import run
from tests.memory.pinned_store_test import needs_btf


@unittest.skipUnless(os.geteuid() == 0, "only root can give capabilities")
@needs_btf
class CapableDaemon(BareGuestTest):
    def test_it_is_not_told_to_get_what_it_has(self) -> None:
        self.check_with("+sys_admin,+sys_nice,+sys_ptrace")

    def test_it_needs_no_administrators_rights(self) -> None:
        self.check_with("+bpf,+perfmon,+sys_ptrace")

    def check_with(self, capabilities: str) -> None:
        self.start_cluster()
        self.cluster.kill("host/0")
        run("chown", "-R", "nobody", self.cluster.scratch, check=False)  # The other nodes' files come and go.
        self.cluster.nodes["host/0"]["argv"][:0] = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups",
                                                    f"--inh-caps={capabilities}", f"--ambient-caps={capabilities}"]
        self.cluster.restart("host/0")
        self.cluster.wait_healthy()
        self.assertEqual(self.launch("web").failure(), "")


if __name__ == "__main__":
    unittest.main()
