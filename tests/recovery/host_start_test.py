"""What a host serves after it restarts on a disk that is current, old or empty, while other nodes are away."""

import errno
import hashlib
import re
import shutil
import signal
import time
import unittest
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.nbd_client import PAGE, NbdClient
from tests.harness.processes import RECOVERY_S, tierswap, wait_until

HOST = "host/0"
LOST = "lost"


def contents(page, version):
    return hashlib.shake_128(f"{page} {version}".encode()).digest(PAGE)


class HostStart(unittest.TestCase):
    def start(self, pages, **options):
        """Starts a cluster with one VM, and writes version 1 of every page."""
        self.cluster = self.enterContext(Cluster(etcd_nodes=1, host_dram="1MiB", **options))
        self.uri = self.cluster.add_vm("vm", pages * PAGE)
        self.pages = range(pages)
        self.write_all(1)

    def write_all(self, version):
        with self.connect() as disk:
            for first in self.pages[::64]:
                data = b"".join(contents(page, version) for page in range(first, first + 64))
                self.assertEqual(disk.write(first * PAGE, data), 0)

    def try_connect(self):
        try:
            return NbdClient(self.uri, RECOVERY_S)
        except OSError:
            return None

    def connect(self):
        """Connects the moment that the host serves, so that even its first answer is checked."""
        deadline = time.monotonic() + RECOVERY_S
        while not (disk := self.try_connect()):
            self.assertLess(time.monotonic(), deadline, self.cluster.logs())
            time.sleep(0.0005)
        return disk

    def versions(self):
        def version_of(disk, page):
            try:
                data = disk.read(page * PAGE, PAGE)
            except OSError as error:
                self.assertEqual(error.errno, errno.EIO)
                return LOST
            return next((version for version in (1, 2) if data == contents(page, version)), "wrong")

        with self.connect() as disk:
            return [version_of(disk, page) for page in self.pages]

    def waits_for(self, words):
        """Returns the host's problem once it contains the words. The host must not serve meanwhile."""
        def problem():
            self.assertIsNone(self.try_connect())
            return next((problem for problem in self.cluster.status()["problems"]
                         if problem["node"] == HOST and words in str(problem)), None)

        return wait_until(problem, lambda: f"'{words}' in:\n{self.cluster.command('status').stdout}", RECOVERY_S)

    def settle(self):
        """Returns how many pages are in the pool, once moves have ended and each has two copies."""
        def pool_pages():
            before = self.cluster.vm("vm")["pool_bytes"]
            time.sleep(1)
            return self.cluster.vm("vm")["pool_bytes"] == before and before // PAGE

        return wait_until(pool_pages, "moves to end")

    def lose_disk(self, *names):
        self.cluster.kill(*names)
        for name in names:
            self.cluster.wipe(name)

    def await_repair(self, patience_s=RECOVERY_S):
        time.sleep(14)  # A node counts as absent after ten seconds.
        wait_until(lambda: self.cluster.status()["pool"]["single_copy_bytes"] == 0, "second copies", patience_s)

    def reboot(self):
        self.cluster.kill(HOST)
        self.cluster.forget_uptime(HOST)
        self.cluster.restart(HOST)


