"""A restore of etcd is announced after a starting host has judged its disk."""

import re
import signal
import unittest

from tests.harness.processes import PATIENCE_S, wait_until
from tests.recovery import restore_test
from tests.recovery.host_start_test import HOST
from tests.recovery.restore_test import POOL

LEASE_WAIT_S = 34


class LateRestore(restore_test.RestoreTest):
    def problems(self) -> str:
        return str(self.cluster.status()["problems"])

    def signal_pool(self, number: signal.Signals) -> None:
        for node in POOL:
            self.cluster.signal(node, number)

    def test_a_start_that_waits_for_the_pool_begins_again(self) -> None:
        self.start(64)
        self.power_off(HOST)
        config = self.cluster.config(HOST)  # A new runtime folder counts as a move, whose wait leaves time to pause the pool.
        config.write_text(re.sub("(?m)^runtime = .*", f'runtime = "{self.cluster.scratch / "moved"}"', config.read_text()))
        self.cluster.restart(HOST, extra=["--take-over"])
        self.waits_for("the lease of its former machine")
        self.signal_pool(signal.SIGSTOP)
        wait_until(lambda: "two pool nodes, to record" in self.problems(), self.problems, LEASE_WAIT_S + PATIENCE_S)
        self.cluster.command("etcd", "announce-restore")
        self.signal_pool(signal.SIGCONT)

        self.waits_for("an operator: etcd was restored")
        self.order("trust-disk", "stale pages")
        wait_until(lambda: not re.search("HOST_RECOVERING|HOST_DOWN", self.problems()), self.problems, LEASE_WAIT_S + PATIENCE_S)
        self.uri = self.cluster.vm("vm")["uri"]
        self.assertEqual(set(self.versions()), {1})


if __name__ == "__main__":
    unittest.main()
