"""A guest that QEMU has paused on an error from its swap disk is reported for as long as it stands still."""

import json
import shlex
import unittest

from tests.harness.cluster import Cluster
from tests.harness.linux_guest import LinuxGuest
from tests.harness.processes import wait_until


class PausedGuestTest(unittest.TestCase):
    def test_it_is_named_until_it_is_resumed(self) -> None:
        cluster = self.enterContext(Cluster(etcd_nodes=1, host_nvm="256MiB"))
        cluster.add_vm("web7", size="256MiB", quota="16MiB")

        def is_reported() -> bool:
            return any(problem["code"] == "GUEST_PAUSED" and "web7" in json.dumps(problem) for problem in cluster.status()["problems"])

        guest = self.enterContext(LinuxGuest(cluster.scratch, 160, shlex.split(cluster.command("vm", "show", "web7", "--qemu").stdout)))
        guest.expect("is up")
        guest.shell("mkswap /dev/vda && swapon -d /dev/vda")
        self.assertFalse(is_reported())
        guest.type("churn 180")
        wait_until(lambda: guest.monitor("query-status")["status"] == "io-error", "the pause")
        wait_until(lambda: cluster.vm("web7")["stall"] > 0.15, "the pause to count as stall")
        self.assertTrue(is_reported())

        cluster.command("vm", "set", "web7", "--quota", "256MiB")
        cluster.kill("host/0")
        cluster.restart("host/0")
        wait_until(is_reported, "the next daemon to know")
        self.assertFalse(cluster.status()["healthy"])
        guest.monitor("cont")
        guest.expect("all right")
        self.assertFalse(is_reported())


if __name__ == "__main__":
    unittest.main()
