"""Requests to the API that arrive late, or cannot be finished in time."""

import os
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

from tests.harness.nbd_client import PAGE, NbdClient
from tests.harness.processes import wait_until
from tests.vms.api_test import MIB, ApiTest


class DelayedRemoval(ApiTest):
    def removal(self) -> str:
        return "/v1/vms/web?force=true&ticket=" + self.get("/v1/host")["ticket"]

    def test_it_spares_a_later_vm_of_that_name(self) -> None:
        self.add("web")
        late, page = self.removal(), os.urandom(PAGE)
        self.assertEqual(self.call("DELETE", self.removal())[0], 200)
        with NbdClient(self.add("web")[1]["uri"]) as disk:
            self.assertEqual(disk.write(0, page), 0)
            self.assert_error(self.call("DELETE", late), 409, "overtaken")
            self.assertEqual(disk.read(0, PAGE), page)

    def test_it_spares_its_own_vm_after_a_later_change(self) -> None:
        by_id = "&id=" + self.add("web")[1]["id"]
        late = self.removal() + by_id
        self.assertEqual(self.call("PATCH", "/v1/vms/web", {"quota_bytes": MIB})[0], 200)
        self.assert_error(self.call("DELETE", late), 409, "overtaken")
        self.assertEqual(self.call("DELETE", self.removal() + by_id)[0], 200)


class ChangeThatNobodyCanRecord(ApiTest):
    def test_it_is_answered_and_so_is_a_drain_behind_it(self) -> None:
        pool = [name for name in self.cluster.nodes if name.startswith("pool/")]
        self.add("old", MIB)
        self.cluster.kill(*pool, "etcd/0")
        self.cluster.forget_uptime("etcd/0")
        self.cluster.restart("etcd/0")
        time.sleep(8)  # For the host to learn that etcd alone no longer records for it.
        with ThreadPoolExecutor() as callers:
            added = callers.submit(self.add, "new", MIB)
            time.sleep(2)
            drained = self.call("PATCH", "/v1/host", {"draining": True})
        self.assertIn(added.result()[0], (201, 503))
        self.assertIn(drained[0], (200, 503))
        self.cluster.restart(*pool)
        wait_until(lambda: self.call("PATCH", "/v1/host", {"draining": True})[0] == 200, "the drain to succeed")
        wait_until(lambda: self.call("DELETE", "/v1/vms/new")[0] in (200, 404), "later changes to get their turn")


if __name__ == "__main__":
    unittest.main()
