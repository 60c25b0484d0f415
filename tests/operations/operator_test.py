"""What an operator uses beyond the basics: metrics, top, init, and the pool's size."""

import base64
import contextlib
import json
import os
import pty
import random
import re
import shutil
import signal
import socket
import subprocess
import tempfile
import termios
import threading
import unittest
import urllib.error
import urllib.parse
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.memory_guest import PAGE, MemoryGuest
from tests.harness.processes import PATIENCE_S, ROOT, TIERSWAP, run, tierswap, wait_until
from tests.security.keys_test import etcd_key, post
from tests.vms.api_test import connect

ALERTS = ROOT / "packaging" / "alerts.yml"


def fetch(address, path):
    """Returns the status and the body, or (None, "") if nothing listens."""
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address}{path}") as reply:
            return reply.status, reply.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError:
        return None, ""


def fio(uri, size, *options):
    run("fio", "--name=pages", "--ioengine=nbd", f"--uri={uri}", "--rw=write", "--bs=64k", f"--size={size}",
        "--iodepth=8", "--verify=crc32c", "--verify_state_save=0", *options)


class OperatorTest(unittest.TestCase):
    def start(self, *argv):
        process = subprocess.Popen(argv)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process


class Watching(OperatorTest):
    @classmethod
    def setUpClass(cls):
        cls.cluster = cls.enterClassContext(Cluster(hosts=2, etcd_nodes=1))
        cls.cluster.node("host/1").configure(vm_metrics=False)
        cls.cluster.kill("host/1")
        cls.cluster.restart("host/1")
        cls.cluster.wait_healthy()
        fio(cls.cluster.add_vm("busy"), "4M")

    def test_metrics_are_well_formed_and_the_alerts_use_only_those(self):
        pages = [fetch(self.cluster.nodes[name]["metrics"], "/metrics")[1] for name in ("host/0", "pool/0")]
        for page in pages:
            run("promtool", "check", "metrics", input=page)
        run("promtool", "check", "rules", ALERTS)
        for name in re.findall(r"tierswap_\w+", ALERTS.read_text()):
            self.assertIn(f"# TYPE {name} ", "".join(pages))

    def test_metrics_name_no_vm_if_told_not_to(self):
        self.cluster.add_vm("private", host=1)
        self.assertNotIn("private", fetch(self.cluster.nodes["host/1"]["metrics"], "/metrics")[1])
        self.cluster.command("vm", "rm", "private")

    def test_prometheus_scrapes_every_node(self):
        targets = [node["metrics"] for node in self.cluster.nodes.values()]
        config = self.cluster.scratch / "prometheus.yml"
        job = {"job_name": "tierswap", "scrape_interval": "1s", "static_configs": [{"targets": targets}]}
        config.write_text(json.dumps({"rule_files": [str(ALERTS)], "scrape_configs": [job]}))
        with socket.create_server(("127.0.0.1", 0)) as probe:
            address = "{}:{}".format(*probe.getsockname())
        self.start("prometheus", f"--config.file={config}", f"--web.listen-address={address}",
                   f"--storage.tsdb.path={self.cluster.scratch}/tsdb")

        def value_of(query):
            status, body = fetch(address, "/api/v1/query?query=" + urllib.parse.quote(query))
            return [float(row["value"][1]) for row in json.loads(body)["data"]["result"]] if status == 200 else []

        wait_until(lambda: value_of("sum(up)") == [len(targets)], "every node to be scraped")
        self.assertEqual(value_of("count(count by (loop) (tierswap_loop_longest_turn_seconds > 0))"), [3])
        self.assertEqual(value_of("count(tierswap_io_thread_longest_turn_seconds)"), value_of('count(tierswap_loop_longest_turn_seconds{loop=~"shard|pool"})'))
        self.assertEqual(value_of('sum(tierswap_vm_stored_bytes{vm="busy", tier!="dram"})'), [4 << 20])

        for panel in json.loads((ROOT / "packaging/dashboard.json").read_text())["panels"]:
            for target in [] if panel["type"] == "row" else panel["targets"]:
                query = re.sub(r"\$(node|uuid)", ".*", re.sub(r"\$__(rate_interval|range)", "5m", target["expr"])).replace("$domain", "busy")
                wait_until(lambda: value_of(query), f"data for the panel {panel['title']}")

    def test_health_says_what_a_recovering_host_waits_for(self):
        def health(name):
            return fetch(self.cluster.nodes[name]["metrics"], "/health")

        self.cluster.kill("host/1", "etcd/0")
        self.cluster.wipe("host/1")
        self.cluster.restart("host/1")
        self.assertIn("waiting for", wait_until(lambda: (reply := health("host/1"))[0] == 503 and reply[1], "503"))
        self.cluster.restart("etcd/0")
        self.cluster.wait_healthy()
        self.assertEqual({health(name)[0] for name in self.cluster.nodes}, {200})

    def test_top_shows_each_vm(self):
        self.assertRegex(self.cluster.command("top", "--count=1", "--interval=0.1").stdout, r"busy +host/0 +0.0%")

    def test_top_explains_its_sizes_and_quits_on_q(self):
        keyboard, terminal = pty.openpty()
        self.addCleanup(os.close, keyboard)
        self.addCleanup(os.close, terminal)
        before = termios.tcgetattr(terminal)
        with subprocess.Popen(["setsid", "--ctty", TIERSWAP, "top", "--interval=0.1", "--cluster", self.cluster.dir],
                              stdin=terminal, stdout=subprocess.PIPE, text=True) as top:
            self.addCleanup(top.kill)
            self.assertTrue(any("uncompressed" in line for line in top.stdout))
            os.write(keyboard, b"q")
            self.assertEqual(top.wait(PATIENCE_S), 0)
        self.assertEqual(termios.tcgetattr(terminal), before)

    def test_a_guest_that_cannot_attach_again_makes_the_cluster_unhealthy(self):
        self.cluster.add_vm("paged", host=1)
        self.addCleanup(self.cluster.command, "vm", "rm", "paged")
        guest = MemoryGuest(self.cluster.vm("paged")["memory_socket"], 1024, 256)
        self.addCleanup(guest.close)
        guest.write(0, b"x" * PAGE)
        path, guest.path = guest.path, "/nowhere"
        self.cluster.kill("host/1")
        self.cluster.restart("host/1")
        self.cluster.wait_cut_off()
        self.assertFalse(self.cluster.status()["healthy"])
        self.assertRegex(fetch(self.cluster.nodes["host/1"]["metrics"], "/metrics")[1], r"\ntierswap_cut_off_guests\S* 1\n")
        guest.path = path
        self.cluster.wait_healthy()

    def test_a_thrashing_guest_is_named_apart_from_the_clusters_health_until_it_stops(self):
        self.cluster.add_vm("cramped", "64MiB", host=1)
        self.addCleanup(self.cluster.command, "vm", "rm", "cramped")
        self.cluster.command("vm", "set", "cramped", "--swap-rate=1MiB")  # Even a busy machine serves it faster than that.
        guest = MemoryGuest(self.cluster.vm("cramped")["memory_socket"], 16384, 128)
        self.addCleanup(guest.close)
        has_been_seen = threading.Event()

        def thrash():
            while not has_been_seen.is_set():
                guest.write(random.randrange(16384), b"x" * PAGE)

        thread = threading.Thread(target=thrash)
        thread.start()
        self.addCleanup(lambda: (has_been_seen.set(), thread.join()))

        def raw_status():
            return json.loads(self.cluster.command("status", "--json").stdout)

        def thrashing(status):
            return [problem["detail"].split()[0] for problem in status["problems"] if problem["code"] == "THRASHING"]

        status = wait_until(lambda: thrashing(it := raw_status()) and it, self.cluster.logs)
        self.assertEqual(thrashing(status), ["cramped"])
        self.assertTrue(status["healthy"], status["problems"])

        def metrics():
            return fetch(self.cluster.nodes["host/1"]["metrics"], "/metrics")[1]

        wait_until(lambda: re.search(r'\ntierswap_stalled_vms{\S*resource="memory"\S* 1\n', metrics()), metrics)
        has_been_seen.set()
        wait_until(lambda: not thrashing(raw_status()), self.cluster.logs)

    def test_disk_settings_name_the_vms_socket(self):
        path = self.cluster.vm("busy")["uri"].split("socket=")[1]
        for form in ("--qemu", "--libvirt"):
            self.assertIn(path, self.cluster.command("vm", "show", "busy", form).stdout)

    def test_the_runbook_has_every_code(self):
        for code in re.findall(r'\{\s*"([A-Z_]+)",', (ROOT / "src/admin/health.cc").read_text()):
            self.assertIn(f"## {code}\n", (ROOT / "docs/runbook.md").read_text())


