"""Guests that lend each other memory, measured from outside the daemon, and an operator's controls over that."""

import json
import random
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor

from tests.harness.cluster import Cluster
from tests.harness.memory_guest import PAGE, MemoryGuest
from tests.harness.processes import PATIENCE_S, tierswap, wait_until

PAGES, ENTITLEMENT = 2048, 1024


def contents(stamp):
    return random.Random(stamp).randbytes(PAGE)


class SharingTest(unittest.TestCase):
    """The DRAM tier is empty, so the guests' entitlements are the whole budget."""

    def setUp(self):
        self.cluster = self.enterContext(Cluster(etcd_nodes=1, host_dram="0"))
        self.busy, self.idle = self.guests = [self.start_guest(name) for name in ("busy", "idle")]
        self.budget, self.reader, done = 2 * ENTITLEMENT, self.busy, threading.Event()
        self.work = self.enterContext(ThreadPoolExecutor()).submit(self.read_until, done)
        self.addCleanup(self.work.result, PATIENCE_S)
        self.addCleanup(done.set)

    def start_guest(self, name):
        self.cluster.add_vm(name, size=PAGES * PAGE)
        guest = MemoryGuest(self.cluster.vm(name)["memory_socket"], PAGES, ENTITLEMENT)
        self.addCleanup(guest.close)
        for page in range(PAGES):
            guest.write(page, contents(page))
        return guest

    def held(self):
        """A frame may pass from one guest to the other between two readings, so each guest counts with the least of several."""
        readings = [[guest.resident_pages() for guest in self.guests] for _ in range(3)]
        return sum(map(min, zip(*readings)))

    def read_until(self, done):
        dice = random.Random(1)
        while not done.is_set():
            page, budget = dice.randrange(PAGES), self.budget
            assert self.reader.read(page) == contents(page), f"page {page} is wrong"
            assert self.held() <= max(budget, self.budget)

    def wait_until(self, condition, what):
        wait_until(lambda: self.work.done() or condition(), what)
        self.assertFalse(self.work.done() and self.work.result())

    def restart_host(self):
        self.cluster.kill("host/0")
        self.cluster.restart("host/0")
        self.cluster.wait_healthy()

    def host(self):
        """Asks with the host's own key, which needs no etcd."""
        return json.loads(tierswap("host", "ls", "--json", "--cluster", self.cluster.config("host/0").parent).stdout)[0]

    def test_a_loan_is_shown_outlives_the_daemon_and_is_called_in(self):
        self.wait_until(lambda: self.busy.resident_pages() > 1.3 * ENTITLEMENT, "a loan")
        self.restart_host()
        self.wait_until(lambda: self.cluster.vm("busy")["resident_bytes"] > 1.3 * ENTITLEMENT * PAGE, "the loan to show")
        self.wait_until(lambda: self.cluster.vm("busy")["working_set_bytes"] > 0.8 * PAGES * PAGE, "the working set to show")
        self.assertEqual(self.host()["memory_budget_bytes"], self.budget * PAGE)
        self.assertIn("entitled   to 4.0 MiB; 512 KiB at least, 8.0 MiB at most, weight 1", self.cluster.command("vm", "show", "idle").stdout)
        self.assertRegex(self.cluster.command("top", "--count=1", "--interval=0.1").stdout, r"busy +host/0 .* 4\.0 MiB +[5-8]\.\d MiB")
        self.reader = self.idle
        self.wait_until(lambda: self.idle.resident_pages() > 0.8 * ENTITLEMENT, "the lender to get its memory back")

    def test_bounds_and_a_weight_outlive_the_daemon(self):
        for options in ["--min", "5MiB"], ["--max", "3MiB"], ["--weight", "1000"]:
            self.assertIn("must", self.cluster.command("vm", "set", "busy", *options, check=False).stderr)
        self.cluster.command("vm", "set", "busy", "--resident", "2MiB", "--min", "1MiB", "--max", "3MiB", "--weight", "2.5")
        self.wait_until(lambda: self.busy.resident_pages() <= 768, "the maximum to bind")
        self.restart_host()
        self.wait_until(lambda: self.cluster.vm("busy")["weight"] > 0, "the guest to attach")
        fields = "resident_limit_bytes", "resident_min_bytes", "resident_max_bytes", "weight"
        self.assertEqual([self.cluster.vm("busy")[field] for field in fields], [2 << 20, 1 << 20, 3 << 20, 2.5])
        self.assertLessEqual(self.busy.resident_pages(), 768)

    def test_a_cap_binds_without_etcd_and_outlives_the_daemon(self):
        self.cluster.kill("etcd/0")
        self.cluster.command("host", "set", "0", "--memory-cap", "4MiB")
        self.cluster.restart("etcd/0")
        repaid = {"memory_budget_bytes": 4 << 20, "memory_owed_bytes": 0}
        self.wait_until(lambda: repaid.items() <= self.host().items(), "the cap to bind")
        self.budget = 1024
        self.restart_host()
        self.assertEqual(self.host()["memory_cap_bytes"], 4 << 20)
        self.budget = 2 * ENTITLEMENT
        self.cluster.command("host", "set", "0", "--memory-cap", "0")
        self.wait_until(lambda: self.held() > 1200, "the guests to grow")

    def test_a_command_that_lowers_the_budget_returns_once_the_host_is_within_it(self):
        for pages in 1536, 1024, 512:
            self.cluster.command("host", "set", "0", "--memory-cap", pages * PAGE)
            self.assertLessEqual(self.held(), pages)
            self.budget = pages
        self.budget = 2 * ENTITLEMENT
        self.cluster.command("host", "set", "0", "--memory-cap", "0")
        self.wait_until(lambda: self.held() > 1400, "the guests to grow")
        self.cluster.command("vm", "set", "idle", "--resident", "1MiB")
        self.assertLessEqual(self.held(), ENTITLEMENT + 256)

    def test_the_published_budget_holds_while_a_lender_exits_and_the_daemon_restarts(self):
        def is_published(pages):
            """The budget only falls here, so what is held after it has been read must be within it."""
            host = self.host()
            if host.get("serving"):
                self.assertLessEqual(self.held() * PAGE, host["memory_budget_bytes"])
            return host.get("memory_budget_bytes") == pages * PAGE

        self.wait_until(lambda: self.busy.resident_pages() > 1.3 * ENTITLEMENT, "a loan")
        self.cluster.kill("host/0")
        self.cluster.restart("host/0")
        self.wait_until(lambda: is_published(2 * ENTITLEMENT), "the budget to be published again")
        self.guests = [self.busy]
        self.idle.close()
        self.wait_until(lambda: is_published(ENTITLEMENT), "the budget to fall")

    def test_a_cap_is_not_in_force_while_a_guest_that_may_exceed_it_is_away(self):
        self.idle.path = "/nonexistent"
        self.cluster.kill("host/0")
        self.cluster.restart("host/0")
        self.wait_until(lambda: self.host().get("serving"), "the host to serve")
        refusal = self.cluster.command("host", "set", "0", "--memory-cap", "2MiB", check=False)
        self.assertNotEqual(refusal.returncode, 0)
        self.assertIn("not in force yet", refusal.stderr)
        self.assertEqual(self.host()["memory_budget_bytes"], 2 * ENTITLEMENT * PAGE)
        self.idle.path = self.cluster.vm("idle")["memory_socket"]
        self.cluster.command("host", "set", "0", "--memory-cap", "2MiB")
        self.assertLessEqual(self.held(), 512)


