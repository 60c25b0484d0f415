"""`status` gives each node its own remedy."""

import re
import unittest

from tests.harness.cluster import Cluster
from tests.harness.processes import wait_until
from tests.recovery.restore_test import RestoreTest


class TwoWaitingHosts(RestoreTest):
    def test_each_is_listed_under_its_own_order(self) -> None:
        self.cluster = self.enterContext(Cluster(hosts=2, etcd_nodes=1))
        for host in 0, 1:
            self.cluster.add_vm(f"vm{host}", host=host)
        backup = self.cluster.snapshot("etcd/0")
        self.power_off("host/0", "host/1")
        self.restore_etcd(backup)
        self.cluster.restart("host/0", "host/1")

        def status_once_both_wait() -> str:
            text = self.cluster.command("status").stdout
            return text if len(re.findall(r"(?m)^  host/\d: .*an operator", text)) == 2 else ""

        text = wait_until(status_once_both_wait, self.cluster.logs)
        self.assertEqual(re.findall(r"`tierswap host [a-z-]+ (\d)`.*\n  host/(\d):", text), [("0", "0"), ("1", "1")], text)


if __name__ == "__main__":
    unittest.main()
