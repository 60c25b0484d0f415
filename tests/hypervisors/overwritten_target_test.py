"""A migration whose target has lost pages fails, since the source still has them."""

import os
import unittest

from tests.harness.bare_guests import MIB, RESUMING, BareGuest, BareGuestTest, in_background
from tests.harness.idle_qemu import QEMU
from tests.harness.migration_relay import Relay
from tests.harness.processes import wait_until


class OverwrittenTarget(BareGuestTest):
    def test_a_copy_from_the_same_run_fails_the_migration(self) -> None:
        self.let_guests_migrate()
        self.start_cluster(host_nvm="64MiB")
        source, contents = self.enterContext(BareGuest(self.cluster, [QEMU, "-m", 24])), os.urandom(24 * MIB)
        source.write(contents)
        target = self.add_guest("web", 24, 2, *RESUMING)
        out, into = self.cluster.scratch / "out", self.cluster.scratch / "in"
        for qemu in source, target:
            qemu.monitor("migrate-set-capabilities", capabilities=[{"capability": "return-path", "state": True}])
        target.monitor("migrate-incoming", uri=f"unix:{into}")
        with Relay(out, into) as relay, open(self.cluster.node("host/0").data / "nvm0", "r+b", buffering=0) as nvm:
            earlier = nvm.read()
            source.monitor("migrate", uri=f"unix:{out}")
            relay.connect()
            wait_until(lambda: relay.forward(MIB) or relay.forwarded >= 8 * MIB, "a third of the RAM to arrive")
            wait_until(lambda: self.cluster.vm("web")["local_bytes"] >= 4 * MIB, "the target to store pages")
            os.pwrite(nvm.fileno(), earlier, 0)
            relay.release()
            wait_until(lambda: source.monitor("query-migrate")["status"] in ("completed", "failed"), "the migration to end")
        if source.monitor("query-migrate")["status"] == "completed":
            reading = in_background(lambda: target.read(len(contents)))
            wait_until(lambda: reading.done() or self.shows("PAGE_UNREADABLE"), self.cluster.logs)
            self.assertTrue(reading.done(), "the migration succeeded, and the target lacks pages")
            self.assertTrue(reading.result() == contents, "a page is wrong")


if __name__ == "__main__":
    unittest.main()
