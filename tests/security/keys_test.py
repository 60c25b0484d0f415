"""Renewing and revoking certificates on a running cluster, from an operator's copy of its folder."""

import base64
import contextlib
import http.client
import json
import os
import re
import shutil
import socket
import ssl
import subprocess
import threading
import time
import unittest
import urllib.request

from tests.harness.cluster import Cluster
from tests.harness.nbd_client import PAGE, NbdClient
from tests.harness.processes import PATIENCE_S, RECOVERY_S, TIERSWAP, is_running, run, tierswap, wait_until
from tests.vms.api_test import connect

REFUSED = (OSError, http.client.HTTPException)


def etcd_key(cluster, key):
    name = re.search(r'(?m)^cluster = "(.*)"', (cluster.dir / "admin.toml").read_text())[1]
    return base64.b64encode(f"/tierswap/{name}/{key}".encode()).decode()


def post(connection, method, **request):
    connection.request("POST", "/v3/kv/" + method, json.dumps(request), {"Host": "localhost"})
    answer = connection.getresponse()
    return answer.status, answer.read()


class Guest(threading.Thread):
    """Reads back and overwrites more than fits its host's NVM, so it always needs the pool."""

    def __init__(self, uri):
        super().__init__(daemon=True)
        self.disk, self.chunks, self.error, self.stopping = NbdClient(uri), 0, None, False
        self.start()

    def run(self):
        try:
            written = {}
            while not self.stopping:
                offset = self.chunks % 48 * 64 * PAGE
                assert offset not in written or self.disk.read(offset, 64 * PAGE) == written[offset], "wrong data"
                written[offset] = os.urandom(64 * PAGE)
                assert self.disk.write(offset, written[offset]) == 0, "a write was refused"
                self.chunks += 1
                time.sleep(0.02)
        except Exception as error:
            self.error = error

    def await_whole_pass(self):
        goal = self.chunks + 48
        wait_until(lambda: self.error or self.chunks >= goal, "the guest to go on")
        assert not self.error, self.error

    def stop(self):
        self.stopping = True
        self.join(PATIENCE_S)
        self.disk.socket.close()


