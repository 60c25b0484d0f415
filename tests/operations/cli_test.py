"""The operator's commands, and what they say to bad input."""

import json
import re
import signal
import unittest

from tests.harness.cluster import Cluster
from tests.harness.processes import is_running, run, tierswap, wait_until


def write_pattern(uri, pattern=0x5A):
    run("qemu-io", "-f", "raw", "-c", f"write -P {pattern} 0 1M", uri)


def check_pattern(uri, pattern=0x5A):
    run("qemu-io", "-f", "raw", "-c", f"read -P {pattern} 0 1M", uri)


class CommandTest(unittest.TestCase):
    def assert_refused(self, done, *words):
        self.assertNotEqual(done.returncode, 0)
        self.assertEqual(done.stdout, "")
        for word in words:
            self.assertIn(word, done.stderr)


class Lifecycle(CommandTest):
    def test_a_signal_stops_every_node_even_paused_or_restarted_ones(self):
        with Cluster(etcd_nodes=1) as cluster:
            self.assertEqual(list(cluster.nodes), ["host/0", "pool/0", "pool/1", "pool/2", "etcd/0"])
            cluster.kill("pool/0")
            cluster.restart("pool/0")
            cluster.wait_healthy()
            cluster.signal("host/0", signal.SIGSTOP)
            cluster._up.send_signal(signal.SIGINT)
            self.assertEqual(cluster._up.wait(), 0)
            wait_until(lambda: not any(is_running(node["pid"]) for node in cluster.nodes.values()), "nodes to end")

    def test_the_exit_status_says_whether_the_cluster_is_healthy(self) -> None:
        with Cluster(etcd_nodes=1) as cluster:
            self.assertEqual(cluster.command("status", check=False).returncode, 0)
            cluster.kill("host/0")
            self.assertEqual(cluster.command("status", check=False).returncode, 2)
            self.assertEqual(cluster.command("status", "--json", check=False).returncode, 0)

    def test_a_folder_keeps_its_data_addresses_and_uris(self):
        with Cluster(folder="a long name with spaces, " * 5, threads=2) as cluster:
            uris = [cluster.add_vm(name) for name in ("a", "b")]
            for pattern, uri in enumerate(uris, 1):
                write_pattern(uri, pattern)
            addresses = {name: node["addresses"] for name, node in cluster.nodes.items()}
            cluster.stop()
            cluster.options = []
            cluster.start()
            self.assertEqual({name: node["addresses"] for name, node in cluster.nodes.items()}, addresses)
            for pattern, uri in enumerate(uris, 1):
                check_pattern(uri, pattern)

    def test_a_host_restarts_with_etcd_down(self):
        with Cluster(etcd_nodes=1) as cluster:
            uri = cluster.add_vm("a")
            write_pattern(uri)
            cluster.kill("etcd/0", "host/0")
            cluster.restart("host/0")
            wait_until(lambda: [p["code"] for p in cluster.status()["problems"]] == ["ETCD_DOWN"], cluster.logs)
            check_pattern(uri)

    def test_status_names_nodes_that_hang(self):
        with Cluster() as cluster:
            hung = {"host/0": "HOST_DOWN", "pool/1": "POOL_NODE_DOWN", "etcd/2": "ETCD_DOWN"}
            for name in hung:
                cluster.signal(name, signal.SIGSTOP)
            wait_until(lambda: {p["node"]: p["code"] for p in cluster.status()["problems"]} == hung, "the problems")
            self.assertFalse(cluster.status()["healthy"])
            self.assertEqual(cluster.command("status").stdout.splitlines()[0], "UNHEALTHY")
            for name in hung:
                cluster.signal(name, signal.SIGCONT)
            cluster.wait_healthy()


