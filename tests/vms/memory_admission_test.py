"""No host promises more DRAM than it has, and advice says where there is some."""

import json
import os
import unittest

from tests.harness.cluster import Cluster
from tests.harness.memory_guest import PAGE, MemoryGuest
from tests.harness.processes import wait_until
from tests.vms.api_test import connect, exchange

MIB = 1 << 20


class MemoryAdmission(unittest.TestCase):
    """Each guest has 16 MiB, and a quota that leaves it a minimum of about 9. The first host has DRAM for two."""

    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(hosts=2, etcd_nodes=1, host_dram="1MiB", host_nvm="64MiB"))
        self.cluster.crash("host/0", lambda name: self.cluster.node(name).configure(memory="22MiB"))
        self.sockets = {}
        for name in "abcd":
            self.cluster.add_vm(name, "16MiB", "7MiB")
            self.sockets[name] = self.cluster.vm(name)["memory_socket"]

    def start(self, names: str) -> list[MemoryGuest]:
        guests = [MemoryGuest(self.sockets[name], 4096, 2560) for name in names]
        for guest in guests:
            self.addCleanup(guest.close)
        wait_until(lambda: all(guest.admitted or guest.stopped for guest in guests), self.cluster.logs)
        return guests

    def get(self, host: str, path: str) -> dict:
        connection = connect(self.cluster, host, self.cluster.dir / "keys/scheduler")
        self.addCleanup(connection.close)
        return exchange(connection, "GET", path)[1]

    def test_a_host_knows_its_machines_dram(self) -> None:
        physical = os.sysconf("SC_PHYS_PAGES") * PAGE
        self.assertAlmostEqual(self.get("host/1", "/v1/host")["memory_capacity_bytes"], physical * 15 / 16, delta=PAGE)

    def test_of_guests_that_start_together_only_those_that_fit_are_admitted(self) -> None:
        guests = dict(zip("abcd", self.start("abcd")))
        refused = [name for name, guest in guests.items() if guest.stopped]
        self.assertEqual(len(refused), 2)
        self.assertRegex(guests[refused[0]].stopped, r"needs at least 9\S* MiB of DRAM, and its host has .* of 22\S* MiB left")
        for guest in guests.values():
            guest.close()
        wait_until(lambda: self.get("host/0", "/v1/host")["memory_promised_bytes"] <= MIB, "the minimums to be given back")
        self.assertTrue(all(guest.admitted for guest in self.start("".join(refused))))

    def test_a_minimum_cannot_be_raised_beyond_the_dram(self) -> None:
        self.start("ab")
        before = wait_until(lambda: self.cluster.vm("a")["resident_min_bytes"], "the pager")
        refusal = self.cluster.command("vm", "set", "a", "--resident", "15MiB", "--min", "15MiB", check=False)
        self.assertIn("left to promise", refusal.stderr)
        vm = self.cluster.vm("a")
        self.assertEqual((vm["resident_min_bytes"], vm["resident_limit_bytes"]), (before, 10 * MIB))
        self.cluster.command("vm", "set", "a", "--min", "10MiB")

    def test_a_restarted_host_keeps_the_minimum_of_a_guest_that_has_yet_to_return(self) -> None:
        absent, _ = self.start("ab")
        absent.path += ".away"
        self.cluster.kill("host/0")
        self.cluster.restart("host/0")
        self.cluster.wait_cut_off()
        self.assertIn("left to promise", self.start("c")[0].stopped)

    def test_running_guests_outlast_a_loss_of_dram_and_advice_names_a_host_for_one(self) -> None:
        guests = self.start("ab")
        for page in range(4096):
            guests[0].write(page, page.to_bytes(2) * (PAGE // 2))
        self.cluster.crash("host/0", lambda name: self.cluster.node(name).configure(memory="12MiB"))
        wait_until(lambda: "MEMORY_OVERPROMISED" in [problem["code"] for problem in self.cluster.status()["problems"]], self.cluster.logs)
        for advice in json.loads(self.cluster.command("host", "advise", "--json").stdout), self.get("host/1", "/v1/advice"):
            self.assertLessEqual({"from": "host/0", "to": "host/1", "reason": "overpromised"}.items(), advice["steps"][0].items())
            self.assertEqual(advice["headroom_bytes"], advice["hosts"][1]["headroom_bytes"])
        self.assertRegex(self.cluster.command("host", "advise").stdout, r"Move [ab] from host/0 \(overpromised\) to host/1")
        for page in range(4096):
            self.assertEqual(guests[0].read(page), page.to_bytes(2) * (PAGE // 2))

    def test_a_guest_that_restarts_at_once_keeps_its_place_on_an_overpromised_host(self) -> None:
        first, _ = self.start("ab")
        self.cluster.command("host", "set", "0", "--memory-cap", "12MiB", "--no-wait")
        first.close()
        wait_until(lambda: self.get("host/0", "/v1/host")["memory_promised_bytes"] < 12 * MIB, "the guest to end")
        self.assertIn("left to promise", self.start("c")[0].stopped)
        self.assertTrue(self.start("a")[0].admitted)

    def test_advice_names_a_silent_host(self) -> None:
        self.cluster.kill("host/1")
        self.assertEqual([host["why_closed"] for host in self.get("host/0", "/v1/advice")["hosts"]], ["", "silent"])


if __name__ == "__main__":
    unittest.main()
