"""A VM whose size is far above its quota must not harm its host or its neighbours."""

import os
import re
import unittest
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.nbd_client import PAGE, TRIM, WRITE, NbdClient, header
from tests.harness.processes import RECOVERY_S, run, tierswap

MIB, GIB = 1 << 20, 1 << 30


def pipelined(client, command, offsets, data=b""):
    """Sends a one-page request for each offset, and returns the set of errnos."""
    client.socket.sendall(b"".join(header(command, offset, PAGE) + data for offset in offsets))
    return {client.reply() for _ in offsets}


class ThinVmCase(unittest.TestCase):
    def start(self, neighbour):
        self.cluster = self.enterContext(Cluster(etcd_nodes=1, pool_nodes=3, host_dram="1MiB", pool_node_nvm="512MiB"))
        self.neighbour = self.cluster.add_vm("neighbour", neighbour)
        self.contents = os.urandom(31 * MIB + MIB // 4)

    def add_largest(self, quota):
        """Adds the VM "thin", of nearly the largest size that is admitted, and returns its URI."""
        for gib in range(256, 31, -16):
            done = self.cluster.command("vm", "add", "thin", "--host", 0, "--size", gib * GIB, "--quota", quota, check=False)
            if done.returncode == 0:
                self.assertLess(gib, 256)
                return done.stdout.strip()
            self.assertRegex(done.stderr, "cannot index.*lower a size or a quota")
        self.fail("not even 32 GiB are admitted")

    def write_neighbour(self, start, end):
        with NbdClient(self.neighbour, RECOVERY_S) as client:
            for offset in range(start, end, MIB // 4):
                self.assertEqual(client.write(offset, self.contents[offset:offset + MIB // 4]), 0)

    def check_neighbour(self, end):
        with NbdClient(self.neighbour, RECOVERY_S) as client:
            for offset in range(0, end, MIB // 4):
                self.assertTrue(client.read(offset, MIB // 4) == self.contents[offset:offset + MIB // 4], offset)

    def restart(self, lose_disk=False):
        self.cluster.kill("host/0")
        if lose_disk:
            self.cluster.wipe("host/0")
        self.cluster.restart("host/0")
        self.cluster.wait_healthy(RECOVERY_S)


class DiscardAfterDiskLossTest(ThinVmCase):
    def discard(self, quota):
        self.start("32MiB")
        thin = self.add_largest(quota)
        self.restart(lose_disk=True)
        self.write_neighbour(0, len(self.contents))
        with NbdClient(thin, RECOVERY_S) as client:
            for offset in range(GIB, client.size, GIB):
                self.assertEqual(client.ask(TRIM, offset, GIB), 0)
        self.write_neighbour(0, MIB)
        self.restart()
        with NbdClient(thin, RECOVERY_S) as client:
            self.assertEqual(client.read(GIB, PAGE) + client.read(client.size - PAGE, PAGE), bytes(2 * PAGE))
            self.assertRaises(OSError, client.read, GIB - PAGE, PAGE)
        self.check_neighbour(len(self.contents))
        self.write_neighbour(0, MIB)
        self.cluster.command("vm", "rm", "thin")
        self.write_neighbour(0, MIB)

    def test_with_a_tiny_quota(self):
        self.discard("1MiB")

    def test_with_a_large_quota(self):
        self.discard("256MiB")


class SmallerDiskTest(ThinVmCase):
    def test_a_recovery_that_might_not_fit_is_not_begun(self):
        self.start("32MiB")
        self.add_largest("1MiB")
        self.cluster.kill("host/0")
        self.cluster.wipe("host/0")
        config = self.cluster.config("host/0")
        before = config.read_text()
        config.write_text(re.sub(r"(?m)^nvm = .*", 'nvm = "16MiB"', before))
        done = run(*self.cluster.nodes["host/0"]["argv"], check=False, timeout=RECOVERY_S)
        self.assertIn("set `nvm` as it was", done.stderr)
        config.write_text(before)
        self.cluster.wipe("host/0")
        self.cluster.restart("host/0")
        self.cluster.wait_healthy(RECOVERY_S)
        self.write_neighbour(0, MIB)


class ScatteredWritesTest(ThinVmCase):
    def resident_bytes(self):
        status = Path(f"/proc/{self.cluster.nodes['host/0']['pid']}/status").read_text()
        return int(re.search(r"RssAnon:\s+(\d+)", status)[1]) << 10

    @unittest.skipIf(os.geteuid() != 0, "only root may look into a process that leaves no core dump")
    def test_pages_that_were_freed_cost_nothing(self):
        self.start("16MiB")
        self.write_neighbour(0, 4 * MIB)
        with NbdClient(self.add_largest("1MiB"), RECOVERY_S) as client:
            before = self.resident_bytes()
            for first in range(0, client.size, 128 * MIB):
                offsets = range(first, first + 128 * MIB, 2 * MIB)
                self.assertEqual(pipelined(client, WRITE, offsets, b"x" * PAGE), {0})
                self.assertEqual(pipelined(client, TRIM, offsets), {0})
        # A sanitizer holds freed memory back.
        if "libasan" not in Path(f"/proc/{self.cluster.nodes['host/0']['pid']}/maps").read_text():
            self.assertLess(self.resident_bytes() - before, 32 * MIB)
        self.write_neighbour(4 * MIB, 16 * MIB)
        self.check_neighbour(16 * MIB)


class IndexMemoryTest(unittest.TestCase):
    def test_admission_and_plan_go_by_the_same_limit(self):
        cluster = self.enterContext(Cluster(etcd_nodes=1, host_nvm="64MiB"))
        config = cluster.config("host/0")
        config.write_text(re.sub(r"(?m)^index_memory = .*", 'index_memory = "2MiB"', config.read_text()))
        cluster.kill("host/0")
        cluster.restart("host/0")
        cluster.wait_healthy(RECOVERY_S)
        verdicts = []
        for vms in range(1, 4):
            options = ("--hosts", 1, "--vms", vms, "--vm-memory", "48MiB", "--overcommit", 2, "--host-nvm", "64MiB")
            planned = tierswap("plan", *options, "--index-memory", "2MiB").stdout.startswith("FITS")
            done = cluster.command("vm", "add", f"vm{vms}", "--host", 0, "--size", "48MiB", "--quota", "24MiB", check=False)
            verdicts.append((planned, done.returncode == 0))
        self.assertEqual(verdicts, [(True, True), (True, True), (False, False)])
        self.assertIn("raise the host's `index_memory`", done.stderr)


if __name__ == "__main__":
    unittest.main()