class KeysTest(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(Cluster(hosts=2, host_nvm="8MiB", host_dram="1MiB"))
        self.guest = Guest(self.cluster.add_vm("guest", "12MiB"))
        self.addCleanup(self.guest.stop)
        self.folder = self.copy_folder("operator")

    def copy_folder(self, name):
        for part in "keys", "config":
            shutil.copytree(self.cluster.dir / part, self.cluster.scratch / name / part)
        shutil.copy(self.cluster.dir / "admin.toml", self.cluster.scratch / name)
        return self.cluster.scratch / name

    def operator(self, *arguments, **options):
        return tierswap(*arguments, "--cluster", self.folder, **options)

    def problems(self):
        return {(it["code"], it["node"]) for it in json.loads(self.operator("status", "--json").stdout)["problems"]}

    def await_problems(self, expected):
        about_load = {"STALLED", "THRASHING", "STALLING", "WEAR", "HOST_FILLING"}
        wait_until(lambda: {it for it in self.problems() if it[0] not in about_load} == expected, self.problems)

    def metric(self, node, name):
        with urllib.request.urlopen(f"http://{self.cluster.nodes[node]['metrics']}/metrics") as answer:
            return float(re.search(rf"(?m)^tierswap_{name} (.*)", answer.read().decode())[1])

    def answers(self, node, key, port=0):
        """Whether the node lets that key get past the handshake, on its first port or its second."""
        context = ssl.create_default_context(cafile=self.folder / "keys/ca.crt")
        context.check_hostname = False
        context.load_cert_chain(f"{key}.crt", f"{key}.key")
        context.set_alpn_protocols(["tierswap/6", "http/1.1"])
        try:
            with context.wrap_socket(socket.create_connection(self.cluster.nodes[node]["addresses"][port].split(":"))) as line:
                ping = b"\0\0\0\4\x08\1\x22\0"
                line.sendall(ping if line.selected_alpn_protocol() == "tierswap/6" else b"GET /version HTTP/1.1\r\nHost: a\r\n\r\n")
                line.settimeout(PATIENCE_S)
                return bool(line.recv(1))
        except (ConnectionError, ssl.SSLError):
            return False

    def open_door(self, node, lets_in):
        """Returns an address that leads to the node. It hangs up unless `lets_in`, given the seconds since its first caller."""
        door = self.enterContext(socket.create_server(("127.0.0.1", 0)))

        def pass_on(source, target):
            with contextlib.suppress(OSError), source:
                while data := source.recv(65536):
                    target.sendall(data)

        def keep_door():
            first_at = None
            with contextlib.suppress(OSError):
                while caller := door.accept()[0]:
                    first_at = first_at or time.monotonic()
                    if not lets_in(time.monotonic() - first_at):
                        caller.close()
                        continue
                    member = socket.create_connection(self.cluster.nodes[node]["addresses"][0].split(":"))
                    for ends in (caller, member), (member, caller):
                        threading.Thread(target=pass_on, args=ends, daemon=True).start()

        threading.Thread(target=keep_door, daemon=True).start()
        return f"127.0.0.1:{door.getsockname()[1]}"

    def assert_nothing_stopped(self):
        self.guest.await_whole_pass()
        self.assertTrue(all(is_running(node["pid"]) for node in self.cluster.nodes.values()))


class Renewal(KeysTest):
    def test_status_warns_a_month_ahead_and_a_renewal_reaches_every_node_without_a_restart(self):
        self.operator("keys", "renew", "--days=30")
        expiring = {("CERTIFICATE_EXPIRING", name) for name in [*self.cluster.nodes, "admin", "scheduler"]}
        self.await_problems(expiring)
        for node in "host/0", "pool/0":
            wait_until(lambda: self.metric(node, "certificate_expiry_timestamp_seconds") < time.time() + 31 * 86400, "the metric")
        self.cluster.kill("pool/2")
        self.cluster.restart("pool/2")
        wait_until(lambda: "expires in 29 days" in self.cluster.logs(), "a warning in the log")

        self.cluster.kill("host/1")
        self.operator("keys", "renew", "--days=33")
        self.cluster.restart("host/1")
        self.await_problems(set())
        authority = (self.folder / "keys/ca.crt").read_text()
        for node in self.cluster.nodes:
            self.assertEqual(self.cluster.config(node).with_name("ca.crt").read_text(), authority)
        self.assertRegex(self.operator("keys", "ls").stdout, r"(?m)^etcd/2 +\d{4}-\d\d-\d\d$")
        self.cluster.crash("etcd/0")  # It needs the names in its own certificate and in the others'.
        self.assert_nothing_stopped()


class Revocation(KeysTest):
    def test_a_stolen_key_stops_working_everywhere_and_its_node_carries_on_with_a_new_one(self):
        earlier = self.copy_folder("thief")
        self.operator("keys", "renew", "host/1")
        renewed = shutil.copytree(self.folder / "config/host1", earlier / "renewed")
        stolen = [earlier / "config/host1/host", renewed / "host"]
        self.assertTrue(all(self.answers(node, key) for node in self.cluster.nodes for key in stolen))
        self.assertIn("add --force", self.operator("keys", "revoke", "host/1", check=False).stderr)
        lines = {connect(self.cluster, "host/1", stolen[0]): "/", connect(self.cluster, "etcd/0", stolen[0]): "/v3"}

        def still_open(line):
            try:
                line.request("GET", lines[line])
                line.getresponse().read()
                line.auto_open = False
                return True
            except REFUSED:
                return False

        self.assertTrue(all(map(still_open, lines)))
        self.cluster.kill("pool/2")
        self.assertIn("\n  pool/2: ", self.operator("keys", "revoke", "host/1", "--force", check=False).stderr)
        self.cluster.restart("pool/2")
        for name in "host.key", "host.crt":
            shutil.copy(self.folder / "config/host1" / name, self.cluster.config("host/1").parent)
        self.await_problems(set())
        wait_until(lambda: not any(self.answers(node, key) for node in self.cluster.nodes for key in stolen), "refusals")
        self.assertFalse(any(map(still_open, lines)))
        self.operator("vm", "add", "new", "--host=1", "--size=16MiB", "--quota=16MiB")
        self.assert_nothing_stopped()

        # An operator whose folder is out of date takes nothing back.
        tierswap("keys", "revoke", "scheduler", "--force", "--cluster", earlier)
        wait_until(lambda: self.metric("pool/0", "revoked_certificates") == 2, "both revocations")

    def test_the_keys_of_the_operator_and_of_a_member_can_be_revoked_too(self):
        thief = self.copy_folder("thief")
        member = thief / "config/etcd2/etcd-member"
        self.assertTrue(self.answers("etcd/0", member, port=1))
        for name in "admin", "etcd/2":
            self.operator("keys", "revoke", name, "--force")
        for name in "etcd-member.key", "etcd-member.crt":
            shutil.copy(self.folder / "config/etcd2" / name, self.cluster.config("etcd/2").parent)
        wait_until(lambda: not is_running(self.cluster.nodes["etcd/2"]["pid"]), "the removed member to stop")
        self.cluster.restart("etcd/2")
        self.await_problems(set())
        wait_until(lambda: not self.answers("etcd/0", member, port=1), "the member's key to be refused")
        wait_until(lambda: not any(self.answers(node, thief / "keys/admin") for node in self.cluster.nodes), "refusals")
        self.cluster.dir = self.folder
        self.cluster.crash("etcd/2")
        self.assert_nothing_stopped()


class ContestedRevocation(KeysTest):
    def test_a_thief_who_keeps_erasing_the_list_in_etcd_is_shut_out_when_the_command_returns(self):
        stolen, done = self.cluster.dir / "keys/admin", threading.Event()

        def thief():
            with contextlib.closing(connect(self.cluster, "etcd/0", stolen)) as line, contextlib.suppress(*REFUSED):
                while not done.wait(0.02):
                    post(line, "deleterange", key=etcd_key(self.cluster, "keys/authority"))

        erasing = threading.Thread(target=thief)
        erasing.start()
        self.addCleanup(erasing.join)
        self.addCleanup(done.set)
        self.operator("keys", "revoke", "admin", "--force")
        self.assertEqual([node for node in self.cluster.nodes if self.answers(node, stolen)], [])

    def test_the_command_names_the_nodes_that_have_not_confirmed_and_fails(self):
        stolen = self.cluster.dir / "keys/scheduler"
        self.cluster.kill("host/1", "etcd/2")
        refusal = self.operator("keys", "revoke", "scheduler", "--force", check=False)
        self.assertNotEqual(refusal.returncode, 0)
        self.assertEqual(re.findall(r"(?m)^  (\S+): ", refusal.stderr), ["etcd/2", "host/1"])
        self.cluster.restart("host/1", "etcd/2")
        wait_until(lambda: self.operator("keys", "publish", check=False).returncode == 0, "every node to confirm")
        self.assertEqual([node for node in self.cluster.nodes if self.answers(node, stolen)], [])

    def test_no_node_forgets_a_revocation_and_a_host_refuses_its_own_stolen_key(self):
        outdated, stolen = self.copy_folder("outdated"), self.copy_folder("thief") / "config/host1/host"
        self.operator("keys", "revoke", "host/1", "--force")
        self.assertFalse(self.answers("host/1", stolen))
        for name in "host.key", "host.crt":
            shutil.copy(self.folder / "config/host1" / name, self.cluster.config("host/1").parent)
        revocations = self.cluster.config("pool/0").with_name("ca.crl")
        with contextlib.closing(connect(self.cluster, "etcd/0", self.folder / "keys/admin")) as line:
            self.assertEqual(post(line, "deleterange", key=etcd_key(self.cluster, "keys/authority"))[0], 200)
        shutil.copy(outdated / "keys/ca.crl", revocations)
        wait_until(lambda: revocations.read_text() == (self.folder / "keys/ca.crl").read_text(), "the list to be put back", RECOVERY_S)
        tierswap("keys", "revoke", "scheduler", "--force", "--cluster", outdated)  # Only the nodes know of the first.
        self.assertEqual(self.metric("pool/0", "revoked_certificates"), 2)


class OverUnixSocket(http.client.HTTPConnection):
    def __init__(self, path):
        super().__init__("localhost")
        self.path = str(path)

    def connect(self):
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(15)
        self.sock.connect(self.path)


class EtcdReturnsDuringACommand(KeysTest):
    def test_the_command_waits_for_it(self):
        self.hang_up_at_first()
        self.operator("keys", "renew", "host/0")

    def test_so_does_a_revocation(self):
        self.hang_up_at_first()
        self.operator("keys", "revoke", "scheduler", "--force")

    def hang_up_at_first(self):
        """The operator reaches etcd through a port that hangs up for the first 5 s, as if there were no leader."""
        door = self.open_door("etcd/0", lambda waited: waited >= 5)
        config = self.folder / "admin.toml"
        config.write_text(re.sub(r"(?m)^etcd = \[[^\]]*\]", f'etcd = ["{door}"]', config.read_text()))


class RevokedMember(KeysTest):
    def members(self):
        with contextlib.closing(connect(self.cluster, "etcd/0", self.folder / "keys/admin")) as line:
            line.request("POST", "/v3/cluster/member/list", "{}")
            return sorted(member.get("name", "") for member in json.load(line.getresponse())["members"])

    def assert_commits_nothing(self):
        for _ in range(2):
            with contextlib.closing(OverUnixSocket(self.cluster.dir / "run/etcd2/etcd.sock:0")) as line, contextlib.suppress(*REFUSED):
                self.assertNotEqual(post(line, "put", key="YQ==")[0], 200, "the revoked member has committed a write")

    def test_it_commits_nothing_and_returns_with_its_new_key(self):
        self.operator("keys", "revoke", "etcd/2", "--force")
        self.assert_commits_nothing()
        self.assertEqual(self.members(), ["etcd0", "etcd1"])
        for member in "etcd/0", "etcd/1":
            self.cluster.kill(member)
            self.cluster.restart(member)
            self.await_problems({("ETCD_DOWN", "etcd/2")})
        self.assert_commits_nothing()

        with contextlib.suppress(AssertionError):  # It stops by itself if it has heard of its removal.
            self.cluster.kill("etcd/2")
        for name in "etcd-member.key", "etcd-member.crt", "ca.crl":
            shutil.copy(self.folder / "config/etcd2" / name, self.cluster.config("etcd/2").parent)
        self.cluster.restart("etcd/2")
        self.await_problems(set())
        self.assertEqual(self.members(), ["etcd0", "etcd1", "etcd2"])
        self.assert_nothing_stopped()

    def test_its_open_connections_end_and_a_member_that_it_has_added_goes_too(self):
        stolen = self.cluster.config("etcd/2").with_suffix("")

        def add_member():
            with contextlib.closing(connect(self.cluster, "etcd/0", stolen)) as line:
                line.request("POST", "/v3/cluster/member/add", json.dumps({"peerURLs": ["https://127.0.0.1:1"], "isLearner": True}))
                return line.getresponse().status == 200

        wait_until(add_member, "etcd to take another member")
        context = ssl.create_default_context(cafile=self.folder / "keys/ca.crt")
        context.load_cert_chain(f"{stolen}.crt", f"{stolen}.key")
        line = http.client.HTTPSConnection(self.cluster.nodes["etcd/0"]["addresses"][1], context=context)
        self.addCleanup(line.close)

        def is_open():
            with contextlib.suppress(*REFUSED):
                line.request("GET", "/version")
                return bool(line.getresponse().read())

        self.assertTrue(is_open())
        line.auto_open = False
        command = subprocess.Popen([TIERSWAP, "keys", "revoke", "etcd/2", "--force", "--cluster", self.folder], stderr=subprocess.PIPE)
        while command.poll() is None:
            is_open()  # etcd closes a connection that is idle.
            time.sleep(0.1)
        self.assertEqual(command.returncode, 0, command.communicate()[1])
        self.assertFalse(is_open())
        self.assertEqual(self.members(), ["etcd0", "etcd1"])


class TwoFolders(KeysTest):
    def assert_revoked_by(self, outdated, stolen):
        self.assertTrue(self.answers("pool/0", stolen))
        tierswap("keys", "revoke", "host/1", "--force", "--cluster", outdated)
        wait_until(lambda: not any(self.answers(node, stolen) for node in ("pool/0", "etcd/0")), "refusals", RECOVERY_S)

    def test_a_revocation_covers_what_another_folder_has_renewed(self):
        outdated = self.copy_folder("outdated")
        self.operator("keys", "renew", "host/1")
        stolen = shutil.copytree(self.folder / "config/host1", self.cluster.scratch / "thief") / "host"
        self.operator("keys", "renew", "host/1")
        self.assert_revoked_by(outdated, stolen)

    def test_a_revocation_covers_the_key_that_another_folder_has_made(self):
        outdated = self.copy_folder("outdated")
        self.operator("keys", "revoke", "host/1", "--force")
        self.assert_revoked_by(outdated, self.folder / "config/host1/host")

    def test_an_outdated_folder_does_not_make_etcd_forget_that_key(self):
        outdated = self.copy_folder("outdated")
        self.operator("keys", "revoke", "host/1", "--force")
        tierswap("keys", "renew", "--cluster", outdated)
        self.assert_revoked_by(outdated, self.folder / "config/host1/host")

    def test_nor_does_its_revocation_if_etcd_returns_just_too_late_to_name_that_key(self):
        """etcd returns when the command has given up on it, and calls the nodes for the second time."""
        outdated = self.copy_folder("outdated")
        self.operator("keys", "revoke", "host/1", "--force")
        is_back = threading.Event()

        def note_call(waited):
            if waited >= 10:
                is_back.set()
            return True

        config = outdated / "admin.toml"
        usual = config.read_text()
        etcd, pool = self.open_door("etcd/0", lambda _: is_back.is_set()), self.open_door("pool/0", note_call)
        changed = re.sub(r"(?m)^etcd = \[[^\]]*\]", f'etcd = ["{etcd}"]', usual)
        config.write_text(changed.replace(f'"{self.cluster.nodes["pool/0"]["addresses"][0]}"', f'"{pool}"'))
        tierswap("keys", "revoke", "host/1", "--force", "--cluster", outdated, check=False)
        config.write_text(usual)
        tierswap("keys", "revoke", "host/1", "--force", "--cluster", outdated)
        wait_until(lambda: not self.answers("pool/0", self.folder / "config/host1/host"), "a refusal", RECOVERY_S)


class AppendedAuthority(KeysTest):
    def test_no_node_installs_what_follows_a_genuine_certificate_or_list(self):
        keys, home = self.folder / "keys", self.cluster.config("host/0").parent
        other = run("openssl", "req", "-x509", "-key", home / "host.key", "-subj", "/CN=other").stdout
        shared = [self.cluster.config(node).with_name(name) for node in self.cluster.nodes for name in ("ca.crt", "ca.crl")]
        before = {file: file.read_text() for file in [*shared, home / "host.crt"]}
        later = self.copy_folder("later")
        (later / "admin.toml").write_text(re.sub(r"127\.0\.0\.1:\d+", "127.0.0.1:1", (later / "admin.toml").read_text()))
        tierswap("keys", "revoke", "scheduler", "--force", "--cluster", later, check=False)  # It reaches no etcd.
        cluster = re.search(r'(?m)^cluster = "(.*)"', (home / "host.toml").read_text())[1]

        def put(holder, **record):
            run("etcdctl", f"--endpoints=https://{self.cluster.nodes['etcd/0']['addresses'][0]}", f"--cacert={keys}/ca.crt",
                f"--cert={keys}/admin.crt", f"--key={keys}/admin.key", "put", f"/tierswap/{cluster}/keys/{holder}", json.dumps(record))

        put("authority", certificate=(keys / "ca.crt").read_text() + other, revocations=other + (later / "keys/ca.crl").read_text())
        put("host/0", certificate=(home / "host.crt").read_text() + other)
        # A node that takes a renewal twice in turn has read the authority's record in between.
        for _ in range(2):
            tierswap("keys", "renew", "pool/0", "--cluster", later, check=False)
            renewed = (later / "config/pool0/pool-node.crt").read_text()
            put("pool/0", certificate=renewed)
            wait_until(lambda: self.cluster.config("pool/0").with_suffix(".crt").read_text() == renewed, "the renewal")
        self.assertEqual([file for file, text in before.items() if file.read_text() != text], [])


class Forgery(KeysTest):
    def test_a_node_takes_nothing_from_etcd_that_is_forged_older_or_anothers(self):
        home = self.cluster.config("host/0").parent
        original, no_revocations = (home / "host.crt").read_text(), (home / "ca.crl").read_text()
        time.sleep(1)  # A certificate's dates count in seconds.
        self.operator("keys", "renew")
        self.operator("keys", "revoke", "scheduler", "--force")
        files = {name: (self.folder / "config/host0" / name).read_text() for name in ("ca.crt", "ca.crl", "host.crt")}
        wait_until(lambda: all((home / name).read_text() == text for name, text in files.items()), "the updates")

        forged = run("openssl", "req", "-x509", "-key", home / "host.key", "-subj", r"/CN=host\/0").stdout
        keys, cluster = self.folder / "keys", re.search(r'(?m)^cluster = "(.*)"', (home / "host.toml").read_text())[1]

        def put(holder, **record):
            run("etcdctl", f"--endpoints=https://{self.cluster.nodes['etcd/0']['addresses'][0]}", f"--cacert={keys}/ca.crt",
                f"--cert={keys}/admin.crt", f"--key={keys}/admin.key", "put", f"/tierswap/{cluster}/keys/{holder}", json.dumps(record))

        for authority, own, revocations in (forged, original, no_revocations), (files["host.crt"], forged, "garbage"):
            put("authority", certificate=authority, revocations=revocations)
            put("host/0", certificate=own)
            time.sleep(8)  # A node asks at least every 7.5 s.
            self.assertEqual({name: (home / name).read_text() for name in files}, files)

        shutil.copy(self.folder / "config/host1/host.crt", home)
        shutil.copy(self.folder / "config/host1/host.key", home)
        wait_until(lambda: "is not for host/0" in self.cluster.logs(), "the wrong keys to be noticed")
        self.assertNotIn(("HOST_DOWN", "host/0"), self.problems())
        self.assert_nothing_stopped()


if __name__ == "__main__":
    unittest.main()