class OldDiskTest(HostStart):
    def setUp(self):
        self.start(64, pool_nodes=3, host_nvm="16MiB", pool_node_nvm="64MiB")

    def roll_back_data_and_runtime_folders(self):
        runtime, copy = self.cluster.dir / "run" / "host0", self.cluster.scratch / "witness0"
        data = self.cluster.snapshot(HOST)
        shutil.copy(runtime / "witness0", copy)
        self.write_all(2)
        time.sleep(4)
        self.cluster.kill(HOST)
        self.cluster.roll_back(HOST, data)
        shutil.copy(copy, runtime / "witness0")

    def test_a_disk_restored_with_its_runtime_folder_gives_nothing_old(self):
        self.roll_back_data_and_runtime_folders()
        self.cluster.restart(HOST)
        self.assertEqual(set(self.versions()), {LOST})

    def test_it_does_not_serve_while_no_other_node_can_be_reached(self):
        self.roll_back_data_and_runtime_folders()
        others = [name for name in self.cluster.nodes if name != HOST]
        self.cluster.kill(*others)
        self.cluster.restart(HOST)
        self.waits_for("after losing its disk")
        self.cluster.restart(*others)
        self.assertEqual(set(self.versions()), {LOST})

    def expect_nothing_old_without_etcd(self, reboots):
        self.roll_back_data_and_runtime_folders()
        if reboots:
            self.cluster.forget_uptime(HOST)
        self.cluster.kill("etcd/0")
        self.cluster.restart(HOST)
        self.waits_for("after losing its disk")
        for _ in range(100):
            self.assertIsNone(self.try_connect())
            time.sleep(0.05)
        self.cluster.restart("etcd/0")
        self.assertEqual(set(self.versions()), {LOST})

    def test_it_does_not_serve_while_etcd_is_down_and_the_pool_is_up(self):
        self.expect_nothing_old_without_etcd(reboots=False)

    def test_nor_does_it_after_a_reboot(self):
        self.expect_nothing_old_without_etcd(reboots=True)

    def test_after_a_reboot_the_pool_exposes_a_disk_from_within_an_outage_of_etcd(self):
        self.cluster.kill("etcd/0")
        self.roll_back_data_and_runtime_folders()
        self.cluster.forget_uptime(HOST)
        self.cluster.restart("etcd/0", HOST)
        self.assertEqual(set(self.versions()), {LOST})


class RecentDiskTest(HostStart):
    def setUp(self):
        self.start(64, pool_nodes=3, host_nvm="8MiB", pool_node_nvm="32MiB")
        self.file = Path(self.cluster.nodes[HOST]["data"]) / "nvm0"

    def reboot_on(self, image, *others):
        self.cluster.kill(HOST)
        self.cluster.forget_uptime(HOST)
        self.file.write_bytes(image)
        self.cluster.restart(*others, HOST)

    def copy_disk(self):
        return (Path(self.cluster.snapshot(HOST)) / "nvm0").read_bytes()

    def test_a_disk_from_a_moment_ago_gives_nothing_old(self):
        for _ in range(3):
            self.write_all(1)
            image = self.copy_disk()
            self.write_all(2)
            self.reboot_on(image)
            self.assertEqual(set(self.versions()), {LOST})

    def test_a_host_that_reaches_nobody_refuses_writes_and_serves_reads(self):
        others = [name for name in self.cluster.nodes if name != HOST]
        self.cluster.kill(*others)
        time.sleep(1)  # A write that comes within 20 ms of the last contact may have to wait.
        image = self.copy_disk()
        with self.connect() as disk:
            self.assertEqual(disk.write(0, contents(0, 2)), errno.ENOSPC)
        self.assertEqual(set(self.versions()), {1})
        self.reboot_on(image, *others)
        self.assertLessEqual(set(self.versions()), {1, LOST})


