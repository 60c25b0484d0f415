"""`host rm` and `pool rm`: what they refuse, what they give back, and retired nodes that reappear."""

import contextlib
import hashlib
import json
import os
import random
import signal
import subprocess
import tomllib
import unittest
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.nbd_client import PAGE, NbdClient
from tests.harness.processes import PATIENCE_S, RECOVERY_S, TIERSWAP, is_running, run, wait_until

SMALL = {"etcd_nodes": 1, "host_dram": "1MiB", "host_nvm": "8MiB", "pool_node_nvm": "64MiB"}
RUN = 16 * PAGE
FILLED = 32 << 20  # Four times a host's NVM, so most of it goes to the pool.


def contents(offset):
    return random.Random(offset).randbytes(RUN)


def has_socket(pid, port=None):
    """Whether the process has a TCP connection, to that port or to any."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        own = {os.readlink(fd) for fd in Path(f"/proc/{pid}/fd").iterdir()}
        rows = map(str.split, Path(f"/proc/{pid}/net/tcp").read_text().splitlines()[1:])
        return any(f"socket:[{row[9]}]" in own and port in (None, int(row[2].split(":")[1], 16)) for row in rows)
    return False


class RetirementTest(unittest.TestCase):
    def start(self, **options):
        self.cluster = self.enterContext(Cluster(**SMALL | options))
        return self.cluster

    def fill(self, uri):
        with NbdClient(uri) as disk:
            for offset in range(0, FILLED, RUN):
                self.assertEqual(disk.write(offset, contents(offset)), 0)

    def assert_intact(self, uri):
        with NbdClient(uri) as disk:
            for offset in range(0, FILLED, RUN):
                self.assertTrue(disk.read(offset, RUN) == contents(offset), f"wrong bytes at {offset}")

    def assert_refused(self, *arguments, saying):
        done = self.cluster.command(*arguments, check=False)
        self.assertNotEqual(done.returncode, 0, done.stderr)
        for pattern in saying:
            self.assertRegex(done.stderr, pattern)

    def assert_stops_as_retired(self, name):
        node = self.cluster.nodes[name]
        wait_until(lambda: not is_running(node["pid"]), f"{name} to stop")
        self.assertIn(f"{name} was retired", Path(node["log"]).read_text().splitlines()[-1])

    def digest_of_disk(self, name):
        files = sorted(Path(self.cluster.nodes[name]["data"]).iterdir())
        return [(file.name, hashlib.sha256(file.read_bytes()).digest()) for file in files]

    def wait_for_second_copies(self):
        def done():
            status = self.cluster.status()
            return status["healthy"] and status["pool"]["single_copy_bytes"] == 0

        wait_until(done, lambda: self.cluster.command("status").stdout)

    def listed(self, kind):
        return tomllib.loads((self.cluster.dir / "admin.toml").read_text())[kind]


class DeadHost(RetirementTest):
    def test_its_names_and_grants_are_free_as_soon_as_the_command_returns(self):
        cluster = self.start(hosts=2, pool_nodes=5)
        self.fill(cluster.add_vm("dead", "100MiB", host=1))
        cluster.kill("host/1")
        cluster.wipe("host/1")
        self.assert_refused("vm", "add", "other", "--host", 0, "--size", "64MiB", "--quota", "64MiB", saying=["reserve"])
        self.assert_refused("host", "rm", 1, saying=[r"VMs \(dead\)", r"\d.* ?MiB in the pool", "--force"])
        self.assertIn("tierswap host rm", cluster.command("status", check=False).stdout)

        self.assertIn("(dead)", cluster.command("host", "rm", 1, "--force").stderr)
        self.assertEqual(cluster.status()["pool"]["used_bytes"], 0)
        cluster.add_vm("dead", "4MiB")
        cluster.add_vm("other", "64MiB")
        status = cluster.status()
        self.assertTrue(status["healthy"], status)
        self.assertEqual({vm["host"] for vm in status["vms"]}, {"host/0"})

        cluster.command("host", "rm", 1)  # Repeating it spares the new VM of the same name.
        self.assertEqual(cluster.vm("dead")["host"], "host/0")
        cluster.restart("host/1")
        self.assert_stops_as_retired("host/1")


class ReturningHost(RetirementTest):
    def test_it_stops_whether_it_wakes_or_restarts_and_takes_nothing_back(self):
        cluster = self.start(hosts=2)
        self.fill(cluster.add_vm("web", "32MiB", host=1))
        cluster.signal("host/1", signal.SIGSTOP)
        cluster.kill("pool/2")
        self.assertIn("pool/2 will free", cluster.command("host", "rm", 1, "--force").stderr)
        cluster.restart("pool/2")
        wait_until(lambda: (it := cluster.status())["healthy"] and it["pool"]["used_bytes"] == 0, "pool/2 to free its part")
        uri = cluster.add_vm("web", "32MiB")
        self.fill(uri)

        cluster.kill("etcd/0")  # So only the pool nodes can tell it.
        cluster.signal("host/1", signal.SIGCONT)
        self.assert_stops_as_retired("host/1")
        cluster.restart("host/1", "etcd/0")
        self.assert_stops_as_retired("host/1")
        cluster.wait_healthy()
        vms = json.loads(cluster.command("vm", "ls", "--json").stdout)
        self.assertEqual([(vm["name"], vm["host"]) for vm in vms], [("web", "host/0")])
        self.assert_intact(uri)


class LiveHost(RetirementTest):
    def test_it_is_refused_while_it_has_vms_and_its_number_is_never_used_again(self):
        cluster = self.start(hosts=2)
        self.assert_refused("host", "rm", 2, "--force", saying=["no host/2"])
        with NbdClient(cluster.add_vm("busy", host=1)) as disk:
            self.assertEqual(disk.write(0, contents(0)), 0)
            self.assert_refused("host", "rm", 1, "--force", saying=["not dead", "busy"])
        wait_until(lambda: "vm rm" in cluster.command("host", "rm", 1, check=False).stderr, "advice to remove the VM")
        cluster.command("vm", "rm", "busy")
        cluster.command("host", "rm", 1)
        self.assert_stops_as_retired("host/1")
        self.assertEqual(self.listed("hosts")[1:], [""])

        self.assertIn("host2", cluster.command("host", "add").stdout)
        cluster.stop()
        cluster.start()
        self.assertEqual([name for name in cluster.nodes if name.startswith("host")], ["host/0", "host/2"])
        self.assertTrue(cluster.status()["healthy"])


class StartingHost(RetirementTest):
    def test_it_is_refused_until_its_daemon_is_stopped(self):
        cluster = self.start(hosts=2, pool_nodes=2)
        with NbdClient(cluster.add_vm("vm", host=1)) as disk:
            self.assertEqual(disk.write(0, contents(0)), 0)
            cluster.kill("host/1", "pool/0", "pool/1")
            cluster.wipe("host/1")
            cluster.restart("host/1")  # It cannot recover without the pool.
            wait_until(lambda: "HOST_RECOVERING" in {problem["code"] for problem in cluster.status()["problems"]}, "host/1 to answer")
            self.assert_refused("host", "rm", 1, "--force", saying=["not dead", "stop its daemon"])
        cluster.kill("host/1")
        self.assertIn("(vm)", cluster.command("host", "rm", 1, "--force").stderr)


class MovedHost(RetirementTest):
    def test_it_is_not_taken_for_dead_while_etcd_has_its_former_address(self):
        cluster = self.start(pool_nodes=2)
        keys = cluster.dir / "keys"
        with NbdClient(cluster.add_vm("vm")) as disk:
            self.assertEqual(disk.write(0, contents(0)), 0)
            etcdctl = ["etcdctl", "--endpoints", "https://" + cluster.nodes["etcd/0"]["addresses"][0],
                       "--cacert", keys / "ca.crt", "--cert", keys / "admin.crt", "--key", keys / "admin.key"]
            (key,) = (key for key in run(*etcdctl, "get", "--prefix", "--keys-only", "/tierswap").stdout.split() if key.endswith("/hosts/0"))
            run(*etcdctl, "put", key, '{"address": "127.0.0.1:1"}')  # As a backup from before a move has it.
            self.assert_refused("host", "rm", 0, "--force", saying=["is not dead"])


class DeadPoolNode(RetirementTest):
    def test_its_copies_are_made_again_and_a_replaced_node_catches_up_without_it(self):
        cluster = self.start(pool_nodes=5)
        uri = cluster.add_vm("vm", "32MiB")
        self.fill(uri)
        cluster.kill("pool/0")
        disk = self.digest_of_disk("pool/0")
        self.assert_refused("pool", "rm", 0, saying=["does not answer", "No host", "--force"])
        cluster.command("pool", "rm", 0, "--force")
        self.assertTrue(cluster.status()["healthy"])
        self.wait_for_second_copies()

        def stops_with_its_disk_unchanged():
            """A start waits only 0.25 s for etcd, and then commits. The simulator's Retirement has etcd answer in time."""
            nonlocal disk
            cluster.restart("pool/0")
            self.assert_stops_as_retired("pool/0")
            before, disk = disk, self.digest_of_disk("pool/0")
            return disk == before

        wait_until(stops_with_its_disk_unchanged, "a start that changes nothing", RECOVERY_S)

        cluster.kill("pool/1")
        cluster.wipe("pool/1")
        cluster.restart("pool/1")
        self.wait_for_second_copies()
        cluster.kill("pool/2")
        self.assert_intact(uri)


