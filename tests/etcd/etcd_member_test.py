"""An etcd member whose disk went back must not vote until it has caught up."""

import contextlib
import itertools
import json
import os
import re
import signal
import socket
import ssl
import subprocess
import time
import unittest
from pathlib import Path
from unittest import mock

from tests.harness.cluster import Cluster
from tests.harness.processes import PATIENCE_S, ROOT, is_running, run, wait_until

MEMBERS = ("etcd/0", "etcd/1", "etcd/2")


class EtcdTest(unittest.TestCase):
    plan = {"hosts": 0, "pool_nodes": 0}

    def setUp(self):
        self.cluster = self.enterContext(Cluster(**self.plan))

    def etcdctl(self, member, *arguments):
        keys = self.cluster.dir / "keys"
        return run("etcdctl", f"--endpoints=https://{self.cluster.nodes[member]['addresses'][0]}",
                   f"--cacert={keys}/ca.crt", f"--cert={keys}/admin.crt", f"--key={keys}/admin.key",
                   "--command-timeout=2s", *arguments, check=False)

    def put(self, member, value):
        wait_until(lambda: self.etcdctl(member, "put", "key", value).returncode == 0, self.cluster.logs)

    def get(self, member):
        """None if the member does not answer."""
        answer = self.etcdctl(member, "get", "key", "--print-value-only")
        return answer.stdout.strip() if answer.returncode == 0 else None

    def assert_everywhere(self, value):
        self.cluster.wait_healthy()
        for member in MEMBERS:
            self.assertEqual(wait_until(lambda: self.get(member), member), value)

    def assert_no_quorum_with_a_lagging_member(self, spoil_disk):
        """Only etcd/0 and etcd/1 have the last write. With etcd/0 down, etcd/1 forgets it."""
        self.put("etcd/2", "old")
        snapshot = self.cluster.snapshot("etcd/1")
        self.cluster.kill("etcd/2")
        self.put("etcd/0", "acknowledged")
        self.cluster.kill("etcd/0", "etcd/1")
        spoil_disk(snapshot)
        self.cluster.restart("etcd/1", "etcd/2")
        for _ in range(4):
            time.sleep(1)
            self.assertIsNone(self.get("etcd/2"))
        self.cluster.restart("etcd/0")
        self.assert_everywhere("acknowledged")
        self.cluster.kill("etcd/0")
        self.put("etcd/1", "it votes again")


class OldDisk(EtcdTest):
    def test_it_does_not_vote(self):
        self.assert_no_quorum_with_a_lagging_member(lambda old: self.cluster.roll_back("etcd/1", old))

    def test_it_rejoins_after_a_reboot_and_a_disk_of_its_former_seat_is_old_too(self):
        snapshot = self.cluster.snapshot("etcd/1")
        for rebooted in (True, False):
            self.put("etcd/0", f"rebooted {rebooted}")
            self.cluster.kill("etcd/1")
            self.cluster.roll_back("etcd/1", snapshot)
            if rebooted:
                self.cluster.forget_uptime("etcd/1")
            self.cluster.restart("etcd/1")
            self.assert_everywhere(f"rebooted {rebooted}")

    def test_it_rejoins_after_it_has_trusted_a_disk_of_its_former_seat(self):
        snapshot = self.cluster.snapshot("etcd/1")
        self.cluster.kill("etcd/1")
        self.cluster.wipe("etcd/1")
        self.cluster.restart("etcd/1")
        self.put("etcd/1", "kept")
        self.assert_everywhere("kept")
        self.cluster.kill(*MEMBERS)
        self.cluster.roll_back("etcd/1", snapshot)
        self.cluster.forget_uptime("etcd/1")
        self.cluster.restart("etcd/1")
        time.sleep(3)
        self.cluster.kill("etcd/1")
        self.cluster.restart("etcd/0", "etcd/2")
        self.put("etcd/0", "later")

        def answers():
            if not is_running(self.cluster.nodes["etcd/1"]["pid"]):
                self.cluster.restart("etcd/1")  # As its unit would.
            return self.get("etcd/1")

        self.assertEqual(wait_until(answers, self.cluster.logs), "later")