class Mapping(OperatorTest):
    def setUp(self):
        self.cluster = self.enterContext(Cluster(sharing="none", etcd_nodes=1))  # Or a guest could borrow beyond its limit.

    def test_a_swap_disk(self):
        uri = self.cluster.add_vm("vm0", size="128MiB", quota="64MiB")
        fio(uri, "64M")
        strips = self.cluster.vm("vm0")["map"]
        stored = [sum(shares) for shares in zip(strips["dram"], strips["local"], strips["pool"])]
        self.assertEqual(stored, [1] * 32 + [0] * 32)
        self.assertTrue(all(any(strips[name]) for name in ("dram", "local", "pool", "heat")), strips)
        self.assertRegex(self.cluster.command("vm", "show", "vm0").stdout, r"\npool +\|.{32} {32}\|\n")

    def test_a_huge_vm_and_a_tiny_one(self):
        for name, size, stretches in ("huge", "16GiB", 64), ("tiny", "12KiB", 3):
            self.cluster.add_vm(name, size=size, quota="12KiB")
            self.assertEqual(self.cluster.vm(name)["map"]["local"], [0] * stretches)

    def test_a_paged_guest(self):
        self.cluster.add_vm("vm0", size="4MiB")
        guest = MemoryGuest(self.cluster.vm("vm0")["memory_socket"], 1024, 256)
        self.addCleanup(guest.close)
        for page in range(1024):
            guest.write(page, b"x" * PAGE)
        vm = self.cluster.vm("vm0")
        self.assertEqual(vm["resident_limit_bytes"], 256 * PAGE)
        self.assertTrue(0 < sum(vm["map"]["guest"]) <= 16, vm["map"])


