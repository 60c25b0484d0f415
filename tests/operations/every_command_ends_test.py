"""Whichever node is down, paused or without its drive, each command ends, with success or a message that names the cause."""

import signal
import unittest
from concurrent.futures import ThreadPoolExecutor

from tests.harness.cluster import Cluster
from tests.harness.processes import PATIENCE_S, TIERSWAP, run, wait_until
from tests.harness.system_calls import injection, tampering

ETCD, HOST, POOL = ["etcd/0"], ["host/0"], ["pool/0", "pool/1", "pool/2"]
# The commands of one round run side by side. The later ones would change what the others find.
ROUNDS = [
    ["status", "top --count 1", "vm ls", "vm show kept", "vm add new --host 0 --size 1MiB --quota 1MiB", "vm set kept --quota 512KiB", "vm unpage kept",
     "vm rm removed", "host ls", "host advise", "host set 0 --memory-cap 64MiB", "host drain 0 --cancel", "host trust-disk 0", "host trust-catalog 0",
     "host discard-pages 0", "host rm 0", "pool rm 2", "keys ls", "keys publish"],
    ["host add", "pool add", "pool drain 1", "host drain 0", "keys revoke scheduler --force", "etcd announce-restore"],
]


class FaultTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(etcd_nodes=1, pool_nodes=3))
        for name in "kept", "removed":
            self.cluster.add_vm(name, "1MiB")

    def pause(self, names: list[str]) -> None:
        for name in names:
            self.cluster.signal(name, signal.SIGSTOP)
            self.addCleanup(self.cluster.signal, name, signal.SIGCONT)

    def hang_drives(self, names: list[str]) -> None:
        self.enterContext(tampering([self.cluster.nodes[name]["pid"] for name in names], "fsync,fdatasync", "delay_enter=1000s"))

    def check_all_end(self) -> None:
        """On a busy machine a second node can be late, so a message may name any."""

        def check(words: str) -> None:
            done = self.cluster.command(*words.split(), check=False, timeout=PATIENCE_S)
            self.assertIn(done.returncode, (0, 2 if words == "status" else 1), f"{words}: {done.stderr}")
            if done.returncode == 1:
                self.assertRegex(done.stderr, r"(?s)tierswap: .*(etcd|host/\d|pool|`tierswap status`|has no paged guest)", words)

        for commands in ROUNDS:
            with ThreadPoolExecutor(len(commands)) as threads:
                list(threads.map(check, commands))


class WithoutEtcd(FaultTest):
    def test_that_is_down(self) -> None:
        self.cluster.kill(*ETCD)
        self.check_all_end()

    def test_that_is_paused(self) -> None:
        self.pause(ETCD)
        self.check_all_end()


class WithoutHost(FaultTest):
    def test_that_is_down(self) -> None:
        self.cluster.kill(*HOST)
        self.check_all_end()

    def test_that_is_paused(self) -> None:
        self.pause(HOST)
        self.check_all_end()


class WithoutPool(FaultTest):
    def test_that_is_down(self) -> None:
        self.cluster.kill(*POOL)
        self.check_all_end()

    def test_that_is_paused(self) -> None:
        self.pause(POOL)
        self.check_all_end()


class WithHungDrives(FaultTest):
    def test_of_the_host_and_the_pool(self) -> None:
        self.hang_drives(HOST + POOL)
        self.check_all_end()

    def test_a_change_names_the_one_that_holds_it_up(self) -> None:
        self.hang_drives(HOST)
        wait_until(lambda: "removing VM removed" in self.cluster.command("vm", "rm", "removed", check=False).stderr, "a repeat to name the first try")


class AtTheLimitOnProcesses(FaultTest):
    def test_run_says_that_it_cannot_start_its_hypervisor(self) -> None:
        launcher = [TIERSWAP, "run", "kept", "--cluster", self.cluster.dir, "--resident", "1MiB", "--", "true", "-m", "1"]
        self.assertIn("cannot start a process", run(*injection("clone", "error=EAGAIN"), *launcher, check=False).stderr)


if __name__ == "__main__":
    unittest.main()