class ReturningPoolNode(RetirementTest):
    def test_the_other_nodes_stop_it_when_etcd_is_down(self):
        cluster = self.start(pool_nodes=3)
        uri = cluster.add_vm("vm", "32MiB")
        self.fill(uri)
        cluster.signal("pool/0", signal.SIGSTOP)
        cluster.command("pool", "rm", 0, "--force")
        cluster.kill("etcd/0")
        cluster.signal("pool/0", signal.SIGCONT)
        self.assert_stops_as_retired("pool/0")
        self.assert_intact(uri)


class DeathJustAfterADrain(RetirementTest):
    def test_no_loss_is_announced_where_there_is_none(self):
        cluster = self.start(pool_nodes=4)
        uri = cluster.add_vm("vm", "32MiB")
        self.fill(uri)
        cluster.command("pool", "drain", 3)
        wait_until(lambda: cluster.command("pool", "rm", 3, check=False).returncode == 0, "the drain")
        self.wait_for_second_copies()
        cluster.kill("pool/0")
        said = cluster.command("pool", "rm", 0, check=False).stderr
        self.assertIn("add --force", said)
        self.assert_intact(uri)
        if "No running pool node has a copy" in said:
            self.fail(f"a loss was announced: {said}")


class LivePoolNode(RetirementTest):
    def test_it_must_drain_first_and_two_nodes_must_stay(self):
        cluster = self.start(pool_nodes=3)
        uri = cluster.add_vm("vm", "32MiB")
        self.fill(uri)
        self.assert_refused("pool", "rm", 3, "--force", saying=["no pool/3"])
        self.assert_refused("pool", "rm", 2, saying=["tierswap pool drain 2"])

        cluster.kill("pool/0", "pool/1")
        self.assert_refused("pool", "rm", 0, saying=["No running pool node has a copy of .* of host/0", "pool/1 could not"])
        self.assert_refused("pool", "rm", 2, "--force", saying=["only copy"])
        cluster.restart("pool/0", "pool/1")
        self.wait_for_second_copies()

        cluster.command("pool", "drain", 2)
        wait_until(lambda: cluster.command("pool", "rm", 2, check=False).returncode == 0, "the drain")
        self.assert_stops_as_retired("pool/2")
        self.assert_refused("pool", "rm", 1, "--force", saying=["two copies", "pool add"])

        cluster.stop()
        cluster.start()
        self.assertNotIn("pool/2", cluster.nodes)
        self.assert_intact(uri)


