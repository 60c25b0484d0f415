"""A running member's checks of its own disk."""

import base64
import json
import re
import signal
import time
import tomllib
from contextlib import closing, suppress

from tests.etcd import raft_gate_test
from tests.etcd.member_disks import flip_a_bit
from tests.harness.known_bugs import known_bug
from tests.harness.processes import PATIENCE_S, is_running, run, wait_until
from tests.security.stolen_key_test import encoded
from tests.vms.api_test import connect

VALUE = "acknowledged"


class ScrubTest(raft_gate_test.BusyMemberTest):
    plan = {"hosts": 1, "pool_nodes": 0}

    def setUp(self) -> None:
        super().setUp()
        self.era()
        self.put("etcd/0", VALUE)

    def ask_as_a_host(self, member: str, method: str, request: object) -> str:
        with suppress(OSError), closing(connect(self.cluster, member, self.cluster.config("host/0").with_suffix(""))) as line:
            line.request("POST", f"/v3/kv/{method}", json.dumps(request))
            return str(line.getresponse().read().decode())
        return "no answer"

    def key(self) -> dict[str, object]:
        return {"key": encoded(f"/tierswap/{tomllib.loads(self.cluster.config('host/0').read_text())['cluster']}/owned/host/0/probe")}

    def swap(self, member: str, expected: str | None, value: str) -> str:
        test: dict[str, object] = {"target": "VALUE", "value": encoded(expected)} if expected else {"target": "CREATE", "create_revision": 0}
        return self.ask_as_a_host(member, "txn", {"compare": [self.key() | test], "success": [{"request_put": self.key() | {"value": encoded(value)}}]})

    def read(self, member: str) -> str:
        return self.ask_as_a_host(member, "range", self.key())

    def damage_a_hosts_record(self) -> None:
        self.cluster.kill("host/0")
        wait_until(lambda: self.swap("etcd/0", None, "genuine") and encoded("genuine") in self.read("etcd/0"), self.cluster.logs)
        wait_until(lambda: b"genuine" in self.database("etcd/0").read_bytes(), "etcd to write its database")
        self.wait_for_a_check("etcd/0")
        flip_a_bit(self.database("etcd/0"), b"genuine")

    def add_a_vm_that_only_etcd_knows(self) -> None:
        self.cluster.add_vm("genuine")
        wait_until(lambda: "vms/genuine" in self.etcdctl("etcd/0", "get", "--prefix", "--keys-only", "/tierswap/").stdout, self.cluster.logs)
        self.cluster.kill("host/0")
        wait_until(lambda: b"vms/genuine" in self.database("etcd/0").read_bytes(), "etcd to write its database")

    def damage_the_log(self, member: str) -> None:
        with self.log_file(member).open("r+b") as log:
            log.seek(60_000_000)
            log.write(b"\1")

    def assert_no_command_is_misled(self) -> None:
        self.add_a_vm_that_only_etcd_knows()
        config = self.cluster.dir / "admin.toml"
        config.write_text(re.sub(r"(?m)^etcd = [^]]*]", f'etcd = ["{self.cluster.nodes["etcd/0"]["addresses"][0]}"]', config.read_text()))
        wait_until(lambda: "genuine" in self.cluster.command("status", "--json", check=False).stdout, self.cluster.logs)
        self.wait_for_a_check("etcd/0")
        flip_a_bit(self.database("etcd/0"), b"genuine")
        self.assertNotIn("genuind", self.cluster.command("status", "--json", check=False).stdout)


class SoleMember(ScrubTest):
    plan = ScrubTest.plan | {"etcd_nodes": 1}

    def test_a_database_that_goes_bad_misleads_no_node(self) -> None:
        self.damage_a_hosts_record()
        self.assertNotIn(encoded("genuind"), self.read("etcd/0"))
        self.wait_for_line("etcd/0", "the database is damaged")

    def test_nor_does_it_fail_a_swap_that_should_succeed(self) -> None:
        self.damage_a_hosts_record()
        if "header" in (answer := self.swap("etcd/0", "genuine", "next")):  # etcd 3.5 still has its last write in memory.
            self.assertIn('"succeeded":true', answer)
            self.assertIn(" 3.5.", run("etcd", "--version").stdout)

    def test_nor_does_it_mislead_a_command(self) -> None:
        self.assert_no_command_is_misled()

    def test_nor_does_it_mislead_a_node_once_its_log_is_damaged_too(self) -> None:
        self.cluster.kill("host/0")
        self.wait_for_a_check("etcd/0")
        flip_a_bit(self.log_file("etcd/0"), VALUE.encode())
        self.wait_for_line("etcd/0", "needs mending")
        name = base64.b64decode(str(self.key()["key"])).decode()
        wait_until(lambda: self.etcdctl("etcd/0", "put", name, "genuine").returncode == 0, self.cluster.logs)
        wait_until(lambda: b"genuine" in self.database("etcd/0").read_bytes(), "etcd to write its database")
        flip_a_bit(self.database("etcd/0"), b"genuine")
        for _ in range(3):  # A read asks for a check, and the next could profit from it.
            self.assertNotIn(encoded("genuind"), self.read("etcd/0"))

    def test_a_value_that_has_not_passed_the_proxy_is_served(self) -> None:
        name = base64.b64decode(str(self.key()["key"])).decode()
        for value in "first", "second":
            wait_until(lambda: self.etcdctl("etcd/0", "put", name, value).returncode == 0, self.cluster.logs)
            wait_until(lambda: encoded(value) in self.read("etcd/0"), self.cluster.logs)


