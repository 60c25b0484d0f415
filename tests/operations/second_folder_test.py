"""Two copies of the cluster folder give one number to two nodes, or one lacks a node of the other."""

import fcntl
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import unittest
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.nbd_client import PAGE, NbdClient
from tests.harness.processes import PATIENCE_S, TIERSWAP, run, tierswap, wait_until


def is_listening(address):
    host, port = address.split(":")
    with socket.socket() as probe:
        return probe.connect_ex((host, int(port))) == 0


class SecondFolder(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(Cluster(pool_nodes=2, etcd_nodes=1))
        self.copy = self.cluster.scratch / "copy"
        shutil.copytree(self.cluster.dir, self.copy, ignore=shutil.ignore_patterns("run", "nvm*", "member", "*.sock*"))

    def add_and_start(self, role, command):
        config = self.cluster.command(role, "add").stdout.strip()
        daemon = subprocess.Popen([TIERSWAP, command, "--config", config], stderr=subprocess.DEVNULL)
        self.addCleanup(daemon.wait)
        self.addCleanup(daemon.kill)
        self.cluster.wait_healthy()
        return daemon

    def start_from_the_copy(self, role, command):
        config = tierswap(role, "add", "--cluster", self.copy).stdout.strip()
        return run(TIERSWAP, command, "--config", config, check=False, timeout=PATIENCE_S).stderr

    def test_a_removal_from_the_copy_hides_no_other_node_from_a_revocation(self):
        hidden = self.add_and_start("pool", "pool-node")
        removed = self.add_and_start("pool", "pool-node")
        removed.kill()
        tierswap("pool", "rm", 3, "--force", "--cluster", self.copy)
        hidden.send_signal(signal.SIGSTOP)
        self.assertIn("\n  pool/2: ", tierswap("keys", "revoke", "scheduler", "--force", "--cluster", self.copy, check=False).stderr)

    def test_without_etcd_the_copy_denies_no_vm_of_a_later_host(self):
        self.add_and_start("host", "host")
        self.cluster.add_vm("web", size="1MiB", host=1)
        self.cluster.kill("etcd/0")
        for command in ("ls", "--json"), ("show", "web"):
            done = tierswap("vm", *command, "--cluster", self.copy, check=False)
            self.assertEqual((done.returncode != 0, done.stdout), (True, ""))
            self.assertIn("cannot tell", done.stderr)

    def test_without_etcd_the_copy_says_that_its_list_of_hosts_may_be_short(self):
        self.add_and_start("host", "host")
        self.assertIn("host/1", tierswap("host", "ls", "--cluster", self.copy).stdout)
        self.cluster.kill("etcd/0")
        done = tierswap("host", "ls", "--cluster", self.copy, check=False)
        self.assertRegex(done.stdout, "host/0 +serving")
        self.assertNotEqual(done.returncode, 0)
        self.assertIn("cannot tell", done.stderr)

    def test_an_older_or_missing_admin_toml_costs_no_key_or_secret(self):
        def contents():
            return {file: file.read_bytes() for part in ("config", "keys") for file in (self.copy / part).rglob("*") if file.is_file()}

        admin = self.copy / "admin.toml"
        earlier = admin.read_text()
        for role in "host", "pool":
            tierswap(role, "add", "--cluster", self.copy)
        before = contents()
        admin.write_text(earlier)
        for role in "host", "pool":
            self.assertIn("does not account for", tierswap(role, "add", "--cluster", self.copy, check=False).stderr)
        admin.unlink()
        init = "init", "--dir", self.copy, "--etcd=10.0.0.1", "--pool-nodes=10.0.0.2,10.0.0.3,10.0.0.4", "--hosts=10.0.0.5"
        for command in init, ("up", "--dir", self.copy):
            self.assertIn("does not account for", tierswap(*command, check=False, timeout=PATIENCE_S).stderr)
        self.assertEqual(contents(), before)

    def test_the_second_pool_node_is_refused(self):
        first = self.add_and_start("pool", "pool-node")
        self.assertIn("pool/2 has run with another key", self.start_from_the_copy("pool", "pool-node"))
        self.cluster.wait_healthy()
        self.assertIsNone(first.poll())

    def test_the_second_host_is_refused(self):
        first = self.add_and_start("host", "host")
        with NbdClient(self.cluster.add_vm("web", size="1MiB", host=1)) as disk:
            self.assertEqual(disk.write(0, b"x" * PAGE), 0)
            self.assertIn("secret", self.start_from_the_copy("host", "host"))
            self.cluster.wait_healthy()
            self.assertIsNone(first.poll())
            self.assertEqual(disk.read(0, PAGE), b"x" * PAGE)

    def test_a_pool_node_whose_key_was_replaced_is_no_second_one(self):
        self.cluster.kill("pool/1")
        self.cluster.command("keys", "revoke", "pool/1", "--force", check=False)
        self.cluster.forget_uptime("pool/1")
        self.cluster.restart("pool/1")
        self.cluster.wait_healthy()

    def test_nor_is_one_that_got_only_its_new_key_and_starts_before_etcd(self):
        self.cluster.kill("pool/1")
        self.cluster.command("keys", "revoke", "pool/1", "--force", check=False)
        self.cluster.config("pool/1").with_name("ca.crl").unlink()
        self.cluster.forget_uptime("pool/1")
        self.cluster.kill("etcd/0")
        self.cluster.restart("pool/1")
        wait_until(lambda: is_listening(self.cluster.nodes["pool/1"]["addresses"][0]), "pool/1 to start")
        self.cluster.restart("etcd/0")
        self.cluster.wait_healthy()

    def test_one_whose_revocation_etcd_has_forgotten_starts_once_that_is_published(self) -> None:
        self.cluster.kill("pool/1")
        earlier = self.cluster.snapshot("etcd/0")
        self.cluster.command("keys", "revoke", "pool/1", "--force", check=False)
        self.cluster.kill("etcd/0")
        self.cluster.roll_back("etcd/0", earlier)
        self.cluster.config("pool/1").with_name("ca.crl").unlink()
        for name in "etcd/0", "pool/1":
            self.cluster.forget_uptime(name)
        self.cluster.restart("etcd/0")
        refused = tierswap("pool-node", "--config", self.cluster.config("pool/1"), check=False)
        self.assertIn("with ca.crl", refused.stderr)
        self.cluster.command("keys", "publish", check=False)  # It fails to reach pool/1.
        self.cluster.restart("pool/1")
        self.cluster.wait_healthy()


class NewFolder(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def init(self, pool_nodes=2):
        machines = ",".join(f"pool{number}" for number in range(pool_nodes))
        return [TIERSWAP, "init", "--dir", self.folder, "--etcd=10.0.0.1", f"--pool-nodes={machines}", "--hosts=10.0.0.5"]

    def test_of_two_inits_at_once_only_one_writes(self):
        """The folder's lock holds both up until each has seen that it is empty."""
        lock = os.open(self.folder, os.O_RDONLY)
        self.addCleanup(os.close, lock)
        fcntl.flock(lock, fcntl.LOCK_EX)
        inits = [self.enterContext(subprocess.Popen(self.init(), stderr=subprocess.PIPE, text=True)) for _ in range(2)]
        self.addCleanup(fcntl.flock, lock, fcntl.LOCK_UN)
        for init in inits:
            wait_until(lambda: init.poll() is not None or f" WRITE {init.pid} " in Path("/proc/locks").read_text(), "init to wait")
        self.assertEqual(list(self.folder.iterdir()), [])
        fcntl.flock(lock, fcntl.LOCK_UN)
        said = "".join(init.communicate(timeout=PATIENCE_S)[1] for init in inits)
        self.assertEqual(sorted(init.returncode for init in inits), [0, 1])
        self.assertIn("already holds a cluster", said)
        self.assertEqual(len({file.read_text() for file in self.folder.rglob("ca.crt")}), 1)

    def test_no_more_pool_nodes_are_numbered_than_a_record_in_etcd_can_name(self):
        self.assertIn("1000 pool nodes in its life", run(*self.init(1001), check=False).stderr)
        run(*self.init())
        admin = self.folder / "admin.toml"
        admin.write_text(admin.read_text().replace("pool_nodes = [", "pool_nodes = [" + '"", ' * 997))
        add = "pool", "add", "--machine=10.0.0.9", "--cluster", self.folder
        self.assertIn("pool/999 joins", tierswap(*add).stderr)
        before = admin.read_text()
        self.assertIn("1000 pool nodes in its life", tierswap(*add[:2], "--machine=10.0.0.10", *add[3:], check=False).stderr)
        self.assertEqual(admin.read_text(), before)
        tierswap("host", *add[1:])


class LaterPool(unittest.TestCase):
    def test_up_becomes_ready_and_status_says_why_the_host_does_not_use_it(self):
        cluster = self.enterContext(Cluster(pool_nodes=0, etcd_nodes=1))
        cluster.stop()
        for _ in range(2):
            cluster.command("pool", "add")
        cluster.start()
        self.assertEqual([problem["code"] for problem in cluster.status()["problems"]], ["POOL_UNUSED"])

        cluster.kill("host/0")
        config = cluster.config("host/0")
        config.write_text(config.read_text().replace("has_pool = false", ""))
        cluster.restart("host/0")
        wait_until(lambda: not cluster.status()["problems"], cluster.logs)


if __name__ == "__main__":
    unittest.main()