class KilledSupervisor(EtcdTest):
    def test_a_disk_that_has_reached_its_lagging_marker_does_not_vote(self):
        """The supervisor is stopped before the copy is taken, so its marker is no newer than that."""
        self.cluster.kill("etcd/2")
        self.put("etcd/1", "old")
        etcd = self.cluster.nodes["etcd/1"]["pid"]
        supervisor = int("".join(file.read_text() for file in Path(f"/proc/{etcd}/task").glob("*/children")))
        os.kill(supervisor, signal.SIGSTOP)
        snapshot = self.cluster.snapshot("etcd/1")
        self.put("etcd/0", "acknowledged")
        os.kill(supervisor, signal.SIGKILL)
        wait_until(lambda: not is_running(etcd), "etcd to end with its supervisor")
        self.cluster.kill("etcd/0")
        self.cluster.roll_back("etcd/1", snapshot)
        self.cluster.restart("etcd/1", "etcd/2")
        for _ in range(4):
            time.sleep(1)
            self.assertIsNone(self.get("etcd/2"))
        self.cluster.restart("etcd/0")
        self.assert_everywhere("acknowledged")


class NoEvidence(EtcdTest):
    """A reboot takes away the note that would have given an old disk away."""

    def go_back_and_reboot(self, *members):
        def spoil(snapshot):
            self.cluster.roll_back("etcd/1", snapshot)
            for member in members:
                self.cluster.forget_uptime(member)
        return spoil

    def test_an_old_disk_does_not_vote(self):
        self.assert_no_quorum_with_a_lagging_member(self.go_back_and_reboot("etcd/1"))

    def test_nor_when_all_have_rebooted(self):
        self.assert_no_quorum_with_a_lagging_member(self.go_back_and_reboot(*MEMBERS))

    def reboot_all(self):
        self.cluster.kill(*MEMBERS)
        for member in MEMBERS:
            self.cluster.forget_uptime(member)

    def test_two_make_a_quorum_when_the_third_says_that_it_has_nothing(self):
        self.put("etcd/0", "kept")
        self.assert_everywhere("kept")
        self.reboot_all()
        self.cluster.wipe("etcd/0")
        self.cluster.restart(*MEMBERS)
        self.assert_everywhere("kept")

    def test_a_learner_is_not_counted_on_for_a_quorum(self):
        """etcd/0 is made a learner by hand, and nothing promotes it."""
        self.cluster.kill("etcd/0")
        self.cluster.wipe("etcd/0")
        self.put("etcd/1", "kept")
        seat = next(line for line in self.etcdctl("etcd/1", "member", "list").stdout.splitlines() if "etcd0" in line)
        number, _, _, url, *_ = seat.split(", ")
        for change in ("remove", number), ("add", "etcd0", "--learner", f"--peer-urls={url}"):
            wait_until(lambda: self.etcdctl("etcd/1", "member", *change).returncode == 0, self.cluster.logs)
        self.assertEqual(wait_until(lambda: self.get("etcd/2"), "the change to spread"), "kept")
        self.cluster.restart("etcd/0")
        wait_until(lambda: re.search(r"(?m), started, etcd0, .*, true$", self.etcdctl("etcd/1", "member", "list").stdout), "the learner")
        self.cluster.kill("etcd/1", "etcd/2")
        for member in "etcd/1", "etcd/2":
            self.cluster.forget_uptime(member)
        self.cluster.restart("etcd/1", "etcd/2")
        self.assertEqual(wait_until(lambda: self.get("etcd/2"), self.cluster.logs), "kept")

    def test_an_operator_overrides_when_a_member_is_gone_for_good(self):
        self.put("etcd/0", "kept")
        self.reboot_all()
        self.cluster.restart("etcd/0", "etcd/1")
        wait_until(lambda: "waiting to hear from etcd/2" in self.cluster.logs(), self.cluster.logs)
        self.cluster.kill("etcd/0", "etcd/1")
        self.cluster.restart("etcd/0", "etcd/1", extra=["--trust-disk"])
        self.assertEqual(wait_until(lambda: self.get("etcd/1"), self.cluster.logs), "kept")


