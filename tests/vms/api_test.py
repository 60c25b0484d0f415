"""Managing VMs without the operator's key: as a scheduler that knows only docs/api.md, and as a hypervisor."""

import contextlib
import http.client
import http.server
import json
import os
import shutil
import signal
import ssl
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

from tests.harness.cluster import Cluster
from tests.harness.known_bugs import known_bug
from tests.harness.nbd_client import PAGE, NbdClient
from tests.harness.processes import PATIENCE_S, RECOVERY_S, tierswap, wait_until

MIB = 1 << 20


def connect(cluster, node, key):
    """`key` is the path of a certificate and its key, less the suffix."""
    context = ssl.create_default_context(cafile=cluster.dir / "keys/ca.crt")
    context.load_cert_chain(f"{key}.crt", f"{key}.key")
    return http.client.HTTPSConnection(cluster.nodes[node]["addresses"][0], context=context, timeout=PATIENCE_S)


def exchange(connection, method, target, body=None):
    connection.request(method, target, body if body is None or isinstance(body, bytes) else json.dumps(body))
    answer = connection.getresponse()
    return answer.status, json.loads(answer.read())


class ApiTest(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(Cluster(hosts=2, etcd_nodes=1))

    def call(self, method, target, body=None, host=0, key="keys/scheduler"):
        connection = connect(self.cluster, f"host/{host}", self.cluster.dir / key)
        try:
            return exchange(connection, method, target, body)
        finally:
            connection.close()

    def get(self, target, **options):
        status, body = self.call("GET", target, **options)
        self.assertEqual(status, 200, body)
        return body

    def add(self, name, size=4 * MIB, **options):
        return self.call("POST", "/v1/vms", {"name": name, "size_bytes": size, "quota_bytes": size}, **options)

    def assert_error(self, answer, status, error):
        self.assertEqual((answer[0], answer[1].get("error")), (status, error), answer)


class Scheduler(ApiTest):
    def test_a_vm_is_added_used_changed_and_removed(self):
        self.assertEqual(self.get("/"), {"versions": ["v1"]})
        status, vm = self.add("web")
        self.assertEqual((status, vm), (201, self.get("/v1/vms/web")))
        self.assertEqual(self.cluster.vm("web")["id"], vm["id"])
        self.assert_error(self.add("web", host=1), 409, "conflict")
        target = f"/v1/vms/web?id={vm['id']}"
        with NbdClient(vm["uri"]) as disk:
            self.assertEqual(disk.write(0, b"x" * 2 * PAGE), 0)
            self.assert_error(self.call("PATCH", target, {"quota_bytes": PAGE}), 409, "over_quota")
            self.assertEqual(self.call("PATCH", target, {"quota_bytes": MIB}), (200, {}))
            (listed,), host = self.get("/v1/vms")["vms"], self.get("/v1/host")
            self.assertEqual((listed["in_use"], listed["quota_bytes"], listed["used_bytes"]), (True, MIB, 2 * PAGE))
            self.assertEqual((host["vms_in_use"], host["quota_bytes"], host["used_bytes"]), (1, MIB, 2 * PAGE))
            self.assertTrue(0 <= host["mean_stall"] <= host["worst_stall"] <= 1)
            self.assert_error(self.call("DELETE", target), 409, "conflict")
            self.assertEqual(self.call("DELETE", target + "&force=true")[1]["discarded_bytes"], 2 * PAGE)
        self.assert_error(self.call("DELETE", target), 404, "not_found")
        self.assertEqual(self.add("web")[0], 201)
        self.assert_error(self.call("DELETE", target), 409, "conflict")
        self.assertEqual(self.call("DELETE", "/v1/vms/web")[0], 200)

    def test_limits_for_a_guest_that_does_not_run_do_not_deny_its_vm(self):
        self.add("idle")
        self.assert_error(self.call("PATCH", "/v1/vms/idle", {"weight": 2}), 409, "conflict")

    def test_a_name_may_be_percent_encoded_and_a_wrong_path_denies_no_vm(self):
        self.add("a.b")
        self.assertEqual(self.get("/v1/vms/%61%2eb")["name"], "a.b")
        for wrong in "", "a.b/", "a%2", "a%2xb":
            self.assert_error(self.call("DELETE", "/v1/vms/" + wrong), 400, "invalid")
        self.assertEqual(self.get("/v1/vms/a.b")["name"], "a.b")

    def test_the_room_is_what_a_host_admits_and_shrinks_as_others_reserve(self):
        wait_until(lambda: self.get("/v1/host", host=1)["room_bytes"] > 64 * MIB, "the other host to reach the pool")
        time.sleep(10)  # That took some room, and the figure may be so old.
        room = wait_until(lambda: (found := self.get("/v1/host")["room_bytes"]) > 64 * MIB and found, "the pool's figures")
        self.assert_error(self.add("large", room * 21 // 20 // PAGE * PAGE), 507, "no_space")
        self.assertEqual(self.add("large", room)[0], 201)
        self.assertLess(self.get("/v1/host")["room_bytes"], MIB)
        wait_until(lambda: 0 < self.get("/v1/host", host=1)["room_bytes"] < 32 * MIB, "only local room to be left")
        self.cluster.kill("host/1")
        first, second = json.loads(self.cluster.command("host", "ls", "--json").stdout)
        self.assertEqual((first["quota_bytes"], set(second)), (room, {"name", "error"}))
        self.assertRegex(self.cluster.command("host", "ls").stdout, r"host/0 +serving +1 .*\nhost/1 +silent")

    def test_vms_that_are_added_at_once_are_all_listed_or_none(self):
        with ThreadPoolExecutor(40) as pool:
            self.assertEqual({status for status, _ in pool.map(lambda n: self.add(f"vm{n}", PAGE), range(40))}, {201})
        self.assertEqual(len(self.get("/v1/vms")["vms"]), 40)
        self.cluster.kill("etcd/0", "host/0")
        self.cluster.forget_uptime("host/0")
        self.cluster.restart("host/0")
        wait_until(lambda: "HOST_RECOVERING" in self.cluster.command("status").stdout, "the host to wait")
        self.assertEqual([self.get("/v1/host")[field] for field in ("serving", "room_bytes")], [False, 0])
        for method, target in ("GET", "/v1/vms"), ("GET", "/v1/vms/vm0"), ("DELETE", "/v1/vms/vm0"):
            self.assert_error(self.call(method, target), 503, "unavailable")

    def test_a_wrong_request_or_key_changes_nothing(self):
        vm = self.add("web")[1]
        connection = connect(self.cluster, "host/0", self.cluster.dir / "keys/scheduler")
        self.addCleanup(connection.close)
        for target in "/v1/vms/web?ID=1", "/v1/vms/web?id=", "/v1/vms/web?id=0", "/v1/vms/web?force", "/v2/vms/web":
            self.assert_error(exchange(connection, "DELETE", target), 400, "invalid")
        for body in ({"quota": MIB}, {"quota_bytes": -MIB}, {"quota_bytes": 0}, {"quota_bytes": "1MiB"}, [], b"{", b"\xff",
                     b'{"quota_bytes":' + b"[" * 8000 + b"]" * 8000 + b', "a": 1, "b": 2}'):
            self.assert_error(exchange(connection, "PATCH", "/v1/vms/web", body), 400, "invalid")
        for name in "../up", 7, "x" * 65:
            self.assert_error(self.add(name), 400, "invalid")
        with self.assertRaises((OSError, http.client.HTTPException)):
            exchange(connection, "PATCH", "/v1/vms/web", b" " * MIB)
        for key in "config/host1/host", "config/pool0/pool-node", "config/etcd0/etcd-member":
            self.assert_error(self.call("DELETE", "/v1/vms/web", key=key), 403, "forbidden")
        self.assertEqual(self.get("/v1/vms"), {"vms": [vm]})


class Crowd(ApiTest):
    def test_a_serving_host_says_so_to_200_callers_at_once(self):
        self.add("web")
        lines = [connect(self.cluster, "host/0", self.cluster.dir / "keys/scheduler") for _ in range(200)]
        for line in lines:
            self.addCleanup(line.close)
            exchange(line, "GET", "/")
        for _ in range(5):
            self.cluster.signal("host/0", signal.SIGSTOP)  # So that it finds all the requests at once.
            for line in lines:
                line.request("GET", "/v1/host")
            self.cluster.signal("host/0", signal.SIGCONT)
            answers = [json.load(line.getresponse()) for line in lines]
            self.assertEqual({(host["serving"], host["vms"]) for host in answers}, {(True, 1)})


class PausedEtcd(ApiTest):
    def test_each_of_twelve_changes_at_once_is_answered_within_30_s(self):
        def timed_add(number):
            began = time.monotonic()
            self.assert_error(self.add(f"vm{number}"), 503, "unavailable")
            return time.monotonic() - began

        self.cluster.signal("etcd/0", signal.SIGSTOP)
        self.addCleanup(self.cluster.signal, "etcd/0", signal.SIGCONT)
        with ThreadPoolExecutor(12) as callers:
            self.assertLess(max(callers.map(timed_add, range(12))), 30)


class Drain(ApiTest):
    def left(self):
        return [vm["name"] for vm in json.loads(self.cluster.command("host", "drain", 0, "--json").stdout)]

    def test_a_draining_host_serves_its_vms_and_admits_none_whatever_it_loses(self):
        with NbdClient(self.add("web")[1]["uri"]) as disk:
            self.assertRegex(self.cluster.command("host", "drain", 0).stdout, r"\nweb +running +4.0 MiB")
            self.assertEqual(self.call("PATCH", "/v1/vms/web", {"quota_bytes": 2 * MIB})[0], 200)
            self.assertEqual(disk.write(0, b"x" * PAGE), 0)
        self.assertEqual(self.add("elsewhere", host=1)[0], 201)
        for losses in (), (self.cluster.forget_uptime, self.cluster.wipe):
            self.cluster.crash("host/0", *losses)
            self.assert_error(self.add("new"), 507, "no_space")
        self.assertEqual([self.get("/v1/host")[field] for field in ("draining", "room_bytes")], [True, 0])
        self.assertIn(("HOST_DRAINING", "1 VM left"), [(it["code"], it["detail"]) for it in self.cluster.status()["problems"]])
        self.cluster.command("vm", "rm", "web")
        self.assertEqual(self.left(), [])
        self.cluster.command("host", "drain", 0, "--cancel")
        self.cluster.crash("host/0")
        self.assertEqual(self.add("new")[0], 201)

    def test_a_host_that_is_down_while_etcd_forgets_its_drain_still_admits_none(self):
        self.cluster.command("host", "drain", 0)
        self.cluster.kill("host/0", "etcd/0")
        self.cluster.wipe("etcd/0")
        self.cluster.restart("etcd/0", "host/0")
        self.cluster.wait_healthy()
        self.assert_error(self.add("new"), 507, "no_space")

    def test_a_disk_from_before_a_cancellation_does_not_undo_it(self):
        self.cluster.command("host", "drain", 0)
        draining = self.cluster.snapshot("host/0")
        for order in ["--cancel"], [], ["--cancel"]:
            self.cluster.command("host", "drain", 0, *order)
        self.cluster.crash("host/0", lambda name: self.cluster.roll_back(name, draining))
        self.assertEqual(self.add("new")[0], 201)
        self.cluster.command("host", "drain", 0)
        self.cluster.crash("host/0", lambda name: self.cluster.roll_back(name, draining))
        self.assert_error(self.add("later"), 507, "no_space")

    @known_bug("N877", "the drain is back")
    def test_nor_if_etcd_forgets_the_cancellation_while_the_host_is_down(self):
        self.cluster.command("host", "drain", 0)
        draining = self.cluster.snapshot("host/0")
        self.cluster.command("host", "drain", 0, "--cancel")
        self.cluster.kill("host/0", "etcd/0")
        self.cluster.wipe("etcd/0")
        self.cluster.roll_back("host/0", draining)
        self.cluster.restart("etcd/0", "host/0")
        self.cluster.wait_healthy()
        self.assertFalse(self.get("/v1/host")["draining"], "the drain is back")

    def test_a_host_whose_disk_hangs_can_be_drained(self):
        os.mkfifo(f"{self.cluster.nodes['host/0']['data']}/draining")  # Opening it never returns.
        self.cluster.command("host", "drain", 0)
        self.assert_error(self.add("new"), 507, "no_space")

    def test_a_cancellation_that_waits_for_the_disk_does_not_undo_a_later_drain(self):
        """Each order also sets the cap, which shows that it has arrived."""
        note, pipe = (f"{self.cluster.nodes['host/0']['data']}/{name}" for name in ("draining", "pipe"))
        os.mkfifo(note)
        self.cluster.command("host", "drain", 0)
        with ThreadPoolExecutor(2) as pool:
            for draining, cap in (False, 512 * MIB), (True, 1024 * MIB):
                target = f"/v1/host?ticket={self.get('/v1/host')['ticket']}"
                last = pool.submit(self.call, "PATCH", target, {"draining": draining, "memory_cap_bytes": cap})
                wait_until(lambda: self.get("/v1/host")["memory_cap_bytes"] == cap, "the order to arrive")
            os.rename(note, pipe)
            self.addCleanup(os.close, os.open(pipe, os.O_RDONLY | os.O_NONBLOCK))
        self.assertEqual(last.result()[0], 200)
        self.assert_error(self.add("new"), 507, "no_space")

    def test_the_list_has_every_vm_that_raced_the_drain(self):
        with ThreadPoolExecutor(8) as pool:
            answers = [pool.submit(self.add, f"vm{n}", PAGE) for n in range(40)]
            answers[0].result()
            left = self.left()
        self.assertCountEqual(left, [vm["name"] for status, vm in (it.result() for it in answers) if status == 201])


class Hypervisor(ApiTest):
    def test_a_hosts_own_key_manages_its_vms_and_nothing_else(self):
        folder = shutil.copytree(self.cluster.config("host/1").parent, self.cluster.scratch / "etc")

        def on_host(*arguments, **options):
            return tierswap(*arguments, "--cluster", folder, **options)

        other = self.add("other")[1]
        uri = on_host("vm", "add", "own", "--size=4MiB", "--quota=1MiB").stdout.strip()
        on_host("vm", "set", "own", "--quota=2MiB")
        own = json.loads(on_host("vm", "show", "own", "--json").stdout)
        self.assertEqual((own["host"], own["uri"], own["quota_bytes"]), ("host/1", uri, 2 * MIB))

        def poll():
            return json.loads(on_host("status", "--json").stdout)

        status = wait_until(lambda: (seen := poll())["healthy"] and seen, poll, RECOVERY_S)  # One poll gives etcd only 1.5 s.
        self.assertEqual([vm["name"] for vm in status["vms"]], ["own"])
        self.assertEqual([host["name"] for host in json.loads(on_host("host", "ls", "--json").stdout)], ["host/1"])

        for command in "rm other --force", "set other --quota=4KiB", "add more --host=0 --size=1MiB --quota=1MiB":
            self.assertIn("may not manage host/0", on_host("vm", *command.split(), check=False).stderr)
        for command in "host rm 0 --force", "host add", "host trust-disk 1", "pool drain 0 --force", "pool rm 0 --force":
            self.assertIn("needs the operator's", on_host(*command.split(), check=False).stderr)
        self.assertEqual(self.get("/v1/vms"), {"vms": [other]})

        self.cluster.kill("host/1")
        self.assertIn("does not serve", on_host("vm", "show", "own", check=False).stderr)
        listed = on_host("vm", "ls", check=False).stdout
        self.assertIn("own", listed)
        self.assertNotIn("other", listed)
        self.cluster.restart("host/1")
        self.cluster.wait_healthy()
        on_host("vm", "rm", "own")
        self.assertEqual(self.get("/v1/vms", host=1), {"vms": []})


class DelayedChanges(ApiTest):
    def hold_back(self, *command):
        """Runs a command through a proxy that keeps its PATCH and hangs up. Returns that request."""
        held, test = [], self

        class Proxy(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_GET(self):
                body = json.dumps(test.get(self.path)).encode()
                self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))

            def do_PATCH(self):
                held.extend(("PATCH", self.path, self.rfile.read(int(self.headers["Content-Length"]))))
                self.close_connection = True

        context, key = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), self.cluster.config("host/0").with_suffix("")
        context.load_cert_chain(f"{key}.crt", f"{key}.key")
        config = self.cluster.dir / "admin.toml"
        usual = config.read_text()
        with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as server:
            server.socket = context.wrap_socket(server.socket, server_side=True)
            threading.Thread(target=server.serve_forever, daemon=True).start()
            config.write_text(usual.replace(f'"{self.cluster.nodes["host/0"]["addresses"][0]}"', f'"127.0.0.1:{server.server_port}"'))
            failed = self.cluster.command(*command, check=False)
            config.write_text(usual)
            server.shutdown()
        self.assertTrue(held and failed.returncode != 0, failed.stderr)
        return held

    def test_one_that_got_no_answer_does_not_undo_a_later_one(self):
        self.add("web")
        late = self.hold_back("vm", "set", "web", "--quota", "1MiB")
        self.cluster.command("vm", "set", "web", "--quota", "1MiB")
        self.cluster.command("vm", "set", "web", "--quota", "2MiB")
        answer = self.call(*late)
        self.assertEqual(self.get("/v1/vms/web")["quota_bytes"], 2 * MIB)
        self.assert_error(answer, 409, "overtaken")

    def test_nor_a_later_drain_even_if_the_daemon_restarts(self):
        late = self.hold_back("host", "drain", "0", "--cancel")
        self.cluster.command("host", "drain", "0")
        for _ in range(2):
            self.assert_error(self.call(*late), 409, "overtaken")
            self.assertTrue(self.get("/v1/host")["draining"])
            self.cluster.kill("host/0")
            self.cluster.restart("host/0")
            wait_until(lambda: self.cluster.command("vm", "ls", check=False).returncode == 0, "the host to serve")

    def test_a_daemon_that_gives_no_ticket_is_sent_none(self):
        self.add("web")
        get = self.get
        self.get = lambda target: {name: value for name, value in get(target).items() if name != "ticket"}
        for command in ("vm", "set", "web", "--quota", "1MiB"), ("host", "drain", "0"):
            change = self.hold_back(*command)
            self.assertNotIn("ticket", change[1])
            self.assertEqual(self.call(*change)[0], 200)

    def test_commands_that_overtake_each_other_all_succeed(self):
        self.add("web")
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda n: self.cluster.command("vm", "set", "web", "--quota", f"{1 + n % 4}MiB"), range(16)))


