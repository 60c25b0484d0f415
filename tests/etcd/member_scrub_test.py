"""A running member's checks of its own disk."""

import json
import tomllib
from contextlib import closing, suppress

from tests.etcd import raft_gate_test
from tests.etcd.member_disks import flip_a_bit
from tests.harness.known_bugs import known_bug
from tests.harness.processes import is_running, wait_until
from tests.security.stolen_key_test import encoded
from tests.vms.api_test import connect

VALUE = "acknowledged"


class Scrub(raft_gate_test.BusyMemberTest):
    plan = {"hosts": 1, "pool_nodes": 0}

    def setUp(self) -> None:
        super().setUp()
        self.era()
        self.put("etcd/0", VALUE)

    def test_a_stray_bit_behind_a_growing_log_is_noticed(self) -> None:
        with self.log_file("etcd/0").open("r+b") as log:
            log.seek(60_000_000)
            log.write(b"\1")

        def has_stopped() -> bool:
            self.write_many("etcd/1", 5, clients=1)
            return not is_running(self.cluster.node("etcd/0").pid)

        wait_until(has_stopped, "etcd/0 to stop")
        self.wait_for_exit("etcd/0")
        self.wait_for_line("etcd/0", "the log has a hole")
        self.cluster.restart("etcd/0")
        self.assert_answers("etcd/0", VALUE)

    def ask_as_a_host(self, method: str, request: object) -> tuple[int, str] | None:
        with suppress(OSError), closing(connect(self.cluster, "etcd/0", self.cluster.config("host/0").with_suffix(""))) as line:
            line.request("POST", f"/v3/kv/{method}", json.dumps(request))
            answer = line.getresponse()
            return answer.status, answer.read().decode()
        return None

    def test_a_database_that_goes_bad_between_two_checks_misleads_no_node(self) -> None:
        key = {"key": encoded(f"/tierswap/{tomllib.loads(self.cluster.config('host/0').read_text())['cluster']}/owned/host/0/probe")}

        def swap(test: dict[str, object], value: str) -> str:
            return str(self.ask_as_a_host("txn", {"compare": [key | test], "success": [{"request_put": key | {"value": encoded(value)}}]}))

        def read() -> str:
            return str(self.ask_as_a_host("range", key))

        wait_until(lambda: swap({"target": "CREATE", "create_revision": 0}, "genuine") and encoded("genuine") in read(), self.cluster.logs)
        wait_until(lambda: b"genuine" in self.database("etcd/0").read_bytes(), "etcd to write its database")
        self.wait_for_a_check("etcd/0")
        flip_a_bit(self.database("etcd/0"), b"genuine")
        self.assertNotIn(encoded("genuind"), read())
        self.assertNotIn("succeeded", swap({"target": "VALUE", "value": encoded("genuind")}, "next"))

    @known_bug("X25", "answered from the damage", is_race=True)
    def test_a_database_that_goes_bad_between_two_checks_does_not_answer(self) -> None:
        wait_until(lambda: VALUE.encode() in self.database("etcd/0").read_bytes(), "etcd to write its database")
        self.wait_for_a_check("etcd/0")
        flip_a_bit(self.database("etcd/0"), VALUE.encode())
        found = wait_until(lambda: self.get("etcd/0") or not is_running(self.cluster.node("etcd/0").pid) and VALUE, self.cluster.logs)
        self.assertEqual(found, VALUE, "it answered from the damage")