class EmptyDisk(EtcdTest):
    def test_it_does_not_vote_even_after_a_reboot(self):
        def replace_machine(_):
            self.cluster.wipe("etcd/1")
            self.cluster.forget_uptime("etcd/1")

        self.assert_no_quorum_with_a_lagging_member(replace_machine)


class MostDisksLost(EtcdTest):
    plan = {}

    def test_the_last_member_starts_alone_and_no_vm_is_forgotten(self):
        """etcd keeps only what that member's log marks as committed. The hosts put back the rest."""
        self.put("etcd/0", "kept")
        self.cluster.add_vm("latest")
        self.cluster.kill(*MEMBERS)
        self.cluster.wipe("etcd/1")
        self.cluster.wipe("etcd/2")
        self.cluster.restart("etcd/0", extra=["--alone"])
        self.cluster.restart("etcd/1", "etcd/2")
        self.assert_everywhere("kept")
        wait_until(lambda: self.cluster.command("vm", "rm", "latest", check=False).returncode == 0, "its record")


class StaleList(EtcdTest):
    def test_a_member_does_not_join_under_an_id_that_its_source_named_while_it_replayed_its_log(self):
        """A stand-in answers in place of etcd/0's peer port: first with etcd/1's removed id, and then without it."""
        self.put("etcd/0", "kept")
        self.cluster.kill(*MEMBERS)
        self.cluster.wipe("etcd/1")
        self.cluster.restart("etcd/0", extra=["--alone"])
        self.put("etcd/0", "alone")
        context, key = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), self.cluster.config("etcd/0").with_suffix("")
        context.load_cert_chain(f"{key}.crt", f"{key}.key")
        server = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        server.settimeout(0.1)
        config = self.cluster.config("etcd/1")
        config.write_text(config.read_text().replace(self.cluster.nodes["etcd/0"]["addresses"][1], "%s:%d" % server.getsockname()))
        members = [{"id": 1, "peerURLs": ["unix://to-0.sock:0"]}, {"id": 2, "peerURLs": ["unix://to-1.sock:0"], "isLearner": True}]

        def has_caught_up():
            with contextlib.suppress(OSError), server.accept()[0] as caller:
                caller.settimeout(PATIENCE_S)
                with context.wrap_socket(caller, server_side=True) as line:
                    line.recv(4096)
                    listing = json.dumps(members)
                    del members[1:]
                    line.sendall(f"HTTP/1.1 200 OK\r\nContent-Length: {len(listing)}\r\n\r\n{listing}".encode())
            return "caught up from etcd/0" in Path(self.cluster.nodes["etcd/1"]["log"]).read_text()

        self.cluster.restart("etcd/1")
        wait_until(has_caught_up, self.cluster.logs)
        self.assertIn("to-1.sock", wait_until(lambda: self.etcdctl("etcd/0", "member", "list").stdout, "the list of members"))


class Priority(EtcdTest):
    plan = {"etcd_nodes": 1}

    def test_neither_etcd_nor_its_supervisor_runs_behind_a_pool_node(self):
        etcd = self.cluster.nodes["etcd/0"]["pid"]
        supervisor = int("".join(file.read_text() for file in Path(f"/proc/{etcd}/task").glob("*/children")))
        for process in etcd, supervisor:
            self.assertEqual(os.getpriority(os.PRIO_PROCESS, process), os.getpriority(os.PRIO_PROCESS, self.cluster.nodes["pool/0"]["pid"]))


class Backup(EtcdTest):
    def test_the_runbook_restores_a_copy_of_one_member(self):
        self.put("etcd/0", "backed up")
        self.assert_everywhere("backed up")
        self.cluster.signal("etcd/1", signal.SIGTERM)
        wait_until(lambda: not is_running(self.cluster.nodes["etcd/1"]["pid"]), "the member to stop")
        backup = str(self.cluster.scratch / "backup")
        run("cp", "-a", self.cluster.nodes["etcd/1"]["data"], backup)
        self.cluster.restart("etcd/1")
        self.put("etcd/0", "later")
        self.assert_everywhere("later")

        self.cluster.kill(*MEMBERS)
        self.cluster.roll_back("etcd/1", backup)
        self.cluster.wipe("etcd/0")
        self.cluster.wipe("etcd/2")
        self.cluster.restart("etcd/1", extra=["--alone"])
        wait_until(lambda: self.get("etcd/1"), self.cluster.logs)
        self.cluster.kill("etcd/1")
        self.cluster.restart(*MEMBERS)
        self.assert_everywhere("backed up")