class Scrub(ScrubTest):
    def test_a_stray_bit_behind_a_growing_log_is_noticed(self) -> None:
        self.damage_the_log("etcd/0")

        def has_stopped() -> bool:
            self.write_many("etcd/1", 5, clients=1)
            return not is_running(self.cluster.node("etcd/0").pid)

        wait_until(has_stopped, "etcd/0 to stop")
        self.wait_for_exit("etcd/0")
        self.wait_for_line("etcd/0", "the log has a hole")
        self.cluster.restart("etcd/0")
        self.assert_answers("etcd/0", VALUE)

    def test_a_database_that_goes_bad_between_two_checks_misleads_no_node(self) -> None:
        self.damage_a_hosts_record()
        self.assertNotIn(encoded("genuind"), self.read("etcd/0"))
        self.assertNotIn("succeeded", self.swap("etcd/0", "genuind", "next"))

    def test_nor_does_one_that_has_missed_a_swap_by_a_passing_misread(self) -> None:
        self.damage_a_hosts_record()
        wait_until(lambda: self.swap("etcd/1", "genuine", "next") and encoded("next") in self.read("etcd/1"), self.cluster.logs)
        self.read("etcd/0")  # It has then applied the swap.
        flip_a_bit(self.database("etcd/0"), b"genuind")
        self.assertNotIn(encoded("genuine"), self.read("etcd/0"))

    def test_nor_does_it_mislead_a_command(self) -> None:
        self.assert_no_command_is_misled()

    def test_status_lists_the_vms_by_another_member_then(self) -> None:
        """It first asks whichever member is the fastest. A call that has run out of time shows nothing."""
        self.add_a_vm_that_only_etcd_knows()
        self.wait_for_a_check("etcd/0")
        flip_a_bit(self.database("etcd/0"), b"genuine")
        for _ in range(30):
            began = time.monotonic()
            status = self.cluster.status()
            if time.monotonic() - began < 1 and not any(problem["node"].startswith("etcd") for problem in status["problems"]):
                self.assertEqual([vm["name"] for vm in status["vms"]], ["genuine"])

    def test_two_members_with_damaged_logs_stop_in_turn(self) -> None:
        """Each has heard that the other runs, and then waits for the third."""
        damaged = {"etcd/0", "etcd/1"}
        self.wait_for_a_check("etcd/0")
        time.sleep(2)  # The pauses only bring the two together. Any other timing must pass too.
        for member in damaged:
            self.damage_the_log(member)
        self.cluster.signal("etcd/2", signal.SIGSTOP)
        time.sleep(15)
        self.cluster.signal("etcd/2", signal.SIGCONT)
        while damaged:
            stopped = wait_until(lambda: [member for member in damaged if not is_running(self.cluster.node(member).pid)], self.cluster.logs, 4 * PATIENCE_S)[0]
            damaged.remove(stopped)
            self.wait_for_exit(stopped)
            self.assertTrue(all(is_running(self.cluster.node(member).pid) for member in damaged), "both have stopped")
            self.cluster.restart(stopped)
            self.wait_for_line(stopped, "caught up from")
        self.assert_everywhere(VALUE)

    @known_bug("X25", "answered from the damage", is_race=True)
    def test_a_database_that_goes_bad_between_two_checks_does_not_answer(self) -> None:
        wait_until(lambda: VALUE.encode() in self.database("etcd/0").read_bytes(), "etcd to write its database")
        self.wait_for_a_check("etcd/0")
        flip_a_bit(self.database("etcd/0"), VALUE.encode())
        found = wait_until(lambda: self.get("etcd/0") or not is_running(self.cluster.node("etcd/0").pid) and VALUE, self.cluster.logs)
        self.assertEqual(found, VALUE, "it answered from the damage")