class OneScreen(OperatorTest):
    def test_four_hundred_hosts_that_hang(self):
        keys = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="tierswap-")))
        mute = "{}:{}".format(*self.enterContext(socket.create_server(("127.0.0.1", 0))).getsockname())
        machines = [f"machine{number}" for number in range(400)]
        tierswap("init", "--dir", keys, "--etcd", mute, "--pool-nodes", ",".join(machines[:8]), "--hosts", ",".join(machines))
        (keys / "admin.toml").write_text(re.sub(r"machine\d+:\d+", mute, (keys / "admin.toml").read_text()))
        screen = tierswap("status", "--cluster", keys).stdout
        self.assertLess(len(screen.splitlines()), 24)
        self.assertRegex(screen, r"(?s)^UNHEALTHY.*HOST_DOWN.*and 397 more.*0 of 400 hosts")

    def test_the_vms_of_a_silent_host_come_first(self):
        cluster = self.enterContext(Cluster(hosts=2, etcd_nodes=1))
        for number in range(30):
            cluster.add_vm(f"a{number}", size="64KiB")
        cluster.add_vm("waiting", host=1)
        cluster.signal("host/1", signal.SIGSTOP)

        def silent():
            return [vm["name"] for vm in cluster.status()["vms"] if not vm["answers"]]

        wait_until(lambda: silent() == ["waiting"], "the silent VM")
        first_row = re.compile(r"POOL\nwaiting +host/1 +silent")
        screen = wait_until(lambda: first_row.search(cluster.command("status").stdout), "its row").string
        self.assertLess(len(screen.splitlines()), 24)
        wait_until(lambda: "host/1" in cluster.command("vm", "show", "waiting", check=False).stderr, "the reason")