class FormerHistory(EtcdTest):
    """A disk from before a restore has seen more elections than the disks that have replaced it."""

    def stop(self, *members):
        for member in members:
            self.cluster.signal(member, signal.SIGTERM)
            wait_until(lambda: not is_running(self.cluster.nodes[member]["pid"]), f"{member} to stop")

    def copy(self, member, name):
        self.stop(member)
        run("cp", "-a", self.cluster.nodes[member]["data"], copy := str(self.cluster.scratch / name))
        self.cluster.restart(member)
        self.cluster.wait_healthy()
        return copy

    def hold_elections_and_lose_all_disks(self):
        """Returns the disk that etcd/2 had."""
        for member in MEMBERS * 4:
            self.stop(member)
            self.cluster.restart(member)
            self.cluster.wait_healthy()
        self.put("etcd/0", "former")
        self.assert_everywhere("former")
        former = self.copy("etcd/2", "former")
        self.stop(*MEMBERS)
        for member in MEMBERS:
            self.cluster.wipe(member)
        return former

    def assert_a_write_survives_a_power_cut(self, former):
        self.cluster.restart(*MEMBERS)
        self.put("etcd/0", "acknowledged")
        self.assert_everywhere("acknowledged")
        self.cluster.kill(*MEMBERS)
        for member in MEMBERS:
            self.cluster.forget_uptime(member)
        self.cluster.roll_back("etcd/2", former)
        self.cluster.restart(*MEMBERS)
        self.assert_everywhere("acknowledged")

    def test_it_does_not_win_after_a_restore(self):
        backup = self.copy("etcd/0", "backup")
        former = self.hold_elections_and_lose_all_disks()
        self.cluster.roll_back("etcd/0", backup)
        self.cluster.restart("etcd/0", extra=["--alone"])
        self.put("etcd/0", "alone")
        self.stop("etcd/0")
        self.assert_a_write_survives_a_power_cut(former)

    def test_nor_after_all_have_started_empty(self):
        former = self.hold_elections_and_lose_all_disks()
        for member in MEMBERS:
            self.cluster.forget_uptime(member)
            self.cluster.config(member).with_name("etcd-member.first-start").touch()
        self.assert_a_write_survives_a_power_cut(former)

    def test_nor_does_it_pass_the_marker_of_a_member_that_has_begun_at_its_first_term(self):
        for number in range(100):
            self.put("etcd/0", str(number))
        former = self.hold_elections_and_lose_all_disks()
        for member in MEMBERS:
            self.cluster.forget_uptime(member)
            self.cluster.config(member).with_name("etcd-member.first-start").touch()
        self.cluster.restart("etcd/0", "etcd/1")
        self.put("etcd/0", "acknowledged")
        self.cluster.restart("etcd/2")
        self.assert_everywhere("acknowledged")
        self.stop("etcd/2")
        self.cluster.roll_back("etcd/2", former)
        self.cluster.restart("etcd/2")
        self.assert_everywhere("acknowledged")

    def test_nor_if_that_member_was_late_for_the_former_history_too(self):
        """Only then do its two logs name the same owner."""
        self.stop(*MEMBERS)
        for member in MEMBERS:
            self.cluster.wipe(member)
            self.cluster.forget_uptime(member)
            self.cluster.config(member).with_name("etcd-member.first-start").touch()
        self.cluster.restart("etcd/0", "etcd/1")
        self.put("etcd/0", "begun")
        self.cluster.restart("etcd/2")
        self.assert_everywhere("begun")
        self.test_nor_does_it_pass_the_marker_of_a_member_that_has_begun_at_its_first_term()


