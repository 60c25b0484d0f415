"""The supervisor never makes etcd less available than it needs to."""

import json
import signal
import ssl
import time
import unittest
from contextlib import closing
from http.client import HTTPSConnection
from pathlib import Path

from tests.etcd.etcd_member_test import MEMBERS, EtcdTest
from tests.harness.nbd_client import PAGE, NbdClient
from tests.harness.processes import wait_until

CONTENTS = b"kept" * (64 * PAGE // 4)


class Reboots(EtcdTest):
    def reboot(self, node, after_s=1):
        self.cluster.kill(node)
        time.sleep(after_s)
        self.cluster.forget_uptime(node)
        self.cluster.restart(node)

    def members_down(self):
        return sorted(problem["node"] for problem in self.cluster.status()["problems"] if problem["code"] == "ETCD_DOWN")

    def wait_until_down(self, members, patience_s):
        wait_until(lambda: self.members_down() == members, self.cluster.logs, patience_s)

    def wait_for_etcd_itself(self, member):
        """The member's process becomes etcd as soon as it has caught up."""
        command, deadline = Path(f"/proc/{self.cluster.nodes[member]['pid']}/cmdline"), time.monotonic() + 60
        while not command.read_bytes().startswith(b"etcd\0"):
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.002)

    def leader(self):
        for member in MEMBERS:
            answer = self.etcdctl(member, "endpoint", "status", "--write-out=json")
            status = json.loads(answer.stdout)[0]["Status"] if answer.returncode == 0 else {}
            if status and status.get("leader") == status["header"]["member_id"]:
                return member


class OneOfFiveAway(Reboots):
    plan = {"etcd_nodes": 5}

    def test_the_others_come_back_from_their_reboots(self):
        uri = self.cluster.add_vm("v")
        with NbdClient(uri) as disk:
            self.assertEqual(disk.write(0, CONTENTS), 0)
        self.reboot("etcd/0")
        self.wait_until_down([], patience_s=60)
        self.cluster.kill("etcd/4")
        time.sleep(10)  # By now etcd would refuse to add a member.
        for member, patience_s in ("etcd/0", 60), ("etcd/1", 30):
            self.reboot(member)
            self.wait_until_down(["etcd/4"], patience_s)
        self.cluster.add_vm("w")

        def read():
            try:
                with NbdClient(uri) as disk:
                    return disk.read(0, len(CONTENTS))
            except OSError:
                return None

        self.reboot("host/0")
        self.assertEqual(wait_until(read, self.cluster.logs, patience_s=20), CONTENTS)
        self.cluster.restart("etcd/4")
        wait_until(lambda: self.cluster.status()["healthy"], self.cluster.logs, patience_s=90)


class AsAnotherComesBack(Reboots):
    """The leader fails just as a rebooted member starts its etcd."""
    plan = {}

    def assert_heals_after(self, fail):
        self.put("etcd/0", "kept")
        self.cluster.add_vm("v")
        leader = wait_until(self.leader, "a leader")
        first = next(member for member in MEMBERS if member != leader)
        self.reboot(first)
        self.wait_for_etcd_itself(first)
        fail(leader)
        wait_until(lambda: self.cluster.status()["healthy"], self.cluster.logs, patience_s=90)
        self.assert_everywhere("kept")

    def test_the_leader_reboots(self):
        self.assert_heals_after(lambda leader: self.reboot(leader, after_s=3))

    def test_the_leader_loses_its_disk(self):
        def lose_disk(leader):
            self.cluster.kill(leader)
            self.cluster.wipe(leader)
            self.cluster.restart(leader)

        self.assert_heals_after(lose_disk)