class Doubt(OperatorTest):
    def assert_cannot_tell(self, cluster, *more):
        for command in ("vm", "ls", "--json"), ("vm", "show", "kept"), *more:
            done = cluster.command(*command, check=False)
            self.assertEqual((done.returncode != 0, done.stdout), (True, ""))
            self.assertIn("cannot tell", done.stderr)

    def test_vm_show_waits_for_a_host_that_is_silent_for_two_seconds(self):
        cluster = self.enterContext(Cluster(etcd_nodes=1))
        cluster.add_vm("kept")
        cluster.signal("host/0", signal.SIGSTOP)
        show = self.enterContext(subprocess.Popen([TIERSWAP, "vm", "show", "kept", "--cluster", cluster.dir], text=True,
                                                  stdout=subprocess.DEVNULL, stderr=subprocess.PIPE))
        with contextlib.suppress(subprocess.TimeoutExpired):
            show.wait(2)
        cluster.signal("host/0", signal.SIGCONT)
        self.assertEqual((show.stderr.read(), show.wait()), ("", 0))

    def test_no_command_denies_a_vm_whose_host_is_silent_or_waits_while_etcd_is_down(self):
        cluster = self.enterContext(Cluster(etcd_nodes=1))
        cluster.add_vm("kept")
        cluster.kill("host/0", "etcd/0")
        self.assert_cannot_tell(cluster)
        cluster.forget_uptime("host/0")
        cluster.restart("host/0")
        wait_until(lambda: "HOST_RECOVERING" in cluster.command("status", check=False).stdout, cluster.logs)
        self.assert_cannot_tell(cluster)

    def test_no_command_denies_a_vm_that_etcd_has_forgotten(self):
        cluster = self.enterContext(Cluster(hosts=2, etcd_nodes=1))
        cluster.add_vm("kept")
        cluster.kill("host/0", "etcd/0")
        cluster.wipe("etcd/0")
        cluster.restart("etcd/0")
        wait_until(lambda: cluster.command("host", "drain", 1, check=False).returncode == 0, "etcd to take a change")
        self.assert_cannot_tell(cluster, ("vm", "rm", "kept"), ("vm", "set", "kept", "--quota=8MiB"))

    def test_a_serving_host_knows_better_than_a_restored_etcd(self):
        cluster = self.enterContext(Cluster(hosts=2, etcd_nodes=1))
        member, keys = cluster.nodes["etcd/0"]["addresses"][0], cluster.dir / "keys"

        def etcdctl(*words):
            return run("etcdctl", f"--endpoints=https://{member}", f"--cacert={keys}/ca.crt", f"--cert={keys}/admin.crt",
                       f"--key={keys}/admin.key", f"--command-timeout={PATIENCE_S}s", f"--dial-timeout={PATIENCE_S}s", *words).stdout

        cluster.add_vm("kept", host=1)
        key = next(key for key in etcdctl("get", "/", "--prefix", "--keys-only").split() if key.endswith("/vms/kept"))
        former = etcdctl("get", key, "--print-value-only").strip()
        cluster.command("vm", "rm", "kept")
        cluster.add_vm("kept")
        etcdctl("del", key)
        cluster.command("vm", "set", "kept", "--quota=8MiB")
        self.assertEqual(cluster.vm("kept")["quota_bytes"], 8 << 20)
        etcdctl("put", key, former)
        removed = cluster.command("vm", "rm", "kept", check=False).returncode == 0
        listing = wait_until(lambda: cluster.command("vm", "ls", "--json", check=False).stdout, cluster.logs)
        self.assertEqual([vm["name"] for vm in json.loads(listing)], [] if removed else ["kept"])

    def test_the_record_of_an_earlier_vm_denies_no_later_one(self):
        cluster = self.enterContext(Cluster(hosts=2, etcd_nodes=1))
        cluster.add_vm("kept")
        key = etcd_key(cluster, "vms/kept")

        def call(method, **request):
            with contextlib.closing(connect(cluster, "etcd/0", cluster.dir / "keys/admin")) as line:
                return json.loads(post(line, method, key=key, **request)[1])

        former = json.loads(base64.b64decode(call("range")["kvs"][0]["value"])) | {"id": "1", "owner": 1}

        def with_former_record(*command):
            call("put", value=base64.b64encode(json.dumps(former).encode()).decode())
            return cluster.command("vm", *command, check=False)

        self.assertNotIn("no VM named", with_former_record("set", "kept", "--quota=8MiB").stderr)
        cluster.kill("host/0")
        self.assertIn("cannot tell", with_former_record("set", "kept", "--quota=8MiB").stderr)
        self.assertIn("cannot tell", with_former_record("rm", "kept").stderr)