class FirstStart(EtcdTest):
    """However it comes about, a history must begin at a term that no earlier one has reached."""

    def term(self):
        self.put("etcd/1", "any")
        answer = wait_until(lambda: self.etcdctl("etcd/1", "endpoint", "status", "--write-out=json").stdout, self.cluster.logs)
        return json.loads(answer)[0]["Status"]["raftTerm"]

    def empty_all(self, text=""):
        """Returns the term that they had reached after an election."""
        self.cluster.kill(*MEMBERS)
        self.cluster.restart(*MEMBERS)
        former = self.term()
        self.cluster.kill(*MEMBERS)
        for member in MEMBERS:
            self.empty(member, text)
        return former

    def empty(self, member, text=""):
        self.cluster.wipe(member)
        self.cluster.forget_uptime(member)
        self.cluster.config(member).with_name("etcd-member.first-start").write_text(text)

    def assert_is_far_beyond(self, former):
        """More than a second has passed, and far fewer elections than that has milliseconds."""
        self.assertGreater(self.term(), former + 100)

    def test_whatever_the_file_holds(self):
        former = self.empty_all("\n")
        self.cluster.restart(*MEMBERS)
        self.assert_is_far_beyond(former)

    def test_also_if_the_first_member_dies_before_any_election(self):
        former = self.empty_all()
        self.cluster.restart("etcd/0", "etcd/1")
        for member in "etcd/0", "etcd/1":
            wait_until(lambda: Path(f"/proc/{self.cluster.nodes[member]['pid']}/comm").read_text() == "etcd\n", self.cluster.logs)
            if member == "etcd/0":
                wait_until(lambda: not self.cluster.config(member).with_name("etcd-member.first-start").exists(), self.cluster.logs)
        self.cluster.kill("etcd/0")
        self.cluster.restart("etcd/2")
        self.assert_is_far_beyond(former)

    def test_a_kill_while_etcd_writes_its_first_log_is_harmless(self):
        former = self.empty_all()
        for member in MEMBERS:
            data = Path(self.cluster.nodes[member]["data"])
            self.cluster.restart(member)
            deadline = time.monotonic() + PATIENCE_S
            while not any(path.exists() for path in (data / "member/wal", data / "first/member/wal")):
                self.assertLess(time.monotonic(), deadline)  # The log is without entries for only a few milliseconds.
            self.cluster.kill(member)
        self.cluster.restart(*MEMBERS)
        self.cluster.wait_healthy()
        self.assert_is_far_beyond(former)

    def test_a_member_says_that_etcd_is_not_installed(self):
        self.cluster.kill(*MEMBERS)
        self.empty("etcd/0")
        refused = run(*self.cluster.nodes["etcd/0"]["argv"], env={**os.environ, "PATH": str(self.cluster.scratch)}, check=False)
        self.assertIn("cannot run etcd", refused.stderr)


class SoleMember(EtcdTest):
    plan = {"hosts": 0, "pool_nodes": 0, "etcd_nodes": 1}

    def test_a_kill_while_etcd_writes_its_first_log_is_harmless(self):
        self.cluster.kill("etcd/0")
        self.cluster.wipe("etcd/0")
        self.cluster.forget_uptime("etcd/0")
        data = Path(self.cluster.nodes["etcd/0"]["data"])
        self.cluster.restart("etcd/0")
        deadline = time.monotonic() + PATIENCE_S
        while not any(path.exists() for path in (data / "member/wal", data / "first/member/wal")):
            self.assertLess(time.monotonic(), deadline)
        self.cluster.kill("etcd/0")
        self.cluster.restart("etcd/0")
        wait_until(lambda: self.etcdctl("etcd/0", "put", "key", "any").returncode == 0, "it to take a write", 10)


