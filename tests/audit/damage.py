"""Scenarios in which a node cannot read what it stored, and must give up no more than is really gone."""

import io
import random
import struct
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from contextlib import ExitStack
from errno import EIO

from tests.audit.excuses import MOST_RECORDS_IN_A_BLOCK
from tests.audit.stages import pool_pages, populate, rewrite_into_pool, serves, sweep, trust_catalog_when_asked
from tests.audit.stamps import PAGE, SECTOR


def frames(disk):
    """Where the copies of each journal frame lie, oldest first. A frame is known by its header and by having a copy: see docs/formats.md."""
    places = defaultdict(list)
    for start in range(8192, len(disk), SECTOR):
        commit, length, ends_commit = struct.unpack_from("<8xQ12xHH", disk, start)
        if 0 < commit < 2**32 and 0 < length <= SECTOR - 32 and ends_commit < 2:
            places[commit, disk[start:start + SECTOR]].append(start)
    return [copies for _, copies in sorted(places.items()) if len(copies) > 1]


def commit_of(disk, frame):
    return struct.unpack_from("<8xQ", disk, frame[0])[0]


def sealed_commits(disk):
    """The superblock's `durable_commits`, which is field 11 of its Protocol Buffers message."""
    message = io.BytesIO(disk[24:SECTOR])

    def varint():
        (byte,) = message.read(1)
        return byte if byte < 128 else byte - 128 + (varint() << 7)

    while (tag := varint()) != 11 << 3:
        if tag & 7 == 0:
            varint()
        else:
            message.read(8 if tag & 7 == 1 else varint())
    return varint()


class Disk:
    """The one NVM file of a node that is down or paused. Blocks are named by their offsets."""

    def __init__(self, node):
        self.path = node.data / "nvm0"
        self.contents, self.garbage = self.path.read_bytes(), {}
        self.journal = [{start - start % PAGE for start in copies} for copies in frames(self.contents)]
        self.superblocks = [0, PAGE, len(self.contents) - PAGE]

    def _full_blocks(self) -> list[int]:
        other = set(self.superblocks).union(*self.journal)
        return [start for start in range(0, len(self.contents), PAGE)
                if start not in other and self.contents[start + PAGE - 64:start + PAGE] != bytes(64)]

    def record_log_blocks(self) -> list[int]:
        """They are known by the padding before the checksum that ends each sector."""
        return [start for start in self._full_blocks() if self.contents[start + PAGE - 72:start + PAGE - 8] == bytes(64)]

    def data_blocks(self):
        return sorted(set(self._full_blocks()).difference(self.record_log_blocks()))

    def damage(self, blocks):
        with open(self.path, "r+b", buffering=0) as file:
            for start in (block + offset for block in blocks for offset in range(0, PAGE, SECTOR)):
                self.garbage[start] = random.randbytes(SECTOR)
                file.seek(start)
                file.write(self.garbage[start])

    def undo(self):
        """Restores the damaged sectors that have not been written since."""
        with open(self.path, "r+b", buffering=0) as file:
            for start, garbage in self.garbage.items():
                file.seek(start)
                if file.read(SECTOR) == garbage:
                    file.seek(start)
                    file.write(self.contents[start:start + SECTOR])


def bad_journal_blocks(rig):
    """At each start, every node has one bad block in its journal or its superblocks. No fault is noted that would excuse a lost page."""
    populate(rig)
    for turn in range(12):
        with rig.down("etcd/*" if turn % 3 == 0 else ""), rig.down("host/* pool/*", ("kill", "reboot")[turn % 2]) as nodes:
            for disk in map(Disk, nodes):
                copies = random.choice([disk.journal[-1], disk.journal[-1], random.choice(disk.journal[-40:]), disk.superblocks])
                disk.damage([random.choice(list(copies))])
        rig.heal()
        rig.each_page("cold", "read")


def bad_data_blocks(rig):
    """One bad block of a host's data, found while it runs or at a start, costs only the pages that lie in it."""
    populate(rig)
    (host,) = rig.find("host/0")
    for turn in range(8):
        with rig.down("host/0") if turn % 2 else rig.paused("host/0"), rig.fault("corrupt", [host]):
            time.sleep(0.2)
            disk = Disk(host)
            disk.damage([random.choice(disk.data_blocks())])
        lost = {vm: [page for page, (error, _) in rig.each_page(vm, "read").items() if error == EIO] for vm in ("a", "cold")}
        rig.expect(sum(map(len, lost.values())) <= MOST_RECORDS_IN_A_BLOCK, f"one block cost {lost}")
        for vm, pages in lost.items():
            rig.each_page(vm, "write", pages)


def expect_no_start(rig, node, why):
    """The node is down. Started now, it must stop by itself and leave its disk as it is."""
    before = [file.read_bytes() for file in node.files()]
    node.start()
    rig.expect(not node.alive(within_s=15), f"{node.name} ran with {why}")
    node.kill()
    rig.expect([file.read_bytes() for file in node.files()] == before, f"{node.name} changed its disk, given {why}")


