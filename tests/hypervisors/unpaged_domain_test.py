"""A domain that has been unpaged has no VM, and keeps its limits and its place all the same."""

import unittest
from contextlib import closing

from tests.harness.bare_guests import MIB, RESUMING, UUID, BareGuest, BareGuestTest, Domain
from tests.harness.processes import wait_until
from tests.vms.api_test import connect, exchange

POOL = "pool/0", "pool/1", "pool/2"


class UnpagedDomain(BareGuestTest):
    def boot_and_unpage(self) -> Domain:
        domain = self.boot("web", *UUID)
        self.cluster.command("vm", "set", "web@0", "--resident", "56MiB", "--weight", 4)
        self.before = self.limits("web@0")
        self.cluster.command("vm", "unpage", "web@0")
        wait_until(lambda: not self.cluster.served_vms(), "its VM to be removed")
        return domain

    def test_its_limits_follow_it_to_another_host(self) -> None:
        self.start_cluster(hosts=2)
        self.boot_and_unpage()
        self.boot("web", *UUID, *RESUMING, host=1)
        self.assertEqual(self.limits("web@1"), self.before)

    def test_it_reverts_under_a_low_cap_and_a_new_daemon_while_its_host_drains(self) -> None:
        self.start_cluster()
        domain = self.boot_and_unpage()
        self.cap_memory(8)
        self.cluster.command("host", "drain", 0)
        self.restart_host()
        domain.quit()
        self.boot("web", *UUID, *RESUMING)
        self.assertEqual(self.limits("web@0"), self.before)

    def test_its_dimm_gets_no_limits_of_a_namesake(self) -> None:
        self.start_cluster()
        domain = self.boot_and_unpage()
        self.boot("web", WEIGHT="9", SWAP_RATE="2MiB")
        self.assertTrue(domain.plug_dimm(32))
        self.assertNotEqual(self.limits("web.mem0@0")["weight"], 9)
        self.assertEqual(self.limits("web.mem0@0")["swap_rate_bytes"], 0)


class UnfinishedOrder(BareGuestTest):
    def start_guest_without_pool(self) -> BareGuest:
        self.start_cluster(pool_nodes=len(POOL), host_nvm="8MiB")
        guest = self.add_full_guest("web", 16, 4)
        self.before = self.limits("web")
        self.cluster.kill(*POOL)
        return guest

    def order(self, unpage: bool) -> None:
        def is_taken() -> bool:
            with closing(connect(self.cluster, "host/0", self.cluster.dir / "keys/scheduler")) as api:
                return bool(exchange(api, "PATCH", "/v1/vms/web", {"unpage": unpage})[0] == 200)

        wait_until(is_taken, "the host to take the order")

    def test_it_outlives_the_daemon(self) -> None:
        guest = self.start_guest_without_pool()
        self.order(True)
        self.cluster.kill("host/0")
        self.cluster.restart(*POOL, "host/0")
        guest.read(16 * MIB)
        wait_until(lambda: not self.cluster.vm("web")["in_use"], "the guest to be unpaged")

    def test_it_can_be_called_off(self) -> None:
        guest = self.start_guest_without_pool()
        self.order(True)
        self.order(False)
        self.assertEqual(self.limits("web"), self.before)
        self.cluster.restart(*POOL)
        guest.read(16 * MIB)
        wait_until(lambda: guest.resident_bytes() <= 4 * MIB, "the guest to be within its limit")


if __name__ == "__main__":
    unittest.main()