class Full(EtcdTest):
    def setUp(self):
        with mock.patch.dict(os.environ, ETCD_QUOTA_BACKEND_BYTES=str(4 << 20)):
            self.cluster = self.enterContext(Cluster(pool_nodes=0))

    def fill(self):
        wait_until(lambda: "space exceeded" in self.etcdctl("etcd/0", "put", "key", "x" * 100_000).stderr, self.cluster.logs)

    def test_it_clears_its_alarm_by_itself(self):
        self.fill()
        wait_until(lambda: self.etcdctl("etcd/0", "put", "key", "room").returncode == 0, "etcd to take writes again")

    def test_status_says_so_and_the_runbook_mends_it(self):
        self.cluster.add_vm("kept")
        keys = (f"{number % 4}/{number}" for number in itertools.count())  # They stay current, so in the end the alarm lasts.
        wait_until(lambda: "space exceeded" in self.etcdctl("etcd/0", "put", next(keys), "x" * 100_000).stderr and
                   self.cluster.command("status").stdout.count("is full (NOSPACE)") == len(MEMBERS) and
                   not self.cluster.status()["healthy"], "status to say so")
        wait_until(lambda: self.etcdctl("etcd/0", "del", "--prefix", "0/").returncode == 0, self.cluster.logs)

        remedy = re.search(r"(?s)export ETCDCTL_ENDPOINTS.*?alarm disarm", (ROOT / "docs/runbook.md").read_text())[0]
        remedy = re.sub(r"ADDRESS(\d)", lambda number: self.cluster.nodes[f"etcd/{number[1]}"]["addresses"][0], remedy)

        def is_mended():
            """An election may interrupt it, and a write that was under way may raise the alarm again."""
            said = run("sh", "-c", remedy, cwd=self.cluster.dir, check=False)
            if "compacted" not in said.stdout + said.stderr or said.stdout.count("Finished defragmenting") < len(MEMBERS):
                return False
            return self.etcdctl("etcd/0", "put", "key", "room").returncode == 0 and self.cluster.status()["healthy"]

        wait_until(is_mended, self.cluster.logs)
        self.assert_everywhere("room")
        self.assertEqual(self.cluster.vm("kept")["name"], "kept")


class OlderRelease(EtcdTest):
    plan = {"hosts": 0, "pool_nodes": 0, "etcd_nodes": 1}

    def test_a_member_refuses_its_disk_and_leaves_it_as_it_is(self):
        """Its members called each other by HTTPS, with no proxy in between."""
        node, scratch = self.cluster.nodes["etcd/0"], self.cluster.scratch
        self.cluster.kill("etcd/0")
        self.cluster.wipe("etcd/0")
        older = subprocess.Popen(["etcd", "--name=etcd0", f"--data-dir={node['data']}", "--listen-peer-urls=unix://peer:0",
                                  "--listen-client-urls=unix://client:0", "--advertise-client-urls=unix://client:0",
                                  "--initial-advertise-peer-urls=https://127.0.0.1:1", "--initial-cluster=etcd0=https://127.0.0.1:1"],
                                 cwd=scratch, stderr=subprocess.DEVNULL)
        with older, contextlib.ExitStack() as stack:
            stack.callback(older.kill)
            wait_until(lambda: run("etcdctl", "--endpoints=unix://client:0", "put", "key", "older", cwd=scratch, check=False).returncode == 0, "etcd")

        def files():
            return {file: file.read_bytes() for file in Path(node["data"]).rglob("*") if file.is_file()}

        before = files()
        refused = run(*node["argv"], check=False)
        self.assertNotEqual(refused.returncode, 0)
        self.assertIn("an older release's", refused.stderr)
        self.assertTrue(files() == before)