class BadInput(CommandTest):
    """None of it may cost the VM that runs meanwhile a page."""

    @classmethod
    def setUpClass(cls):
        cls.cluster = cls.enterClassContext(Cluster(hosts=2, etcd_nodes=1))
        cls.uri = cls.cluster.add_vm("kept")
        write_pattern(cls.uri)

    def tearDown(self):
        check_pattern(self.uri)
        self.assertEqual([vm["name"] for vm in self.cluster.served_vms()], ["kept"])

    def add(self, name, host=0, size="8MiB", quota="8MiB"):
        return self.cluster.command("vm", "add", name, "--host", host, "--size", size, "--quota", quota, check=False)

    def run_changed(self, node, **changes):
        """Runs a node from a copy of its config, with settings replaced, added, or dropped if None."""
        config = self.cluster.config(node)
        text = config.read_text()
        for key, value in changes.items():
            text = re.sub(rf"(?m)^{re.escape(key)} = .*\n", "", text)
            text += "" if value is None else f"{key} = {json.dumps(value)}\n"
        config.with_name("changed.toml").write_text(text)
        return run(*self.cluster.nodes[node]["argv"][:-1], config.with_name("changed.toml"), check=False)

    def run_elsewhere(self, node, **changes):
        runtime = str(self.cluster.scratch / self.id())
        return self.run_changed(node, runtime=runtime, listen="127.0.0.1:0", metrics="", **changes)

    def test_a_vm_comes_and_goes(self):
        uri = self.cluster.add_vm("brief", size="64MiB", quota="4MiB", host=1)
        self.assertRegex(uri, r"^nbd\+unix:///brief\?socket=/\S+$")
        write_pattern(uri)
        vm = self.cluster.vm("brief")
        self.assertEqual((vm["host"], vm["quota_bytes"], vm["used_bytes"]), ("host/1", 4 << 20, 1 << 20))
        self.assertIn("brief", self.cluster.command("vm", "ls").stdout)
        self.cluster.command("vm", "rm", "brief")
        check_pattern(self.cluster.add_vm("brief"), pattern=0)
        self.cluster.command("vm", "rm", "brief")

    def test_unknown_things(self):
        self.assert_refused(self.cluster.command("vm", "rm", "nobody", check=False), "no VM named nobody")
        self.assert_refused(self.add("a", host=7), "no host/7")
        self.assert_refused(tierswap("status", "--cluster", self.cluster.scratch, check=False), "holds no cluster")

    def test_an_empty_or_padded_number_names_no_node(self):
        for number in "", "00", "010", "0x0", " 0":
            for command in ("host", "rm", number, "--force"), ("pool", "drain", number), ("pool", "rm", number, "--force"), \
                    ("vm", "add", "a", "--size=1MiB", "--quota=1MiB", "--host", number):
                done = self.cluster.command(*command, check=False)
                self.assertNotEqual(done.returncode, 0, command)
                self.assertIn("is not a whole number", done.stderr)
        self.assertIn("is not a whole number", self.cluster.command("keys", "renew", "--days=0100", check=False).stderr)

    def test_bad_names_and_sizes(self):
        for name in ("../up", "a b", "x" * 65, ""):
            self.assert_refused(self.add(name), "name")
        self.assert_refused(self.add("a", size="lots"), "--size")
        self.assert_refused(self.add("a", size="0"), "size")

    def test_a_name_is_taken_on_every_host(self):
        for host in (0, 1):
            self.assert_refused(self.add("kept", host=host), "kept", "another name")

    def test_a_quota_that_cannot_be_reserved(self):
        self.assert_refused(self.add("huge", size="64GiB", quota="64GiB"), "quota")

    def test_the_write_timeout_has_one_name(self) -> None:
        self.assert_refused(self.run_changed("host/0", write_timeout_s="long"), "`write_timeout_s` must be a whole number")
        self.assert_refused(self.run_changed("host/0", write_timeout_s=5, policy="lucky"), "no policy 'lucky'")
        self.assert_refused(self.run_changed("host/0", write_timeout_s=None, hold_s=5, policy="lucky"), "`hold_s` is not a setting")

    def test_a_name_of_the_cluster_that_leaves_a_superblock_no_room(self):
        self.assert_refused(self.run_changed("host/0", cluster="x" * 201), "`cluster`", "200 bytes")

    def test_malformed_configs(self):
        self.assert_refused(self.run_changed("host/0", dram="plenty"), "changed.toml:", "`dram` must be a size")
        self.assert_refused(self.run_changed("host/0", darm=1), "`darm` is not a setting")
        self.assert_refused(self.run_changed("host/0", listen=None), "add `listen`")
        self.assert_refused(self.run_changed("host/0", policy="lucky"), "no policy 'lucky'")
        self.assert_refused(self.run_changed("pool/0", listen="nowhere"), "`listen`", "not an address")
        self.assert_refused(self.run_changed("etcd/0", id=5), "`peers`")
        self.assert_refused(self.run_changed("host/0", **{"[": 1}), "changed.toml:")
        self.assert_refused(self.run_elsewhere("host/0", secret="ca.crt"), "secret")
        self.assert_refused(self.run_elsewhere("host/0", id=1), "certificate", "host/1")
        self.assert_refused(tierswap("host", "--config", "absent.toml", check=False), "absent.toml")

    def test_a_second_process_never_takes_over(self):
        self.assert_refused(tierswap("up", "--dir", self.cluster.dir, check=False), "in use")
        self.assertTrue((self.cluster.dir / "cluster.json").exists())
        self.cluster.signal("host/0", signal.SIGSTOP)
        second = run(*self.cluster.nodes["host/0"]["argv"], check=False)
        self.cluster.signal("host/0", signal.SIGCONT)
        self.assert_refused(second, f"in use by process {self.cluster.nodes['host/0']['pid']}")

    def test_a_data_folder_in_use(self):
        self.assert_refused(self.run_elsewhere("host/0"), "in use")

    def test_another_nodes_data_folder(self):
        self.cluster.kill("host/1")
        refused = self.run_elsewhere("host/0", data=self.cluster.nodes["host/1"]["data"])
        self.cluster.restart("host/1")
        self.cluster.wait_healthy()
        self.assert_refused(refused, "host/1")

    def test_a_disk_that_is_too_small(self):
        refused = self.run_elsewhere("pool/0", data=str(self.cluster.scratch / "small"), nvm="1024TiB")
        self.assert_refused(refused, "small")

    def test_a_cluster_that_cannot_work(self):
        for option, words in (("--pool-nodes=1", "two"), ("--etcd-nodes=0", "etcd"), ("--host-nvm=1KiB", "nvm")):
            self.assert_refused(tierswap("up", "--dir", self.cluster.scratch / "new", option, check=False), words)


class Help(CommandTest):
    def test_an_unknown_subcommand_is_named_beside_those_that_exist(self):
        for command in "host drian", "host drian 3 --cluster x", "host drian --help", "pool drian 3":
            refusal = tierswap(*command.split(), check=False)
            self.assert_refused(refusal, "has no subcommand 'drian'", "add, ", "drain")
            self.assertNotIn("--config", refusal.stderr)

    def test_every_command_has_an_example(self):
        commands = [[]]
        for command in commands:
            text = tierswap(*command, "--help").stdout
            self.assertRegex(text, r"Example:\n  tierswap ", command)
            commands += [[*command, verb] for verb in re.findall(r"(?m)^  ([a-z-]+)  ", text.split("Example:")[0]) if verb[0] != "-"]
        self.assertIn(["vm", "add"], commands)


if __name__ == "__main__":
    unittest.main()
