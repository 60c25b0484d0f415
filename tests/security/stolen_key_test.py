"""Whoever has one node's key can change nothing in etcd but that node's own records."""

import base64
import http.client
import itertools
import json
import os
import re
import signal
import ssl
import time
import tomllib
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.processes import RECOVERY_S, is_running, run, wait_until
from tests.vms.api_test import connect


def encoded(text):
    return base64.b64encode(text.encode("latin-1")).decode()


class StolenKey(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cluster = cls.enterClassContext(Cluster(hosts=2))
        cls.cluster.add_vm("victim", host=0)
        cls.root = f"/tierswap/{tomllib.loads(cls.cluster.config('host/0').read_text())['cluster']}/"

    def tearDown(self):
        self.assertTrue(all(is_running(node["pid"]) for node in self.cluster.nodes.values()))

    def keys_of(self, node):
        config = self.cluster.config(node)
        return config.with_name("ca.crt"), config.with_suffix(".crt"), config.with_suffix(".key")

    def post(self, thief, path, request, port=0, method="POST"):
        """Returns the status and the answer. Port 1 is the one for other members."""
        authority, certificate, key = self.keys_of(thief)
        context = ssl.create_default_context(cafile=authority)
        context.load_cert_chain(certificate, key)
        etcd = http.client.HTTPSConnection(self.cluster.nodes["etcd/0"]["addresses"][port], context=context)
        self.addCleanup(etcd.close)
        etcd.request(method, path, request if isinstance(request, str) else json.dumps(request))
        answer = etcd.getresponse()
        return answer.status, answer.read()

    def read(self, key):
        found = json.loads(self.post("host/1", "/v3/kv/range", {"key": encoded(self.root + key)})[1])
        return base64.b64decode(found["kvs"][0]["value"]).decode() if "kvs" in found else None

    def swap(self, key, value):
        """The request that a node would make. None erases."""
        name, present = {"key": encoded(self.root + key)}, self.read(key)
        test = {"target": "VALUE", "value": encoded(present)} if present else {"target": "CREATE", "create_revision": 0}
        change = {"request_put": name | {"value": encoded(value)}} if value else {"request_delete_range": name}
        return {"compare": [name | test], "success": [change]}

    def assert_refused(self, thief, path, request):
        self.assertEqual(self.post(thief, path, request)[0], 403, f"{thief}: {path} {request}")

    def test_it_writes_its_own_records(self):
        self.assertEqual(self.post("host/1", "/v3/kv/txn", self.swap("owned/host/1/x", "1"))[0], 200)
        self.assertEqual(self.read("owned/host/1/x"), "1")

    def test_it_neither_forges_nor_erases_anothers(self):
        forgeries = {"disks/host/0": '{"issued":9,"incarnation":9}', "disks/pool/0": '{"issued":9}', "hosts/0": "{}",
                     "pool/0": '{"state":"LEFT"}', "vms/victim": '{"name":"victim","owner":1}', "owned/host/0/victim": "1"}
        for thief in "host/1", "pool/1":
            for key, forgery in forgeries.items():
                self.assertIsNotNone(self.read(key), key)
                for value in forgery, None:
                    self.assert_refused(thief, "/v3/kv/txn", self.swap(key, value))

    def test_nothing_rides_along_with_a_rightful_change(self):
        own, others = self.swap("owned/host/1/y", None), self.swap("vms/victim", None)["success"]
        wide = [{"request_delete_range": own["success"][0]["request_delete_range"] | {"range_end": encoded("\0")}}]
        for more in {"success": others}, {"success": own["success"] + others}, {"failure": others}, {"success": wide}:
            self.assert_refused("host/1", "/v3/kv/txn", own | more)
        self.post("host/1", "/v3/kv/txn", '{"success":' + json.dumps(others) + "," + json.dumps(own)[1:])
        self.assert_refused("host/1", "/v3/kv/txn", "[" * 8000 + "]" * 8000)
        self.assertIsNotNone(self.read("vms/victim"))

    def test_the_rest_of_etcd_is_closed_to_it(self):
        for path in ("kv/put", "kv/deleterange", "kv/compaction", "cluster/member/remove", "cluster/member/add",
                     "maintenance/alarm", "auth/enable", "kv/range/../deleterange"):
            self.assert_refused("host/1", "/v3/" + path, {"key": encoded(self.root + "vms/victim")})
        with self.assertRaises(OSError):
            self.post("host/1", "/members", {}, port=1)

    def test_only_a_member_may_copy_the_disk_and_no_other_file(self):
        for node, path, status in (("etcd/1", "snap/db@0", 200), ("etcd/1", "../../../../cluster.json@0", 404),
                                   ("host/1", "snap/db@0", 403)):
            self.assertEqual(self.post(node, "/disk/" + path, "", method="GET")[0], status, f"{node}: {path}")

    def test_grpc_is_for_members_and_operators(self):
        for node, admitted in ("etcd/1", True), ("host/1", False):
            authority, certificate, key = self.keys_of(node)
            put = run("etcdctl", f"--endpoints=https://{self.cluster.nodes['etcd/0']['addresses'][0]}", f"--cacert={authority}",
                      f"--cert={certificate}", f"--key={key}", "put", "key", "value", check=False)
            self.assertEqual(put.returncode == 0, admitted, put.stderr)


class Retirements(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(Cluster(hosts=2, pool_nodes=2, etcd_nodes=1))
        self.root = f"/tierswap/{tomllib.loads(self.cluster.config('host/0').read_text())['cluster']}/"

    def call(self, holder, method, **request):
        with closing(connect(self.cluster, "etcd/0", holder)) as line:
            line.request("POST", "/v3/kv/" + method, json.dumps(request))
            answer = line.getresponse()
            return json.load(answer) if answer.status == 200 else {}

    def as_member(self, method, key, **more):
        return self.call(self.cluster.config("etcd/0").with_suffix(""), method, key=encoded(self.root + key), **more)

    def creates(self, node, key, value):
        name = {"key": encoded(self.root + key)}
        return self.call(self.cluster.config(node).with_suffix(""), "txn", compare=[name | {"target": "CREATE", "create_revision": 0}],
                         success=[{"request_put": name | {"value": encoded(value)}}]).get("succeeded", False)

    def test_no_key_but_the_authoritys_retires_a_node(self):
        self.cluster.command("host", "rm", 1, "--force")
        order = json.loads(base64.b64decode(self.as_member("range", "retired/host/1")["kvs"][0]["value"]))
        forged = json.dumps(order | {"node": "host/0"})
        self.assertFalse(self.creates("pool/0", "retired/host/0", forged))
        self.as_member("put", "retired/host/0", value=encoded(forged))
        self.assertIn(" of 1 hosts", self.cluster.command("status", check=False).stdout)
        time.sleep(3)  # The pool nodes read it every second.
        self.as_member("deleterange", "retired/host/0")
        self.cluster.crash("host/0")
        self.cluster.add_vm("vm")

    def test_a_retired_key_writes_nothing_in_an_etcd_that_has_forgotten_it(self):
        self.cluster.command("host", "rm", 1, "--force")
        self.cluster.kill("pool/1")
        self.as_member("deleterange", "retired/host/1")
        wait_until(lambda: "kvs" in self.as_member("range", "retired/host/1"), "the order to be put back", RECOVERY_S)
        self.assertFalse(self.creates("host/1", "owned/host/1/x", "1"))
        self.assertTrue(self.creates("host/0", "owned/host/0/x", "1"))


class FloodTest(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(Cluster(hosts=2, pool_nodes=2, etcd_nodes=1))
        self.root = f"/tierswap/{tomllib.loads(self.cluster.config('host/0').read_text())['cluster']}/"

    def connect(self):
        return self.enterContext(closing(connect(self.cluster, "etcd/0", self.cluster.config("host/1").with_suffix(""))))

    def create(self, line, key, value):
        name = {"key": encoded(self.root + key)}
        line.request("POST", "/v3/kv/txn", json.dumps({"compare": [name | {"target": "CREATE", "create_revision": 0}],
                                                       "success": [{"request_put": name | {"value": encoded(value)}}]}))
        answer = line.getresponse()
        return answer.status, answer.read()


class Flood(FloodTest):
    def test_a_key_can_store_only_so_much_and_only_so_fast(self):
        line, began, stored = self.connect(), time.monotonic(), 0
        while self.create(line, f"vms/{stored}", json.dumps({"name": str(stored), "owner": 1, "more": "a" * 10_000}))[0] == 200:
            stored += 1
            self.assertLess(stored, 1000, "10 MB were taken")
        self.assertGreater(time.monotonic() - began, stored * 13_000 / 400_000 - 10)
        while self.create(line, f"owned/host/1/{stored}", "a" * 10_000)[0] == 200:  # The first refusal may have been for a slow count.
            stored += 1
            self.assertLess(stored, 1000, "10 MB were taken")
        self.cluster.add_vm("neighbour", host=0)

    def test_its_connections_do_not_pile_up(self):
        lines = [self.connect() for _ in range(300)]
        for line in lines:
            self.create(line, "other", "a")
        lines[0].auto_open = False
        with self.assertRaises((OSError, http.client.HTTPException)):
            self.create(lines[0], "other", "a")


class SlowCount(FloodTest):
    def create_while_etcd_stalls(self, keys: range) -> list[int]:
        """The member counts a host's records when such a request arrives, so each count takes about 5 s."""
        lines = {key: self.connect() for key in keys}
        for line in lines.values():
            line.connect()
        self.cluster.signal("etcd/0", signal.SIGSTOP)
        with ThreadPoolExecutor(len(keys)) as senders:
            sent = [senders.submit(self.create, lines[key], f"owned/host/1/{key}", "a" * 10_000) for key in keys]
            time.sleep(5)
            self.cluster.signal("etcd/0", signal.SIGCONT)
        return [request.result()[0] for request in sent]

    def test_it_does_not_keep_a_host_from_its_quota(self) -> None:
        line = self.connect()
        for key in range(48):  # No count is due yet.
            self.create(line, f"owned/host/1/{key}", "a" * 10_000)
        for key in range(48, 112, 16):  # Beyond the 1 MiB that a member takes uncounted. It serves 16 requests at once.
            self.create_while_etcd_stalls(range(key, key + 16))
        later = (range(key, key + 1) for key in itertools.count(112))
        wait_until(lambda: self.create_while_etcd_stalls(next(later)) == [200], "a further record to be taken")


class Backlog(FloodTest):
    def test_requests_that_it_abandons_leave_nothing_behind(self):
        """They would take 80 s of its share, and each held a connection to etcd until its turn."""
        key, address = self.cluster.config("host/1").with_suffix(""), self.cluster.nodes["etcd/0"]["addresses"][0]
        context = ssl.create_default_context(cafile=self.cluster.dir / "keys/ca.crt")
        context.load_cert_chain(f"{key}.crt", f"{key}.key")
        for _ in range(2000):
            with closing(http.client.HTTPSConnection(address, context=context)) as line:
                line.request("POST", "/v3/kv/range", "a" * 16_000)
        etcd = self.cluster.nodes["etcd/0"]["pid"]
        wait_until(lambda: len(os.listdir(f"/proc/{etcd}/fd")) < 100, "etcd's connections to end", RECOVERY_S)
        self.cluster.command("keys", "revoke", "host/1", "--force")
        with closing(connect(self.cluster, "etcd/0", key)) as line:
            line.timeout = RECOVERY_S
            self.assertEqual(self.create(line, "owned/host/1/new", "1")[0], 200)

    def test_large_reads_do_not_pile_up_in_etcds_memory(self):
        with closing(connect(self.cluster, "etcd/0", self.cluster.dir / "keys/admin")) as line:
            for number in range(4):
                line.request("POST", "/v3/kv/put", json.dumps({"key": encoded(f"{self.root}large/{number}"), "value": encoded("a" * 10**6)}))
                line.getresponse().read()
        prefix, lines = (self.root + "large/").encode(), [self.connect() for _ in range(200)]
        request = json.dumps({"key": base64.b64encode(prefix).decode(), "range_end": base64.b64encode(prefix + b"\xff").decode()})
        for line in lines:
            line.connect()
        for line in lines:
            line.request("POST", "/v3/kv/range", request)
        for line in lines:
            with suppress(OSError, http.client.HTTPException):
                line.getresponse()
        status = Path(f"/proc/{self.cluster.nodes['etcd/0']['pid']}/status").read_text()
        self.assertLess(int(re.search(r"VmHWM:\s+(\d+) kB", status)[1]), 1 << 20)


if __name__ == "__main__":
    unittest.main()