class CurrentDisks(EtcdTest):
    def test_all_restart_at_once(self):
        for rebooted in (False, True):
            self.put("etcd/0", f"rebooted {rebooted}")
            self.cluster.kill(*MEMBERS)
            for member in MEMBERS if rebooted else ():
                self.cluster.forget_uptime(member)
            self.cluster.restart(*MEMBERS)
            self.assert_everywhere(f"rebooted {rebooted}")

    def restart_beside_a_short_list(self, on_the_id=None, heard="another member does not list this one"):
        """etcd/2 starts, and etcd/1 lists only itself and etcd/0, as it does for a moment of every start.

        `on_the_id` is its answer to the question whether that member was removed. Returns once etcd/2 has logged `heard`."""
        self.put("etcd/0", "kept")
        self.assert_everywhere("kept")
        self.cluster.kill(*MEMBERS)
        context, key = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), self.cluster.config("etcd/1").with_suffix("")
        context.load_cert_chain(f"{key}.crt", f"{key}.key")
        listing = json.dumps([{"id": 1 + number, "peerURLs": [f"unix://to-{number}.sock:0"]} for number in (0, 1)])
        host, port = self.cluster.nodes["etcd/1"]["addresses"][1].split(":")

        def listen():
            with contextlib.suppress(OSError):
                return socket.create_server((host, int(port)))

        def has_heard_it():
            """It waits a second for the answer. If that comes later, it becomes etcd, and is started again."""
            asker = self.cluster.nodes["etcd/2"]
            with contextlib.suppress(OSError), server.accept()[0] as caller:
                caller.settimeout(PATIENCE_S)
                with context.wrap_socket(caller, server_side=True) as line:
                    if answer := on_the_id if b"/raft/" in line.recv(4096) else ("200 OK", listing):
                        line.sendall(f"HTTP/1.1 {answer[0]}\r\nContent-Length: {len(answer[1])}\r\n\r\n{answer[1]}".encode())
            if Path(f"/proc/{asker['pid']}/comm").read_text() == "etcd\n":
                self.cluster.kill("etcd/2")
                self.cluster.restart("etcd/2")
            return heard in Path(asker["log"]).read_text()

        with wait_until(listen, "the port to be free") as server:
            server.settimeout(0.1)
            self.cluster.restart("etcd/2")
            wait_until(has_heard_it, self.cluster.logs)

    def test_two_restart_while_one_of_them_has_replayed_only_part_of_its_log(self):
        self.restart_beside_a_short_list()
        self.cluster.restart("etcd/1")
        self.assertEqual(wait_until(lambda: self.get("etcd/2"), self.cluster.logs), "kept")

    def test_that_one_ends_and_the_third_starts(self):
        self.restart_beside_a_short_list()
        self.cluster.restart("etcd/0")
        self.assertEqual(wait_until(lambda: self.get("etcd/2"), "a quorum", 20), "kept")

    def test_likewise_if_it_has_said_that_it_does_not_know_the_member_yet(self):
        self.restart_beside_a_short_list(("404 Not Found", "error sender not found"))
        self.cluster.restart("etcd/0")
        self.assertEqual(wait_until(lambda: self.get("etcd/2"), "a quorum"), "kept")

    def test_but_not_if_it_has_said_that_the_member_was_removed(self):
        self.restart_beside_a_short_list(("410 Gone", "removed member"), "etcd/1 has removed this member's id")
        self.cluster.restart("etcd/0")
        for _ in range(3):
            self.assertIsNone(self.get("etcd/0"))
            time.sleep(1)
        self.cluster.restart("etcd/1")
        self.assert_everywhere("kept")

    def test_a_member_ends_with_its_supervisor(self):
        etcd = self.cluster.nodes["etcd/0"]["pid"]
        supervisor = "".join(file.read_text() for file in Path(f"/proc/{etcd}/task").glob("*/children"))
        os.kill(int(supervisor), signal.SIGKILL)
        wait_until(lambda: not is_running(etcd), "etcd to end")
        self.cluster.restart("etcd/0")
        self.cluster.wait_healthy()

    def test_a_client_needs_a_certificate(self):
        address = self.cluster.nodes["etcd/0"]["addresses"][0]
        bare = run("etcdctl", f"--endpoints=https://{address}", f"--cacert={self.cluster.dir}/keys/ca.crt",
                   "--command-timeout=2s", "get", "key", check=False)
        self.assertNotEqual(bare.returncode, 0)


class OneMember(EtcdTest):
    plan = {"etcd_nodes": 1}

    def test_the_nodes_refill_an_empty_registry(self):
        self.cluster.kill("etcd/0")
        self.cluster.wipe("etcd/0")
        self.cluster.restart("etcd/0")

        def listed():
            return self.etcdctl("etcd/0", "get", "/tierswap/", "--prefix", "--keys-only").stdout

        wait_until(lambda: listed().count("/disks/") == 4, self.cluster.logs)
        self.cluster.add_vm("a")


if __name__ == "__main__":
    unittest.main()