class ReplacedMachineTest(HostStart):
    def setUp(self):
        self.start(1024, pool_nodes=3, host_nvm="16MiB", pool_node_nvm="32MiB")
        time.sleep(2)
        self.lose_power()

    def lose_power(self):
        self.cluster.kill(HOST)
        self.cluster.forget_uptime(HOST)

    def other_machine(self, **changes):
        """Returns a config for the same host. Its own runtime folder makes it another machine's."""
        changes = {"data": self.cluster.scratch / "other-disk", "runtime": self.cluster.scratch / "other-run", **changes}
        settings = self.cluster.config(HOST).read_text()
        for key, value in changes.items():
            settings = re.sub(f"(?m)^{key} = .*", f'{key} = "{value}"', settings)
        config = self.cluster.config(HOST).with_name("other.toml")
        config.write_text(settings)
        return config

    def start_on(self, config, *flags):
        self.cluster.nodes[HOST]["argv"][-1] = str(config)
        self.cluster.restart(HOST, extra=flags)

    def move_to(self, config):
        self.start_on(config, "--take-over")
        self.cluster.wait_healthy()

    def assert_refuses(self, config, has_rebooted=True):
        """Without a reboot it starts if nobody answers within 0.3 s, though with no lease, and then stops. MachineWithItsMarker has both cases."""

        def start():
            return tierswap("host", "--config", config, check=False, timeout=RECOVERY_S)

        refusal = start()
        if not has_rebooted and re.search("another daemon has taken over|another process has served", refusal.stderr):
            refusal = start()
        self.assertNotEqual(refusal.returncode, 0)
        self.assertRegex(refusal.stderr, "this machine was replaced.*Disable this service.*--take-over")

    def test_the_old_disk_harms_the_replacement_neither_while_that_serves_nor_while_it_is_down(self):
        first = self.other_machine(listen="127.0.0.1:0", metrics="")
        shutil.move(self.cluster.nodes[HOST]["data"], self.cluster.scratch / "other-disk")
        self.cluster.restart(HOST)
        self.write_all(2)
        time.sleep(2)
        self.assert_refuses(first)
        self.assertEqual(set(self.versions()), {2})

        self.lose_power()
        self.assert_refuses(first)
        self.cluster.restart(HOST)
        self.assertEqual(set(self.versions()), {2})

    def test_the_old_machine_refuses_an_empty_disk_too_until_an_operator_moves_the_host_back(self):
        first = self.cluster.config(HOST)
        second = self.other_machine(sockets=self.cluster.dir / "run" / "host0")
        self.move_to(second)
        self.write_all(2)
        self.cluster.kill(HOST)
        self.cluster.wipe(HOST)
        self.assert_refuses(first)
        self.start_on(second)
        self.assertEqual(set(self.versions()), {2})

        self.cluster.kill(HOST)
        self.move_to(first)
        self.write_all(1)
        self.lose_power()
        self.assert_refuses(second, has_rebooted=False)
        self.start_on(first)
        self.assertEqual(set(self.versions()), {1})


class RebootTest(HostStart):
    def test_a_rebooted_host_needs_two_of_its_witnesses_or_an_operator(self):
        self.start(64, pool_nodes=8, host_nvm="16MiB", pool_node_nvm="16MiB")
        self.cluster.kill("pool/0", "pool/1")
        self.reboot()
        self.assertEqual(set(self.versions()), {1})

        self.cluster.kill(*(f"pool/{number}" for number in range(2, 7)))
        self.reboot()
        self.waits_for("tierswap host trust-disk 0")
        self.cluster.kill("etcd/0")
        explained = self.cluster.command("host", "trust-disk", 0, check=False)
        self.assertNotEqual(explained.returncode, 0)
        self.assertIn("stale pages", explained.stderr)
        self.assertNotEqual(self.cluster.command("host", "discard-pages", 0, "--force", check=False).returncode, 0)
        self.assertIsNone(self.try_connect())
        self.cluster.command("host", "trust-disk", 0, "--force")
        self.assertEqual(set(self.versions()), {1})


class RefusedWriteTest(HostStart):
    def test_a_refused_overwrite_costs_nothing_though_the_disk_is_lost_next(self):
        self.start(4096, pool_nodes=3, host_nvm="8MiB")
        config = self.cluster.config(HOST)
        config.write_text(re.sub(r"(?m)^write_timeout_s = .*", "write_timeout_s = 2", config.read_text()))
        self.cluster.kill(HOST)
        self.cluster.restart(HOST)
        self.connect().socket.close()
        in_pool = self.settle()
        self.lose_disk(HOST)
        self.cluster.restart(HOST)
        page = self.versions().index(1)

        for spared in range(3):
            self.cluster.wait_healthy(RECOVERY_S)
            away = [f"pool/{node}" for node in range(3) if node != spared]
            for name in away:
                self.cluster.signal(name, signal.SIGSTOP)
            with self.connect() as disk:
                self.assertEqual(disk.write(page * PAGE, contents(page, 2)), errno.ENOSPC)
            self.lose_disk(HOST)
            for name in away:
                self.cluster.signal(name, signal.SIGCONT)
            self.cluster.restart(HOST)
            self.assertEqual(self.versions().count(1), in_pool)