class DelayedAddition(ApiTest):
    @known_bug("N994", "^a late POST added")
    def test_it_does_not_undo_a_removal_on_another_host(self):
        late = "POST", "/v1/vms?ticket=" + self.get("/v1/host")["ticket"], {"name": "gone", "size_bytes": MIB, "quota_bytes": MIB}
        self.cluster.add_vm("gone", host=1)
        self.cluster.command("vm", "rm", "gone")
        if self.call(*late)[0] == 201:
            self.fail("a late POST added the name again")


class DelayedChangesWithoutTickets(ApiTest):
    def test_none_undoes_what_was_done_after_its_caller_had_given_up(self):
        self.add("web")
        late = [("PATCH", "/v1/vms/web", {"quota_bytes": MIB}), ("PATCH", "/v1/host", {"draining": False}),
                ("POST", "/v1/vms", {"name": "gone", "size_bytes": MIB, "quota_bytes": MIB})]
        lines = [self.enterContext(contextlib.closing(connect(self.cluster, "host/0", self.cluster.dir / "keys/scheduler"))) for _ in late]
        for line in lines:
            exchange(line, "GET", "/")
        time.sleep(16)  # To the host, a request that is held up looks like one that is sent late.
        self.assertEqual(self.add("gone")[0], 201)
        self.assertEqual(self.call("DELETE", "/v1/vms/gone")[0], 200)
        self.assertEqual(self.call("PATCH", "/v1/vms/web", {"quota_bytes": 2 * MIB})[0], 200)
        self.assertEqual(self.call("PATCH", "/v1/host", {"draining": True})[0], 200)
        for line, request in zip(lines, late):
            self.assert_error(exchange(line, *request), 409, "overtaken")
        self.assertEqual([(vm["name"], vm["quota_bytes"]) for vm in self.get("/v1/vms")["vms"]], [("web", 2 * MIB)])
        self.assertTrue(self.get("/v1/host")["draining"])
        self.assertEqual(exchange(lines[0], *late[0]), (200, {}), "a repeat on the same connection is in time")


if __name__ == "__main__":
    unittest.main()
