"""Migrating, saving or dumping a guest brings none of its pages in for good, and its hot pages arrive resident."""

import os
import random
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from tests.harness.cluster import Cluster
from tests.harness.idle_qemu import QEMU, IdleQemu
from tests.harness.linux_guest import LinuxGuest
from tests.harness.migration_relay import Relay
from tests.harness.processes import PATIENCE_S, TIERSWAP, wait_until

MIB = 1 << 20


def launcher(cluster: Cluster, name: str, *options: str) -> list[object]:
    return [TIERSWAP, "run", name, "--cluster", cluster.dir, "--resident", "96MiB", *options, "--"]


def finish_migration(source: Any) -> None:
    wait_until(lambda: source.monitor("query-migrate")["status"] in ("completed", "failed"), "the migration to end", 180)
    assert source.monitor("query-migrate")["status"] == "completed"


def resident_pages(pid: int) -> set[int]:
    file = next(fd for fd in Path(f"/proc/{pid}/fd").iterdir() if fd.exists() and "memfd:tierswap-guest" in os.readlink(fd))
    pages: set[int] = set()
    with file.open("rb", buffering=0) as ram:
        try:
            while True:
                first = ram.seek(ram.tell(), os.SEEK_DATA)
                pages.update(range(first // 4096, ram.seek(first, os.SEEK_HOLE) // 4096))
        except OSError:  # No data follows.
            return pages


class TwoVms(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(hosts=2, etcd_nodes=1, sharing="none", host_nvm="96MiB", pool_node_nvm="384MiB"))
        for host, name in enumerate(("source", "target")):
            self.cluster.add_vm(name, size="256MiB", host=host)
        self.uri = f"unix:{self.cluster.scratch}/stream"


class StoppedGuestTest(TwoVms):
    def start(self, name: str, *options: object) -> IdleQemu:
        qemu = self.enterContext(IdleQemu(self.cluster, [*launcher(self.cluster, name), QEMU, "-m", 256, *options], int(name == "target")))
        qemu.monitor("migrate-set-parameters", **{"max-bandwidth": 1 << 34})
        return qemu

    def start_filled(self, mib: int) -> IdleQemu:
        self.contents = random.Random(1).randbytes(mib * MIB)
        (file := self.cluster.scratch / "contents").write_bytes(self.contents)
        return self.start("source", "-device", f"loader,file={file},addr={MIB},force-raw=on")

    def expect_contents(self, qemu: IdleQemu) -> None:
        qemu.monitor("pmemsave", val=MIB, size=255 * MIB, filename=str(file := self.cluster.scratch / "found"))
        self.assertTrue(file.read_bytes() == self.contents.ljust(255 * MIB, b"\0"))

    def test_each_way_of_copying_it_leaves_its_resident_pages(self) -> None:
        source = self.start_filled(230)
        self.assertGreater(self.cluster.vm("source")["pool_bytes"], 0)
        self.cluster.crash("host/0")  # That ends the evictions which the filling has started.
        before = resident_pages(source.pid())
        source.monitor("migrate", uri="exec:cat >/dev/null")
        finish_migration(source)
        source.monitor("dump-guest-memory", paging=False, protocol=f"file:{self.cluster.scratch}/dump", detach=True)
        wait_until(lambda: source.monitor("query-dump")["status"] == "completed", "the dump")
        self.assertLess(len(before - resident_pages(source.pid())), len(before) // 20)
        self.assertTrue(self.contents in (self.cluster.scratch / "dump").read_bytes())
        self.expect_contents(source)  # QEMU's main thread does this, as it writes a snapshot.
        self.assertLess(len(before - resident_pages(source.pid())), len(before) // 10)
        wait_until(lambda: len(resident_pages(source.pid()) - before) < len(before) // 20, "the copied pages to leave")

    def test_untouched_pages_take_no_memory_on_either_side(self) -> None:
        source, target = self.start_filled(32), self.start("target", "-incoming", self.uri)
        source.monitor("migrate", uri=self.uri)
        finish_migration(source)
        wait_until(lambda: target.monitor("query-status")["status"] != "inmigrate", "the guest to arrive")
        for name in "source", "target":
            self.assertEqual(self.cluster.vm(name)["used_bytes"], 0)
            self.assertLess(self.cluster.vm(name)["resident_bytes"], 40 * MIB)
        self.expect_contents(target)

    def test_it_arrives_whole_over_several_channels(self) -> None:
        source, target = self.start_filled(200), self.start("target", "-incoming", "defer")
        for qemu in source, target:
            qemu.monitor("migrate-set-capabilities", capabilities=[{"capability": "multifd", "state": True}])
        target.monitor("migrate-incoming", uri=self.uri)
        source.monitor("migrate", uri=self.uri)
        finish_migration(source)
        wait_until(lambda: target.monitor("query-status")["status"] != "inmigrate", "the guest to arrive")
        self.expect_contents(target)


class RunningGuestTest(TwoVms):
    def start(self, name: str, *options: str) -> LinuxGuest:
        (folder := self.cluster.scratch / name).mkdir()
        # QEMU 7.2's emulation loses stores of a guest that is busy while it migrates, if its RAM is a multiple of 256 KiB.
        guest: LinuxGuest = self.enterContext(LinuxGuest(folder, "262136k", options, launcher(self.cluster, name, "--from", "source")))
        return guest

    def setUp(self) -> None:
        super().setUp()
        self.source = self.start("source")
        self.source.expect("is up")
        self.source.type("churn 150")
        self.source.expect("all right")

    def test_its_hot_pages_arrive_resident(self) -> None:
        self.source.monitor("stop")
        hot = resident_pages(self.source.pid())
        target = self.start("target", "-incoming", self.uri)
        target.monitor("query-status")
        self.source.monitor("migrate", uri=self.uri)
        finish_migration(self.source)
        wait_until(lambda: target.monitor("query-status")["status"] == "paused", "the guest to arrive")
        self.assertGreater(len(hot & resident_pages(target.pid())), 0.85 * len(hot))

    def test_it_stores_all_the_while_and_both_daemons_are_killed(self) -> None:
        """With no downtime allowed, QEMU switches over after one pass. So less than the guest's 150 MiB may cross until the last round has ended."""
        carrier = self.enterContext(ThreadPoolExecutor(1))
        relay = self.enterContext(Relay(entrance := self.cluster.scratch / "relay", self.cluster.scratch / "stream"))

        def carry_a_share() -> None:
            goal = relay.forwarded + 16 * MIB
            while relay.forwarded < goal:
                relay.forward(goal - relay.forwarded)

        target = self.start("target", "-incoming", self.uri)
        target.monitor("query-status")
        self.source.monitor("migrate-set-parameters", **{"max-bandwidth": 12 * MIB, "downtime-limit": 0})
        self.source.monitor("migrate", uri=f"unix:{entrance}")
        relay.connect()
        for host in "host/0", "host/1", "host/0":
            shares = [carrier.submit(carry_a_share)]
            self.source.type("round")
            self.source.expect("under way")
            shares.append(carrier.submit(carry_a_share))
            self.cluster.crash(host)
            shares.append(carrier.submit(carry_a_share))
            self.source.expect("all right")
            for share in shares:
                share.result(PATIENCE_S)
            self.assertEqual(self.source.monitor("query-migrate")["status"], "active")
        relay.release()
        self.source.monitor("migrate-set-parameters", **{"max-bandwidth": 1 << 34, "downtime-limit": 2000})
        finish_migration(self.source)
        target.type("round")
        target.expect("all right")


if __name__ == "__main__":
    unittest.main()