def newest_acknowledged_frame(rig, disk, half_a_second_before):
    """The blocks of the newest frame, however new. Only the one commit that was under way at the kill may lack its seal."""
    sealed, found = sealed_commits(disk.contents), frames(disk.contents)
    overdue = max(commit_of(half_a_second_before, frames(half_a_second_before)[-1]), commit_of(disk.contents, found[-1]) - 1)
    rig.expect(sealed >= overdue, f"commit {overdue} was not sealed; {sealed} was")
    return disk.journal[sum(commit_of(disk.contents, frame) <= sealed for frame in found) - 1]


def journal_beyond_repair(rig):
    """With both copies of a frame or all superblocks bad, a node does not start. When the damage is undone, nothing is lost."""
    populate(rig)
    for name in "host/0", "pool/0":
        for do, what in ("kill", "superblocks"), ("kill", "its newest frame"), ("reboot", "its newest frame"):
            with ExitStack() as outage:
                rig.each_page("a", "write", range(1024))
                (node,) = rig.find(name)
                with rig.down("pool/[123]" if name == "host/0" else "host/*"):  # Most often the node then has nothing more to write.
                    time.sleep(0.5)
                    before = (node.data / "nvm0").read_bytes()
                    time.sleep(0.5)
                    outage.enter_context(rig.down(name, do))
                disk = Disk(node)
                disk.damage(disk.superblocks if what == "superblocks" else newest_acknowledged_frame(rig, disk, before))
                expect_no_start(rig, node, f"{what} damaged after a {do}")
                disk.undo()
            rig.heal()
            sweep(rig)


def newest_frames_beyond_repair(rig):
    """A busy host is killed, and both copies of its newest frames are bad. That is damage, not an old disk, so it costs nothing once undone."""
    populate(rig)
    for _ in range(4):
        with rig.down("host/0") as (host,):
            disk = Disk(host)
            disk.damage(disk.journal[-1] | disk.journal[-4])
            expect_no_start(rig, host, "its newest frames damaged")
            disk.undo()
        rig.heal()
        sweep(rig)


def damage_that_passes(rig):
    """For a while much of the data reads wrong, on the host or on every pool node, under load. Afterwards every page is back."""
    populate(rig)
    rig.end_guests()
    for patterns, share in ("host/0", 0.05), ("pool/*", 0.3):
        with rig.fault("misread", rig.find(patterns)) as nodes:
            with rig.paused(patterns):
                time.sleep(0.2)
                disks = list(map(Disk, nodes))
                for disk in disks:
                    disk.damage(block for block in disk.data_blocks() if random.random() < share)
            rig.each_page("cold", "read", range(64))
            rig.each_page("a", "write", range(2048))
            time.sleep(8)
            with rig.paused(patterns):
                time.sleep(0.2)
                for disk in disks:
                    disk.undo()
            time.sleep(1)
        rig.heal()
        sweep(rig)


def lose_host_beside_misreads(rig, choose_blocks: Callable[[Disk], Iterable[int]]) -> None:
    populate(rig)
    rig.end_guests()
    spares = rewrite_into_pool(rig, "cold")
    with rig.fault("misread", rig.find("pool/* host/0")):
        with rig.down("host/0", "wipe", spares=spares), rig.down("pool/*") as nodes:
            disks = list(map(Disk, nodes))
            for disk in disks:
                disk.damage(choose_blocks(disk))
        time.sleep(25)
        with rig.paused("pool/*"):
            time.sleep(0.2)
            for disk in disks:
                disk.undo()
        time.sleep(1)


def recovery_through_damage(rig):
    """The host loses its disk while much of every pool disk reads wrong. Once that has passed, all its pool pages are back, with no operator."""
    lose_host_beside_misreads(rig, lambda disk: (block for block in disk.data_blocks() if random.random() < 0.5))
    rig.each_page("cold", "read")


def recovery_through_damaged_record_logs(rig):
    lose_host_beside_misreads(rig, Disk.record_log_blocks)
    if not serves(rig.uris["cold"], 20):
        rig.expect(False, "host/0 needs an order, although the damage has passed")
        trust_catalog_when_asked(rig)
    rig.each_page("cold", "read")


def wrong_secret(rig):
    """With one bit of its secret wrong a host serves nothing and harms nothing, whatever its disk holds and whoever else is down."""
    populate(rig)
    (host,) = rig.find("host/0")
    path = host.configured_path("secret")
    secret = path.read_bytes()
    for do, absent in ("kill", ""), ("kill", "etcd/* pool/*"), ("reboot", ""), ("wipe", ""), ("wipe", "etcd/*"), ("rollback", "pool/0"):
        host.keep_disk()
        with rig.down("host/0", do, spares=pool_pages(rig, "cold")):
            path.write_bytes(bytes([secret[0] ^ 1]) + secret[1:])
            before = [file.read_bytes() for file in host.files()]
            with rig.down(absent):
                host.start()
                rig.expect(not serves(rig.uris["cold"], 3), f"it served with a wrong secret after a {do}")
            rig.expect(not host.alive(within_s=30), f"it ran on with a wrong secret after a {do}")
            host.kill()
            rig.expect(not before or [file.read_bytes() for file in host.files()] == before, f"it changed its disk after a {do}")
            path.write_bytes(secret)
        rig.heal()
        sweep(rig)