class SlowAnswers(Reboots):
    def test_a_member_catches_up_though_no_answer_comes_within_a_second(self):
        """It never runs at the same time as the others, so each round trip takes 0.8 s. A query needs two."""
        def run_only(running, seconds):
            for member in sorted(MEMBERS, key=running.count):
                self.cluster.signal(member, signal.SIGCONT if member in running else signal.SIGSTOP)
            time.sleep(seconds)

        def has_caught_up():
            run_only(MEMBERS[:1], 0.2)
            run_only(MEMBERS[1:], 0.55)
            return "caught up from" in Path(self.cluster.nodes["etcd/0"]["log"]).read_text()

        self.put("etcd/0", "kept")
        self.cluster.kill("etcd/0")
        self.cluster.wipe("etcd/0")
        self.put("etcd/1", "missed")
        self.cluster.restart("etcd/0")
        try:
            wait_until(has_caught_up, self.cluster.logs)
        finally:
            run_only(MEMBERS, 0)
        self.assert_everywhere("missed")


class Waiting(Reboots):
    def test_a_member_keeps_its_disk_and_its_place_until_it_has_caught_up(self):
        """The others' logs are moved aside. They keep their quorum, but etcd/0 cannot copy them."""
        self.put("etcd/0", "kept")
        listed = self.etcdctl("etcd/1", "member", "list").stdout
        self.cluster.kill("etcd/0")
        data = Path(self.cluster.nodes["etcd/0"]["data"])
        files = {file: file.stat().st_ino for file in data.rglob("*") if file.is_file()}
        self.cluster.forget_uptime("etcd/0")
        hidden = {}
        for member in "etcd/1", "etcd/2":
            log = Path(self.cluster.nodes[member]["data"], "member/wal")
            hidden[log] = log.rename(log.with_name("hidden"))
        self.cluster.restart("etcd/0")
        wait_until(lambda: "cannot catch up from etcd/2" in self.cluster.logs(), self.cluster.logs)
        self.assertEqual({file: file.stat().st_ino for file in files}, files)
        self.assertEqual(self.etcdctl("etcd/1", "member", "list").stdout, listed)
        for log, hiding_place in hidden.items():
            hiding_place.rename(log)
        self.assert_everywhere("kept")
        self.assertEqual(self.etcdctl("etcd/0", "member", "list").stdout, listed)

    def test_only_a_member_that_is_known_not_to_lead_reports_its_log(self):
        """A leader's files may lack an entry that it has already sent."""
        keys = self.cluster.dir / "keys"
        tls = ssl.create_default_context(cafile=keys / "ca.crt")
        tls.load_cert_chain(keys / "admin.crt", keys / "admin.key")

        def reports(member):
            with closing(HTTPSConnection(self.cluster.nodes[member]["addresses"][0], context=tls)) as supervisor:
                supervisor.request("GET", "/disk/summary")
                return supervisor.getresponse().status == 200

        wait_until(lambda: [member for member in MEMBERS if not reports(member)] == [self.leader()], "all but the leader")
        self.cluster.kill("etcd/1", "etcd/2")
        wait_until(lambda: reports("etcd/0"), "the member that is left")

    def test_the_return_of_a_missing_disk_ends_the_wait_for_an_operator(self):
        """etcd/2 lacks the last write, so the two that have lost their disks must not settle for its log."""
        self.put("etcd/2", "old")
        self.cluster.kill("etcd/2")
        self.put("etcd/0", "acknowledged")
        self.cluster.kill("etcd/0", "etcd/1")
        disk = Path(self.cluster.nodes["etcd/0"]["data"], "member")
        missing = disk.rename(self.cluster.scratch / "missing")
        self.cluster.wipe("etcd/1")
        self.cluster.restart(*MEMBERS)
        wait_until(lambda: "most members have old or empty disks" in self.cluster.logs(), self.cluster.logs)
        self.assertIsNone(self.get("etcd/2"))
        self.cluster.kill("etcd/0")
        missing.rename(disk)
        self.cluster.restart("etcd/0")
        self.assert_everywhere("acknowledged")


if __name__ == "__main__":
    unittest.main()
