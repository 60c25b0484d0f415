"""A witness of release 0.2.0 loses power, and comes back upgraded. Its record log has no checksums in its sectors."""

import contextlib
import struct
from pathlib import Path

from tests.harness.nbd_client import PAGE, READ, NbdClient
from tests.harness.processes import wait_until
from tests.operations import last_release_test

HOST, WITNESS, OTHER = "host/0", "pool/1", "pool/0"
EARLIER, LATER = b"1" * PAGE, b"2" * PAGE
BATCH_HEADER = struct.Struct("<8xQQ")


def is_batch(block: bytes) -> bool:
    number, length = BATCH_HEADER.unpack_from(block)
    return bool(0 < number < 1 << 20 and 0 < length < PAGE and not any(block[BATCH_HEADER.size + length:]))


class UnsealedLog(last_release_test.UpgradeTest):
    release = "0.2.0"

    def overwrite_through_the_log(self) -> list[int]:
        """Copies two disks, overwrites the page, and returns where the witness has logged that. It may use its journal instead."""
        with NbdClient(self.uri) as disk:
            self.assertEqual(disk.write(0, EARLIER), 0)
            self.before = {name: self.cluster.snapshot(name) for name in (HOST, WITNESS)}
            self.assertEqual(disk.write(0, LATER), 0)
        with Path(self.before[WITNESS], "nvm0").open("rb") as old, self.nvm.open("rb") as new:
            return [at for at in range(0, self.nvm.stat().st_size, PAGE) if (block := new.read(PAGE)) != old.read(PAGE) and is_batch(block)]

    def test_damage_to_that_record_is_noticed(self) -> None:
        """The witness's disk is as a power cut leaves it before the journal has the record, but the log's block is zeros."""
        self.start(etcd_nodes=1, pool_nodes=2)
        cluster = self.cluster
        self.upgrade("etcd/0", OTHER, HOST)
        self.wait_whole()
        self.uri, self.nvm = cluster.add_vm("disk", "1MiB"), cluster.node(WITNESS).data / "nvm0"
        cluster.kill("etcd/0")
        batches = self.overwrite_through_the_log() or self.overwrite_through_the_log()
        if not batches:
            self.skipTest("neither record has gone through the log")
        cluster.kill(HOST, WITNESS, OTHER)
        cluster.wipe(OTHER)
        for name, copy in self.before.items():
            cluster.roll_back(name, copy)
            cluster.node(name).reboot()
        with self.nvm.open("r+b") as nvm:
            for at in batches:
                nvm.seek(at)
                nvm.write(bytes(PAGE))
        self.start_this_build("etcd/0", OTHER, WITNESS, HOST)

        def has_decided() -> bool:
            with contextlib.suppress(OSError), NbdClient(self.uri) as disk:
                self.assertFalse(disk.ask(READ, 0, PAGE) == 0 and disk.receive(PAGE) == EARLIER, "the page is stale")
                return True
            return "an operator" in self.cluster.command("status", check=False).stdout

        wait_until(has_decided, self.cluster.logs)
