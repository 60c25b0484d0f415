"""Whatever an earlier release has stored or started survives the upgrade to this build.

`make releases` builds the releases from Git. TIERSWAP_EARLIER names a program that takes the place of the last one.
"""

import contextlib
import errno
import json
import os
import random
import re
import signal
import threading
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.known_bugs import known_bug
from tests.harness.linux_guest import LinuxGuest
from tests.harness.memory_guest import PAGE, MemoryGuest
from tests.harness.nbd_client import NbdClient
from tests.harness.processes import PATIENCE_S, TIERSWAP, is_running, run, wait_until
from tests.harness.releases import program_of
from tests.operations.upgrade_test import PAGES, Load, WaitingDisk

TIERS = ("dram_bytes", "local_bytes", "pool_bytes")
ORDER = ("etcd", "pool", "host")  # Of starting, as in CHANGELOG.md.
FIRST_RELEASE, SECOND_RELEASE, THIRD_RELEASE, LAST_RELEASE = "0.1.0", "0.2.0", "0.3.0", "0.4.0"


def release_of(program: str) -> str:
    return run(program, "--version").stdout.split()[1]


class UpgradeTest(unittest.TestCase):
    release = LAST_RELEASE
    earlier: str

    @classmethod
    def setUpClass(cls) -> None:
        chosen = os.environ.get("TIERSWAP_EARLIER") if cls.release == LAST_RELEASE else None
        cls.earlier = chosen or program_of(cls.release)

    def start(self, **options: object) -> None:
        self.cluster = self.enterContext(Cluster(program=self.earlier, pool_node_nvm="256MiB", **options))
        self.names = [name for kind in ORDER for name in self.cluster.nodes if name.startswith(kind)]

    def earlier_command(self, *arguments: object) -> str:
        return run(self.earlier, *arguments, "--cluster", self.cluster.dir).stdout.strip()

    def earlier_bytes(self, vm: str, tier: str) -> int:
        return int(json.loads(self.earlier_command("vm", "show", vm, "--json"))[tier])

    def add_vm(self, name: str, size: int, host: int = 0) -> str:
        return self.earlier_command("vm", "add", name, "--host", host, "--size", size, "--quota", size)

    def stop(self, name: str) -> None:
        self.cluster.signal(name, signal.SIGTERM)
        wait_until(lambda: not is_running(self.cluster.nodes[name]["pid"]), f"{name} to stop")

    def start_this_build(self, *names: str) -> None:
        for name in names:
            self.cluster.nodes[name]["argv"][0] = TIERSWAP
        self.cluster.restart(*names)

    def upgrade(self, *names: str) -> None:
        for name in reversed(names):
            self.stop(name)
        self.start_this_build(*names)

    def wait_whole(self) -> None:
        wait_until(lambda: (now := self.cluster.status())["healthy"] and now["pool"]["single_copy_bytes"] == 0,
                   lambda: self.cluster.command("status", check=False).stdout + self.cluster.logs())


class RunningGuests(UpgradeTest):
    def upgrade_everything(self, let_disk_work: Callable[[], None]) -> None:
        """One node at a time, with a reload for the hosts."""
        for name in self.names:
            if name.startswith("host"):
                replaced = self.cluster.nodes[name]["pid"]
                self.cluster.nodes[name]["argv"][0] = TIERSWAP
                self.cluster.restart(name, extra=["--replace"])
                wait_until(lambda: not is_running(replaced), self.cluster.logs)
            else:
                self.upgrade(name)
            self.wait_whole()
            let_disk_work()

    def test_guests_of_both_kinds_keep_every_page_while_the_nodes_are_upgraded(self) -> None:
        self.start(hosts=2, sharing="none")
        disk = WaitingDisk(self.add_vm("disk", PAGES * PAGE))
        self.addCleanup(disk.close)
        load = Load(disk)
        work = ThreadPoolExecutor().submit(load.run)
        self.addCleanup(load.ending.set)

        self.add_vm("memory", 256 << 20, host=1)
        launcher = [self.earlier, "run", "memory", "--cluster", self.cluster.dir, "--resident", "160MiB", "--"]
        if "userfaultfd is not allowed" in (refusal := run(*launcher, "true", check=False).stderr):
            self.skipTest(refusal)
        linux = self.enterContext(LinuxGuest(self.cluster.scratch, 256, [], launcher))
        linux.expect("is up")
        linux.type("churn 180")
        linux.expect("all right")

        def let_disk_work() -> None:
            goal = load.steps + 200
            wait_until(lambda: work.result() if work.done() else load.steps > goal, self.cluster.logs, 5 * PATIENCE_S)

        let_disk_work()
        wait_until(lambda: all(self.earlier_bytes(name, tier) > 0 for name in ("disk", "memory") for tier in TIERS), "pages in every tier")
        linux.type("round")  # It checks every word that it has written, and writes again.
        linux.expect("under way")
        self.upgrade_everything(let_disk_work)
        self.wait_whole()
        let_disk_work()
        releases = dict.fromkeys(self.names, release_of(TIERSWAP))
        wait_until(lambda: self.cluster.status()["versions"] == releases, lambda: f"{releases} in {self.cluster.status()}")
        linux.expect("all right")

        linux.type("round")
        linux.expect("all right")
        load.ending.set()
        work.result(5 * PATIENCE_S)
        self.assertFalse({"REFUSALS", "PAGES_LOST", "CORRUPTION"} & {problem["code"] for problem in self.cluster.status()["problems"]})
        self.assertIn("memory", self.cluster.command("vm", "ls").stdout)


