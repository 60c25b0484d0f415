"""The swap rate that a domain's start could not set undoes no later change."""

import signal
import time
import unittest
from concurrent.futures import FIRST_COMPLETED, wait
from contextlib import closing

from tests.harness.bare_guests import MIB, BareGuestTest, in_background
from tests.harness.processes import wait_until
from tests.vms.api_test import connect, exchange


class PendingRate(BareGuestTest):
    variables = {"SWAP_RATE": "20MiB"}

    def try_set_rate(self) -> bool:
        with closing(connect(self.cluster, "host/0", self.cluster.dir / "keys/scheduler")) as api:
            return bool(exchange(api, "PATCH", "/v1/vms/web", {"swap_rate_bytes": 5 * MIB})[0] == 200)

    def test_a_schedulers_rate_stands(self) -> None:
        """The second request is under way when etcd continues, unless the machine is so busy that it times out too."""
        self.start_cluster()
        self.cluster.add_vm("web", size="64MiB")
        self.cluster.signal("etcd/0", signal.SIGSTOP)
        self.boot("web", host=0, **self.variables)
        requests = [in_background(self.try_set_rate) for _ in range(2)]
        wait(requests, return_when=FIRST_COMPLETED)
        self.cluster.signal("etcd/0", signal.SIGCONT)
        wait_until(lambda: any(each.result() for each in requests) or self.try_set_rate(), "the change to be confirmed")
        time.sleep(3)
        self.assertEqual(self.limits("web")["swap_rate_bytes"], 5 * MIB, "a confirmed change was undone")


if __name__ == "__main__":
    unittest.main()
