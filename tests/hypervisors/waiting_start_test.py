"""Starts that wait for their transient VM."""

import os
import signal
import unittest
from contextlib import closing, suppress
from pathlib import Path

from tests.harness.bare_guests import UUID, BareGuestTest, Domain, finishes
from tests.harness.known_bugs import known_bug
from tests.harness.processes import wait_until
from tests.vms.api_test import connect, exchange


def has_socket(pid: int) -> bool:
    with suppress(FileNotFoundError):
        return any(os.readlink(fd).startswith("socket:") for fd in Path(f"/proc/{pid}/fd").iterdir())
    return False


class WaitingStart(BareGuestTest):
    def launch_until_heard(self) -> Domain:
        """One loop of the daemon serves launchers and the API, so an answer of the API comes after it has read the earlier request."""
        domain = self.launch("web", *UUID)
        wait_until(lambda: has_socket(domain.process.pid) or domain.process.poll() is not None, "the launcher to call the daemon")
        with closing(connect(self.cluster, "host/0", self.cluster.dir / "keys/scheduler")) as api:
            exchange(api, "GET", "/v1/host")
        return domain

    @known_bug("H3", "a VM named web@0 already exists", is_race=True)
    def test_one_that_is_given_up_does_not_fail_the_next(self) -> None:
        self.start_cluster()
        self.cluster.signal("etcd/0", signal.SIGSTOP)
        try:
            self.launch_until_heard().__exit__()
            second = self.launch_until_heard()
        finally:
            self.cluster.signal("etcd/0", signal.SIGCONT)
        self.assertRegex(second.failure(), "^$|cannot add a VM for this guest")  # That is right if etcd stood still for 30 s.

    @known_bug("H4", "the start neither ends nor fails")
    def test_a_restore_of_etcd_holds_up_only_the_swap_disks_of_a_host_without_a_pool(self) -> None:
        self.start_cluster(pool_nodes=0, host_nvm="256MiB")
        backup = self.cluster.snapshot("etcd/0")
        self.cluster.kill("etcd/0")
        self.cluster.forget_uptime("etcd/0")
        self.cluster.roll_back("etcd/0", backup)
        self.cluster.restart("etcd/0", extra=["--alone"])
        wait_until(lambda: self.shows("ETCD_RESTORED"), self.cluster.logs)
        domain = self.launch("web", *UUID)
        self.assertTrue(finishes(lambda: domain.monitor("query-status")), "the start neither ends nor fails")


if __name__ == "__main__":
    unittest.main()