class CommandsAtOnce(RetirementTest):
    def begin(self, *arguments):
        command = subprocess.Popen([TIERSWAP, *map(str, arguments), "--cluster", self.cluster.dir], stderr=subprocess.DEVNULL)
        self.addCleanup(command.wait)
        self.addCleanup(command.kill)
        return command

    def test_two_forced_removals_of_running_nodes_lose_no_page(self):
        cluster = self.start(hosts=2, pool_nodes=4)
        uri = cluster.add_vm("vm", "32MiB")
        self.fill(uri)
        self.wait_for_second_copies()
        cluster.kill("host/1")  # Each command waits for it.
        for command in [self.begin("pool", "rm", number, "--force") for number in (1, 2)]:
            command.wait(PATIENCE_S)
        self.assert_intact(uri)

    @unittest.skipIf(os.geteuid() != 0, "only root may look into a process that leaves no core dump")
    def test_two_drains_leave_two_active_nodes(self):
        cluster = self.start(pool_nodes=3)
        cluster.signal("etcd/0", signal.SIGSTOP)
        drains = [self.begin("pool", "drain", number, "--force") for number in (1, 2)]
        wait_until(lambda: all(drain.poll() is not None or has_socket(drain.pid) for drain in drains), "both to call etcd")
        cluster.signal("etcd/0", signal.SIGCONT)
        self.assertNotEqual([drain.wait(PATIENCE_S) for drain in drains], [0, 0])

    @unittest.skipIf(os.geteuid() != 0, "only root may look into a process that leaves no core dump")
    def test_a_host_is_not_removed_with_a_vm_that_it_has_just_admitted(self):
        cluster = self.start(hosts=2, pool_nodes=4)
        cluster.signal("pool/3", signal.SIGSTOP)  # The command waits for it.
        self.addCleanup(cluster.signal, "pool/3", signal.SIGCONT)
        wait_until(lambda: not cluster.command("vm", "add", "probe", "--host=1", "--size=4MiB", "--quota=4MiB", check=False).returncode, "admissions")
        cluster.command("vm", "rm", "probe")
        removal = self.begin("host", "rm", 1)
        port = int(cluster.nodes["pool/3"]["addresses"][0].split(":")[1])
        wait_until(lambda: removal.poll() is not None or has_socket(removal.pid, port), "the command to call pool/3")
        added = cluster.command("vm", "add", "late", "--host=1", "--size=4MiB", "--quota=4MiB", check=False)
        self.assertNotEqual((added.returncode, removal.wait(PATIENCE_S)), (0, 0))


if __name__ == "__main__":
    unittest.main()
