"""A start does not wait for good for a daemon that will not come, since all of libvirt would wait with it."""

import unittest
from pathlib import Path

from tests.harness.bare_guests import BareGuestTest, Domain, finishes
from tests.harness.processes import PATIENCE_S, compile_c, is_running, tierswap, wait_until
from tests.harness.switched_root import switched_root

HOST = "host/0"


class AbsentDaemon(BareGuestTest):
    def setUp(self) -> None:
        self.start_cluster(pool_nodes=0, host_nvm="256MiB")
        compile_c(Path(__file__).with_name("takes_id.c"), qemu := self.cluster.scratch / "qemu")
        self.root = self.cluster.scratch / "root"
        self.kvm = switched_root(self.root, qemu) / "bin/kvm"

    def start(self, vmid: int) -> Domain:
        return self.enterContext(Domain(self.cluster, [self.kvm, "-id", vmid, "-m", 64, "-machine", "accel=tcg"]))

    def assert_runs_unpaged(self, guest: Domain) -> None:
        self.assertTrue(finishes(lambda: guest.monitor("query-status"), PATIENCE_S), "it still waits")
        self.assertEqual(guest.paged_bytes(), 0)

    def test_after_a_boot_without_the_drive_a_guest_runs_unpaged_unless_it_has_asked_for_paging(self) -> None:
        self.cluster.kill(HOST)
        self.cluster.forget_uptime(HOST)
        nvm = Path(self.cluster.nodes[HOST]["data"], "nvm0")
        aside = nvm.rename(self.cluster.scratch / "nvm0")
        nvm.mkdir()
        self.cluster.restart(HOST)
        wait_until(lambda: not is_running(self.cluster.nodes[HOST]["pid"]), "the daemon to give up")
        self.assert_runs_unpaged(self.start(100))
        self.assertIn("has not served since the machine booted", self.launch("web").refusal())

        nvm.rmdir()
        aside.rename(nvm)
        self.cluster.restart(HOST)
        self.cluster.served_vms()
        self.assertGreater(self.start(101).paged_bytes(), 0)

    def test_a_start_waits_for_a_daemon_that_has_served_until_the_switch_is_taken_back(self) -> None:
        self.cluster.kill(HOST)
        guest = self.start(100)
        assert guest.process.stderr
        self.assertIn("waiting for the host daemon", guest.process.stderr.readline())
        tierswap("qemu", "disable", "--root", self.root)
        self.assert_runs_unpaged(guest)


if __name__ == "__main__":
    unittest.main()
