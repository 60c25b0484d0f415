"""A thief who can answer at a member's address, with its revoked key or with another node's."""

import contextlib
import json
import re
import shutil
import socket
import ssl
import unittest
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.processes import PATIENCE_S, is_running, tierswap, wait_until
from tests.security.keys_test import REFUSED, OverUnixSocket, post


def operators_copy(cluster):
    folder = cluster.scratch / "operator"
    for part in "keys", "config":
        shutil.copytree(cluster.dir / part, folder / part)
    shutil.copy(cluster.dir / "admin.toml", folder)
    return folder


class RevokedKeyAtAMembersAddress(unittest.TestCase):
    def commits(self):
        with contextlib.closing(OverUnixSocket(self.cluster.dir / "run/etcd2/etcd.sock:0")) as line, contextlib.suppress(*REFUSED):
            return post(line, "put", key="YQ==")[0] == 200

    def restart_with_keys_of(self, folder):
        with contextlib.suppress(AssertionError):  # It stops by itself if it has heard of its removal.
            self.cluster.kill("etcd/2")
        for name in "etcd-member.key", "etcd-member.crt":
            shutil.copy(folder / name, self.cluster.config("etcd/2").parent)
        self.cluster.restart("etcd/2")

    def test_it_commits_nothing_after_the_member_has_joined_again(self):
        cluster = self.cluster = self.enterContext(Cluster(hosts=0, pool_nodes=0))
        stolen = shutil.copytree(cluster.config("etcd/2").parent, cluster.scratch / "thief")
        folder = operators_copy(cluster)
        wait_until(lambda: tierswap("keys", "revoke", "etcd/2", "--force", "--cluster", folder, check=False).returncode == 0, cluster.logs)
        self.restart_with_keys_of(folder / "config/etcd2")
        wait_until(self.commits, cluster.logs)

        def refusals(member):
            return Path(cluster.nodes[member]["log"]).read_text().count("cannot reach etcd/2: its certificate was revoked")

        before = {member: refusals(member) for member in ("etcd/0", "etcd/1")}
        self.restart_with_keys_of(stolen)

        def is_refused():
            self.assertFalse(self.commits(), "the revoked key has committed a write")
            return all(refusals(member) > before[member] for member in before)

        wait_until(is_refused, cluster.logs)
        for _ in range(2):
            is_refused()


class BesideAReboot(unittest.TestCase):
    def test_the_command_points_to_the_runbook_whose_remedy_works(self):
        cluster = self.enterContext(Cluster(hosts=0, pool_nodes=0))
        folder = operators_copy(cluster)

        def revoke():
            return tierswap("keys", "revoke", "etcd/1", "--force", "--cluster", folder, check=False)

        def is_down(member):
            problems = json.loads(tierswap("status", "--json", "--cluster", folder).stdout)["problems"]
            return any(problem["node"] == member for problem in problems)

        cluster.kill("etcd/2")
        cluster.forget_uptime("etcd/2")
        self.assertIn('see "A stolen key" in the runbook', revoke().stderr)
        cluster.restart("etcd/2")
        symptom = "cannot catch up from etcd/. yet|waiting to hear from etcd/"
        wait_until(lambda: re.search(symptom, Path(cluster.nodes["etcd/2"]["log"]).read_text()), cluster.logs)

        cluster.kill("etcd/2")
        shutil.copy(folder / "config/etcd2/ca.crl", cluster.config("etcd/2").parent)
        cluster.restart("etcd/2", extra=["--trust-disk"])
        wait_until(lambda: not is_down("etcd/2"), cluster.logs)
        cluster.kill("etcd/2")
        cluster.restart("etcd/2")
        wait_until(lambda: revoke().returncode == 0, cluster.logs)

        with contextlib.suppress(AssertionError):  # It stops by itself if it has heard of its removal.
            cluster.kill("etcd/1")
        for name in "etcd-member.key", "etcd-member.crt", "ca.crl":
            shutil.copy(folder / "config/etcd1" / name, cluster.config("etcd/1").parent)
        cluster.restart("etcd/1")
        wait_until(lambda: not is_down("etcd/1"), cluster.logs)


class TwoMembers(unittest.TestCase):
    def test_the_other_keeps_a_quorum(self):
        cluster = self.enterContext(Cluster(hosts=0, pool_nodes=0, etcd_nodes=2))
        tierswap("keys", "revoke", "etcd/1", "--force", "--cluster", operators_copy(cluster))

    def test_so_it_does_if_it_runs_from_the_operators_folder(self):
        cluster = self.enterContext(Cluster(hosts=0, pool_nodes=0, etcd_nodes=2))
        folder = operators_copy(cluster)
        shutil.rmtree(folder / "config/etcd0")
        (folder / "config/etcd0").symlink_to(cluster.config("etcd/0").parent)
        tierswap("keys", "revoke", "etcd/1", "--force", "--cluster", folder)

    def test_the_revoked_one_does_not_add_itself_before_the_other_refuses_it(self):
        cluster = self.enterContext(Cluster(hosts=0, pool_nodes=0, etcd_nodes=2))
        revoke = "keys", "revoke", "etcd/1", "--force", "--cluster", operators_copy(cluster)
        log = Path(cluster.nodes["etcd/1"]["log"])
        # A command that cannot give its list to the other member stops short between the two steps.
        obstacle = cluster.config("etcd/0").parent / "ca.crl"
        obstacle.unlink(missing_ok=True)
        obstacle.mkdir()
        self.assertIn("etcd/0: it cannot write", tierswap(*revoke, check=False).stderr)
        with contextlib.suppress(AssertionError):  # It stops by itself if it has heard of its removal.
            cluster.kill("etcd/1")
        seen = len(log.read_text())
        cluster.restart("etcd/1")

        def has_tried():
            if not is_running(cluster.nodes["etcd/1"]["pid"]):
                cluster.restart("etcd/1")
            return re.search("caught up from|key was revoked", log.read_text()[seen:])

        wait_until(has_tried, cluster.logs)
        obstacle.rmdir()
        wait_until(obstacle.exists, "the other member to write the list")
        tierswap(*revoke)


class AnotherKeyAtAMembersAddress(unittest.TestCase):
    def hears_from_a_member(self, cluster, node):
        """Answers six connections at etcd/2's peer port, with that node's key."""
        context, key = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), cluster.config(node).with_suffix("")
        context.load_cert_chain(f"{key}.crt", f"{key}.key")
        host, port = cluster.nodes["etcd/2"]["addresses"][1].split(":")

        def listen():
            with contextlib.suppress(OSError):
                return socket.create_server((host, int(port)))

        with wait_until(listen, "the port to be free") as server:
            server.settimeout(PATIENCE_S)
            for _ in range(6):
                with server.accept()[0] as line, contextlib.suppress(OSError):
                    line.settimeout(PATIENCE_S)
                    with context.wrap_socket(line, server_side=True) as secured:
                        if secured.recv(1):
                            return True
        return False

    def test_the_members_talk_only_to_that_members_key(self):
        """All of these certificates are valid for the address."""
        cluster = self.enterContext(Cluster(pool_nodes=2))
        cluster.kill("etcd/2")
        self.assertFalse(self.hears_from_a_member(cluster, "host/0"))
        self.assertFalse(self.hears_from_a_member(cluster, "etcd/1"))
        wait_until(lambda: self.hears_from_a_member(cluster, "etcd/2"), cluster.logs)


if __name__ == "__main__":
    unittest.main()