class RunningGuestsOfTheThirdRelease(RunningGuests):
    release = THIRD_RELEASE


class RunningGuestsOfTheSecondRelease(RunningGuests):
    release = SECOND_RELEASE


class RunningGuestsOfTheFirstRelease(RunningGuests):
    release = FIRST_RELEASE

    def upgrade_everything(self, let_disk_work: Callable[[], None]) -> None:
        """All at once, since that release shares no protocol with this one."""
        self.upgrade(*self.names)


class StoredPages(UpgradeTest):
    def setUp(self) -> None:
        self.start(etcd_nodes=1)
        self.uri, self.dice = self.add_vm("disk", PAGES * PAGE), random.Random(1)
        self.expected = [b""] * PAGES
        self.write(range(PAGES))
        self.assertGreater(min(self.earlier_bytes("disk", tier) for tier in ("local_bytes", "pool_bytes")), 0)

    def write(self, pages: range) -> None:
        with NbdClient(self.uri) as disk:
            for first in pages[::64]:
                self.expected[first:first + 64] = [self.dice.randbytes(PAGE) for _ in range(64)]
                self.assertEqual(disk.write(first * PAGE, b"".join(self.expected[first:first + 64])), 0)

    def readable_pages(self) -> int:
        """Fails on a wrong one."""
        readable = 0
        with NbdClient(self.uri) as disk:
            for page in range(PAGES):
                try:
                    self.assertTrue(disk.read(page * PAGE, PAGE) == self.expected[page], f"page {page} is wrong")
                    readable += 1
                except OSError as error:
                    self.assertEqual(error.errno, errno.EIO)
        return readable

    def vouch_for_the_rebooted_host(self) -> None:
        """The witnesses do, so no order is given."""

    def upgrade_by_a_reboot(self) -> None:
        self.cluster.kill(*self.names)
        for name in self.names:
            self.cluster.forget_uptime(name)
        self.start_this_build(*self.names)

    def test_all_are_kept_through_an_upgrade_with_a_reboot_of_every_machine(self) -> None:
        self.upgrade_by_a_reboot()
        self.vouch_for_the_rebooted_host()
        self.wait_whole()
        self.assertEqual(self.readable_pages(), PAGES)

    def interrupt_the_upgrade(self, reboots: bool) -> None:
        """Each attempt lives longer, until all of it has been covered."""
        self.cluster.kill(*self.names)
        self.start_this_build("etcd/0")
        daemons = self.names[1:]
        for attempt in range(16):
            self.start_this_build(*daemons)
            time.sleep(0.02 * 1.35 ** attempt)
            self.cluster.kill(*daemons)
            for name in daemons if reboots else ():
                with contextlib.suppress(FileNotFoundError):  # It may not have got as far as its runtime folder.
                    self.cluster.forget_uptime(name)
        self.start_this_build(*daemons)
        if reboots:
            self.vouch_for_the_rebooted_host()
        self.wait_whole()
        self.assertEqual(self.readable_pages(), PAGES)

    def test_all_are_kept_if_kills_interrupt_the_upgrade(self) -> None:
        self.interrupt_the_upgrade(reboots=False)

    def test_all_are_kept_if_reboots_interrupt_the_upgrade(self) -> None:
        self.interrupt_the_upgrade(reboots=True)

    def test_a_disk_that_is_lost_after_the_upgrade_needs_no_order(self) -> None:
        self.upgrade(*self.names)
        self.wait_whole()
        self.write(range(64))
        in_pool = self.cluster.vm("disk")["pool_bytes"] // PAGE
        self.cluster.crash("host/0", self.cluster.wipe)
        self.wait_whole()
        self.assertGreaterEqual(self.readable_pages(), in_pool // 2)

    def test_its_rollback_marker_confirms_the_disk_while_nobody_else_can(self) -> None:
        self.cluster.kill(*self.names)
        self.start_this_build("host/0")
        wait_until(lambda: any(vm["local_bytes"] for vm in self.cluster.status()["vms"]), self.cluster.logs)
        self.start_this_build(*self.names[:-1])  # A new client needs the host to have a lease.
        self.assertEqual(self.readable_pages(), PAGES)

    def test_the_earlier_release_then_leaves_the_disks_alone(self) -> None:
        self.upgrade(*self.names)
        self.wait_whole()
        for name in "pool/0", "host/0":
            node = self.cluster.nodes[name]
            self.stop(name)
            before = {file: file.read_bytes() for file in Path(node["data"]).iterdir()}
            self.assertIn("run the version that wrote it", run(self.earlier, *node["argv"][1:], check=False, timeout=PATIENCE_S).stderr)
            self.assertTrue({file: file.read_bytes() for file in Path(node["data"]).iterdir()} == before, f"{name}'s disk has changed")
            self.start_this_build(name)
            self.wait_whole()
        self.assertEqual(self.readable_pages(), PAGES)

    def vouch_for_the_earlier_catalog(self) -> None:
        """The witnesses do, so no order is given."""

    def test_a_host_with_an_old_disk_recovers_from_what_the_earlier_release_has_signed(self) -> None:
        old_disk = self.cluster.snapshot("host/0")
        self.write(range(PAGES))
        in_pool = self.earlier_bytes("disk", "pool_bytes") // PAGE
        self.cluster.kill(*self.names)
        self.cluster.roll_back("host/0", old_disk)
        self.start_this_build(*self.names)
        self.vouch_for_the_earlier_catalog()
        self.wait_whole()
        self.assertGreaterEqual(self.readable_pages(), in_pool // 2, "the catalog lags, but not that far")


class StoredPagesOfTheThirdRelease(StoredPages):
    release = THIRD_RELEASE


class StoredPagesOfTheSecondRelease(StoredPages):
    release = SECOND_RELEASE

    def needs_an_order(self) -> bool:
        """Nothing confirms that release's record log after a reboot, unless this build has already replaced it.

        `status` also offers the order while etcd or a pool node is still starting. Such a wait ends by itself.
        """
        wait_until(lambda: (now := self.cluster.status())["healthy"] or "for an operator" in str(now), self.cluster.logs)
        return "for an operator" in str(self.cluster.status())

    def vouch_for_the_rebooted_host(self) -> None:
        if self.needs_an_order():
            self.cluster.command("host", "trust-disk", 0, "--force")

    @known_bug("N2541", "it waits for an order")
    def test_a_reboot_of_every_machine_needs_no_order(self) -> None:
        self.upgrade_by_a_reboot()
        self.assertFalse(self.needs_an_order(), "it waits for an order")


class StoredPagesOfTheFirstRelease(StoredPages):
    """That release had another disk format, another protocol and no witnesses."""

    release = FIRST_RELEASE

    def vouch_for_the_earlier_catalog(self) -> None:
        wait_until(lambda: "trust-catalog" in self.cluster.command("status").stdout, self.cluster.logs)
        self.cluster.command("host", "trust-catalog", 0, "--force")

    def upgrade_late(self, late: str) -> None:
        self.upgrade(*(name for name in self.names if name != late))
        wait_until(lambda: any(problem["node"] == late and "share a protocol" in problem["detail"] for problem in self.cluster.status()["problems"]),
                   lambda: self.cluster.command("status").stdout)
        self.upgrade(late)
        self.wait_whole()
        self.assertEqual(self.readable_pages(), PAGES)

    def test_a_pool_node_that_is_left_behind_is_turned_away_until_it_follows(self) -> None:
        self.upgrade_late("pool/0")

    def test_so_is_a_host(self) -> None:
        self.upgrade_late("host/0")

    def power_off(self, *names: str) -> None:
        self.cluster.kill(*names)
        for name in names:
            self.cluster.forget_uptime(name)

    def test_the_pool_pages_outlast_two_disks_that_are_lost_in_the_middle_of_the_upgrade(self) -> None:
        in_pool = self.earlier_bytes("disk", "pool_bytes") // PAGE
        self.upgrade("etcd/0", "pool/0", "host/0")
        wait_until(lambda: self.cluster.status()["vms"], self.cluster.logs)
        self.power_off(*self.names[1:])
        for name in "host/0", "pool/1":
            self.cluster.wipe(name)
        self.start_this_build(*self.names[1:])
        self.vouch_for_the_earlier_catalog()  # It has never heard the whole pool in etcd's first era, and all of that has rebooted.
        self.wait_whole()
        self.assertGreaterEqual(self.readable_pages(), in_pool)

    def test_disks_from_before_the_upgrade_undo_no_later_write(self) -> None:
        old_disks = {name: self.cluster.snapshot(name) for name in ("etcd/0", "pool/0", "host/0")}
        self.upgrade(*self.names)
        self.wait_whole()
        for pages in range(64), range(PAGES - 64, PAGES):
            self.write(pages)
        in_pool = self.cluster.vm("disk")["pool_bytes"] // PAGE
        self.power_off(*old_disks)
        for name, disk in old_disks.items():
            self.cluster.roll_back(name, disk)
        self.cluster.restart(*old_disks)
        self.vouch_for_the_earlier_catalog()  # etcd has had a cold start, and names no witness that could vouch.
        self.wait_whole()
        self.assertGreaterEqual(self.readable_pages(), in_pool)


class HostWithoutAPool(UpgradeTest):
    """Only etcd can confirm its disk."""

    def test_it_keeps_its_pages_through_an_upgrade_with_a_reboot_and_the_next_reboot(self) -> None:
        self.start(etcd_nodes=1, pool_nodes=0)
        uri, pages = self.add_vm("disk", 64 * PAGE), random.randbytes(64 * PAGE)
        with NbdClient(uri) as disk:
            self.assertEqual(disk.write(0, pages), 0)
        for _ in range(2):
            self.cluster.kill(*self.names)
            for name in self.names:
                self.cluster.forget_uptime(name)
            self.start_this_build(*self.names)
            wait_until(lambda: "it has no pool" in self.cluster.command("status", check=False).stdout, self.cluster.logs)
            self.cluster.command("host", "trust-disk", 0, "--force")
            self.cluster.wait_healthy()
            with NbdClient(uri) as disk:
                self.assertTrue(disk.read(0, len(pages)) == pages, "a page is wrong")


class HostOfTheThirdReleaseWithoutAPool(HostWithoutAPool):
    release = THIRD_RELEASE


class HostOfTheSecondReleaseWithoutAPool(HostWithoutAPool):
    release = SECOND_RELEASE


class HostOfTheFirstReleaseWithoutAPool(HostWithoutAPool):
    release = FIRST_RELEASE


class UndoneUpgrade(UpgradeTest):
    release = FIRST_RELEASE

    def test_the_earlier_release_gives_a_running_guest_no_page_that_died_without_the_pool(self) -> None:
        pages, changed = 6000, range(500, 900)
        cluster = self.enterContext(Cluster(sharing="none", etcd_nodes=1, host_nvm="8MiB", host_dram="0"))
        cluster.add_vm("guest", size=pages * PAGE)
        guest = MemoryGuest(cluster.vm("guest")["memory_socket"], pages, 128, is_patient=True)
        self.addCleanup(guest.close)
        for page in range(pages):
            guest.write(page, b"old!" + random.randbytes(PAGE - 4))
        self.assertGreater(cluster.vm("guest")["pool_bytes"], pages * PAGE // 2)
        pool = [name for name in cluster.nodes if name.startswith("pool")]
        cluster.kill(*pool)
        guest.free(5000, 1000)  # These are local, so the others find room.
        for page in changed:
            guest.free(page)
            guest.write(page, b"new!" * (PAGE // 4))
        cluster.kill("host/0")
        cluster.wipe("host/0")
        config = cluster.config("host/0")  # That of an upgraded host has no new settings.
        config.write_text(re.sub(r"(?m)^(memory|write_budget|nvm_device|public_vm_metrics) = .*$", "", config.read_text()))
        cluster.nodes["host/0"]["argv"][0] = self.earlier
        guest.admitted = False
        cluster.restart(*pool, "host/0")
        wait_until(lambda: "upgrade tierswap on this machine" in Path(cluster.nodes["host/0"]["log"]).read_text(), cluster.logs)
        self.assertFalse(guest.admitted)
        cluster.kill("host/0")
        cluster.nodes["host/0"]["argv"][0] = TIERSWAP
        cluster.restart("host/0")
        wait_until(lambda: guest.admitted, cluster.logs)
        cluster.add_vm("other", size=PAGE)  # Until something changes, the guest would wait for the lost drive.
        found: list[bytes] = []
        reader = threading.Thread(target=lambda: found.extend(map(guest.read, changed)), daemon=True)
        reader.start()
        wait_until(lambda: guest.stopped or not reader.is_alive(), cluster.logs)
        self.assertEqual(sum(page.startswith(b"old!") for page in found), 0)


if __name__ == "__main__":
    unittest.main()
