"""Raft itself carries neither a former history's acknowledgements nor a damaged database."""

import base64
import http.client
import json
import os
import signal
import ssl
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path

from tests.etcd.etcd_member_test import MEMBERS
from tests.etcd.member_disks import MemberDiskTest, flip_a_bit
from tests.harness.processes import PATIENCE_S, is_running, wait_until

FOUNDERS = MEMBERS[:2]


def family_of(pid: int) -> list[int]:
    children = [int(child) for task in Path(f"/proc/{pid}/task").iterdir() for child in (task / "children").read_text().split()]
    return [pid, *(descendant for child in children for descendant in family_of(child))]


class BusyMemberTest(MemberDiskTest):
    def write_many(self, member: str, count: int, clients: int = 25) -> None:
        keys = self.cluster.dir / "keys"
        tls = ssl.create_default_context(cafile=keys / "ca.crt")
        tls.load_cert_chain(keys / "admin.crt", keys / "admin.key")

        def put(link: http.client.HTTPSConnection) -> bool:
            try:
                link.request("POST", "/v3/kv/put", json.dumps({"key": base64.b64encode(b"filler").decode()}))
                return b"revision" in link.getresponse().read()
            except (OSError, http.client.HTTPException):
                link.close()
                return False

        def write(_: int) -> None:
            address = self.cluster.nodes[member]["addresses"][0]
            with closing(http.client.HTTPSConnection(address, context=tls, timeout=PATIENCE_S)) as link:
                for _ in range(count // clients):
                    wait_until(lambda: put(link), self.cluster.logs)

        with ThreadPoolExecutor(clients) as threads:
            list(threads.map(write, range(clients)))

    def wait_for_a_check(self, member: str) -> None:
        """The next is then at least ten seconds away."""
        seal = self.data(member) / "member/seal"
        before = seal.stat().st_mtime_ns
        wait_until(lambda: seal.stat().st_mtime_ns != before, self.cluster.logs)


class FormerHistory(BusyMemberTest):
    def setUp(self) -> None:
        super().setUp()
        self.era()
        self.write_many("etcd/2", 500)

    @contextmanager
    def paused(self, *members: str) -> Iterator[None]:
        pids = [pid for member in members for pid in family_of(self.cluster.node(member).pid)]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)

    def found_anew(self) -> None:
        self.cluster.kill(*FOUNDERS)
        for member in FOUNDERS:
            self.cluster.wipe(member)
            self.first_start(member).touch()
        self.boot(*FOUNDERS)
        self.put("etcd/0", "new")

    def assert_it_stops_and_rejoins(self) -> None:
        self.wait_for_exit("etcd/2")
        self.assertIn("has begun anew without this member", self.cluster.node("etcd/2").log.read_text())
        self.cluster.restart("etcd/2")
        self.assert_answers("etcd/2", "new")

    def test_a_member_that_starts_while_the_founders_are_paused_acknowledges_nothing(self) -> None:
        self.stop("etcd/2")
        self.found_anew()
        with self.paused(*FOUNDERS):
            self.cluster.restart("etcd/2")
            program = Path(f"/proc/{self.cluster.node('etcd/2').pid}/comm")
            wait_until(lambda: program.read_text() == "etcd\n", self.cluster.logs)
        self.assert_it_stops_and_rejoins()

    def test_nor_does_one_that_was_paused_while_they_founded(self) -> None:
        with self.paused("etcd/2"):
            self.found_anew()
        self.assert_it_stops_and_rejoins()


class LeadersSnapshot(BusyMemberTest):
    def leads(self, member: str) -> bool:
        answers = json.loads(self.etcdctl(member, "endpoint", "status", "--write-out=json").stdout or "[]") or []
        return any(answer["Status"].get("leader") == answer["Status"]["header"]["member_id"] for answer in answers)

    def leave_one_behind(self) -> str:
        """Returns the leader."""
        self.era()
        self.stop("etcd/2")
        self.put("etcd/0", "acknowledged")
        self.write_many("etcd/0", 10_200, clients=100)
        return str(wait_until(lambda: next(filter(self.leads, MEMBERS[:2]), None), self.cluster.logs))

    def test_a_slow_check_only_delays_it(self) -> None:
        self.leave_one_behind()
        for member in MEMBERS[:2]:
            peer_proxy = family_of(self.cluster.node(member).pid)[2]
            tracer = self.enterContext(subprocess.Popen(["strace", "-f", "-o/dev/null", f"-P{self.data(member)}/member/seal", f"-p{peer_proxy}",
                                                         "--trace=openat", "--inject=openat:delay_enter=14s"], stderr=subprocess.PIPE))
            self.addCleanup(tracer.kill)
            assert tracer.stderr
            self.assertIn(b"attached", tracer.stderr.readline())
        self.cluster.restart("etcd/2")
        self.assert_answers("etcd/2", "acknowledged")

    def test_it_does_not_bring_a_bad_bit_to_a_member_that_lags(self) -> None:
        leader = self.leave_one_behind()
        self.wait_for_a_check(leader)
        flip_a_bit(self.database(leader), b"acknowledged")
        self.cluster.restart("etcd/2")
        self.assert_answers("etcd/2", "acknowledged")
        self.wait_for_exit(leader)
        self.cluster.restart(leader)
        self.assert_answers(leader, "acknowledged")
        self.assertTrue(is_running(self.cluster.node("etcd/2").pid))