class SpacedLossesTest(HostStart):
    def test_every_pool_page_returns_after_three_disks_were_lost_in_turn(self):
        self.start(8192, pool_nodes=5, host_nvm="8MiB", pool_node_nvm="64MiB")
        self.settle()
        self.lose_disk("pool/0")
        self.await_repair()
        with self.connect() as disk:
            self.assertEqual(disk.write(0, contents(0, 1)), 0)
        in_pool = self.settle()
        self.lose_disk(HOST, "pool/1")
        self.cluster.restart("pool/1")
        self.await_repair()
        self.cluster.restart(HOST, "pool/0")
        versions = self.versions()
        self.assertEqual((versions.count(1), versions.count(LOST)), (in_pool, len(versions) - in_pool))


class LossesThenRetirement(HostStart):
    def lose_pool_disks_in_turn_and_then_the_hosts(self, *names):
        self.start(8192, pool_nodes=8, host_nvm="8MiB", pool_node_nvm="32MiB")
        self.settle()
        for name in names:
            self.lose_disk(name)
            self.cluster.forget_uptime(name)
            self.await_repair(patience_s=30)
        with self.connect() as disk:  # This makes a catalog that the dead nodes never saw.
            self.assertEqual(disk.write(0, contents(0, 1)), 0)
        self.in_pool = self.settle()
        self.lose_disk(HOST)
        self.cluster.forget_uptime(HOST)

    def bring_back(self, name):
        self.cluster.restart(name)
        time.sleep(5)

    def assert_every_pool_page_returns(self):
        self.await_repair(patience_s=30)
        self.cluster.restart(HOST)
        wait_until(self.try_connect, lambda: self.cluster.command("status", check=False).stdout, 30).socket.close()
        versions = self.versions()
        self.assertEqual((versions.count(1), versions.count(LOST)), (self.in_pool, len(versions) - self.in_pool))


class RetiredAfterSpacedLossesTest(LossesThenRetirement):
    def test_no_page_is_lost_if_one_dead_node_gets_a_new_disk_and_the_other_is_retired(self):
        self.lose_pool_disks_in_turn_and_then_the_hosts("pool/0", "pool/1")
        self.bring_back("pool/0")
        self.cluster.command("pool", "rm", 1, "--force")
        self.assert_every_pool_page_returns()


class RetiredUnstartedNodeTest(LossesThenRetirement):
    def test_no_page_is_lost_if_a_node_that_never_started_is_retired_beside_a_dead_one(self):
        self.lose_pool_disks_in_turn_and_then_the_hosts("pool/0")
        self.cluster.command("pool", "add")
        self.cluster.command("pool", "rm", 8, "--force")
        self.bring_back("pool/0")
        self.assert_every_pool_page_returns()


class UnprovablePagesTest(HostStart):
    def test_after_four_disks_are_lost_at_once_only_an_operator_deletes_what_survives(self):
        self.start(4096, pool_nodes=4, host_nvm="8MiB", pool_node_nvm="64MiB")
        self.settle()
        self.lose_disk(HOST, "pool/0", "pool/1", "pool/2")
        self.cluster.restart(HOST, "pool/0", "pool/1", "pool/2")
        self.waits_for("tierswap host discard-pages 0")
        explained = self.cluster.command("host", "discard-pages", 0, check=False)
        self.assertNotEqual(explained.returncode, 0)
        self.assertIn("are deleted", explained.stderr)
        time.sleep(3)
        self.assertGreater(self.cluster.status()["pool"]["used_bytes"], 0)
        self.assertIsNone(self.try_connect())

        self.cluster.command("host", "discard-pages", 0, "--force")
        self.assertEqual(set(self.versions()), {LOST})
        wait_until(lambda: self.cluster.status()["pool"]["used_bytes"] == 0, "the pool to be empty")
