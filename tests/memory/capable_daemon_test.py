"""A host daemon pages RAM with the capabilities that docs/qemu.md names, although it is not root."""

import os
import unittest

from tests.harness.bare_guests import BareGuestTest
from tests.harness.known_bugs import known_bug
from tests.harness.processes import run

CAPABILITIES = "+sys_admin,+sys_nice,+sys_ptrace"


@unittest.skipUnless(os.geteuid() == 0, "only root can give capabilities")
class CapableDaemon(BareGuestTest):
    @known_bug("N1955", "run the daemon with CAP_SYS_ADMIN and CAP_SYS_NICE")
    def test_it_is_not_told_to_get_what_it_has(self) -> None:
        self.start_cluster()
        self.cluster.kill("host/0")
        run("chown", "-R", "nobody", self.cluster.scratch, check=False)  # The other nodes' files come and go.
        self.cluster.nodes["host/0"]["argv"][:0] = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups",
                                                    f"--inh-caps={CAPABILITIES}", f"--ambient-caps={CAPABILITIES}"]
        self.cluster.restart("host/0")
        self.cluster.wait_healthy()
        self.assertEqual(self.launch("web").failure(), "")


if __name__ == "__main__":
    unittest.main()