class Resizing(OperatorTest):
    def test_a_new_host_joins(self):
        cluster = self.enterContext(Cluster(folder="a long name " * 5, etcd_nodes=1))
        self.start(TIERSWAP, "host", "--config", cluster.command("host", "add", "--nvm=24MiB").stdout.strip())
        wait_until(lambda: "2 of 2 hosts" in cluster.command("status").stdout, cluster.logs)
        add = ["vm", "add", "a", "--host=1", "--size=48MiB", "--quota=48MiB"]
        fio(wait_until(lambda: cluster.command(*add, check=False).stdout.strip(), "the host to meet the pool"), "48M")
        self.assertGreater(cluster.vm("a")["pool_bytes"], 0)
        self.assertIn("--config is required", tierswap("host", check=False).stderr)

    def test_a_new_pool_node_replaces_a_drained_one(self):
        cluster = self.enterContext(Cluster(pool_nodes=2, etcd_nodes=1))
        uri = cluster.add_vm("large", size="64MiB")
        fio(uri, "64M")
        self.assertIn("pool add", cluster.command("pool", "drain", 0, check=False).stderr)

        self.start(TIERSWAP, "pool-node", "--config", cluster.command("pool", "add").stdout.strip())
        cluster.wait_healthy()
        cluster.command("pool", "drain", 0)
        wait_until(lambda: "2 of 2 pool nodes" in cluster.command("status").stdout, cluster.logs)
        cluster.kill("pool/0")
        cluster.wait_healthy()
        cluster.kill("pool/1")
        fio(uri, "64M", "--verify_only")

    def test_a_drain_waits_for_nodes_that_are_slow_to_say_how_much_room_they_have(self):
        cluster = self.enterContext(Cluster(pool_nodes=3, etcd_nodes=1, host_nvm="8MiB"))
        cluster.add_vm("reserved", size="16MiB")
        for node in "pool/1", "pool/2":
            cluster.signal(node, signal.SIGSTOP)
            resume = threading.Timer(3, cluster.signal, (node, signal.SIGCONT))
            resume.start()
            self.addCleanup(resume.join)
        cluster.command("pool", "drain", 0)

    def test_a_drain_that_would_leave_reservations_unbacked_needs_force(self):
        cluster = self.enterContext(Cluster(pool_nodes=3, etcd_nodes=1, host_nvm="8MiB", pool_node_nvm="32MiB"))
        cluster.add_vm("reserved", size="36MiB")
        cluster.kill("host/0")  # Its reservation counts all the same.
        refusal = cluster.command("pool", "drain", 0, check=False)
        self.assertNotEqual(refusal.returncode, 0)
        self.assertRegex(refusal.stderr, "hosts have reserved or stored .* can back only .*--force")
        cluster.command("pool", "drain", 0, "--force")
        wait_until(lambda: "2 of 2 pool nodes" in cluster.command("status", check=False).stdout, cluster.logs)


class Installing(OperatorTest):
    def setUp(self):
        self.scratch = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="tierswap-")))

    def test_nodes_that_are_added_at_once_get_numbers_of_their_own(self):
        folder = self.scratch / "keys"
        tierswap("init", "--dir", folder, "--etcd=127.0.0.1", "--pool-nodes=127.0.0.1,127.0.0.2", "--hosts=127.0.1.1")
        orders = [(role, "add", f"--machine=127.0.2.{n}", "--cluster", folder) for n in range(1, 9) for role in ("host", "pool")]
        with ThreadPoolExecutor(len(orders)) as operators:
            configs = set(operators.map(lambda order: tierswap(*order).stdout, orders))
        self.assertEqual((len(configs), (folder / "admin.toml").read_text().count("127.0.2.")), (16, 16))

    def test_an_ipv6_address_needs_no_brackets_without_a_port(self):
        folder = self.scratch / "keys"
        tierswap("init", "--dir", folder, "--etcd=fd00::1", "--pool-nodes=fd00::2,[fd00::3]:7100", "--hosts=[fd00::4]")
        addresses = re.findall(r'"(\[[^"]*\]):\d+"', (folder / "admin.toml").read_text())
        self.assertEqual(set(addresses), {f"[fd00::{n}]" for n in (1, 2, 3, 4)})

    def test_the_files_of_init_make_a_cluster(self):
        """Each machine is a loopback address, and a folder in place of its root."""
        machines = [f"127.{hash(self.scratch) % 250 + 1}.77.{n}" for n in (1, 2, 3)]
        keys = self.scratch / "keys"
        init = ["init", "--dir", keys, "--etcd", ",".join(machines), "--pool-nodes", ",".join(machines),
                "--hosts", machines[0], "--host-dram=8MiB", "--host-nvm=32MiB", "--pool-node-nvm=128MiB"]
        tierswap(*init)
        self.assertIn("already", tierswap(*init, check=False).stderr)
        for folder in keys.glob("config/*"):
            root = self.scratch / folder.name[-1]
            config = shutil.copytree(folder, root / "etc", dirs_exist_ok=True) / next(folder.glob("*.toml")).name
            config.write_text(config.read_text().replace('= "/', f'= "{root}/').replace("shield = true", ""))
        for config in self.scratch.glob("?/etc/*.toml"):  # Only now: a machine's nodes share ca.crt.
            self.start(TIERSWAP, config.stem, "--config", config)
        wait_until(lambda: json.loads(tierswap("status", "--cluster", keys, "--json").stdout)["healthy"], "health")
        add = ["vm", "add", "a", "--cluster", keys, "--host=0", "--size=48MiB", "--quota=48MiB"]
        fio(wait_until(lambda: tierswap(*add, check=False).stdout.strip(), "the host to meet the pool"), "48M")


if __name__ == "__main__":
    unittest.main()