class MachineLoanTest(unittest.TestCase):
    start_guest = SharingTest.start_guest

    def test_by_default_a_lone_guest_is_paged_only_to_keep_it_within_a_maximum(self):
        self.cluster = Cluster(etcd_nodes=1, host_dram="0")
        self.cluster.options.remove("--sharing=all")
        self.enterContext(self.cluster)
        guest = self.start_guest("web")
        self.assertEqual((guest.resident_pages(), self.cluster.vm("web")["used_bytes"]), (PAGES, 0))
        self.cluster.command("vm", "set", "web", "--max", ENTITLEMENT * PAGE)
        wait_until(lambda: guest.resident_pages() <= ENTITLEMENT, "the maximum to bind")
        for page in range(PAGES):
            self.assertEqual(guest.read(page), contents(page))
        self.assertLessEqual(guest.resident_pages(), ENTITLEMENT)


class AbsentGuestTest(unittest.TestCase):
    start_guest = SharingTest.start_guest

    def test_a_new_guest_gets_what_the_cap_leaves_while_another_is_away(self):
        self.cluster = self.enterContext(Cluster(etcd_nodes=1, host_dram="0"))
        cap = ENTITLEMENT + 512
        self.cluster.command("host", "set", "0", "--memory-cap", cap * PAGE)
        away = self.start_guest("away")
        self.cluster.add_vm("new", size=PAGES * PAGE)
        away.path = "/nonexistent"
        self.cluster.kill("host/0")
        self.cluster.restart("host/0")
        self.cluster.wait_cut_off()
        new = MemoryGuest(self.cluster.vm("new")["memory_socket"], PAGES, ENTITLEMENT)
        self.addCleanup(new.close)

        def fill():
            for page in range(PAGES):
                new.write(page, contents(page))
                assert new.resident_pages() + away.resident_pages() <= cap

        with ThreadPoolExecutor() as pool:
            try:
                pool.submit(fill).result(PATIENCE_S)
            finally:
                away.path = self.cluster.vm("away")["memory_socket"]


if __name__ == "__main__":
    unittest.main()
