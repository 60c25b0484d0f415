"""A write that fits nowhere is refused, also beside a fault that goes on and on."""

import errno
import multiprocessing
import os
import select
import time
import unittest
from collections.abc import Callable

from tests.harness.cluster import Cluster
from tests.harness.drive import Drive, needs_drives
from tests.harness.nbd_client import PAGE, WRITE, NbdClient
from tests.harness.processes import PATIENCE_S

NVM, RUN, DISK = 8 << 20, 64 * PAGE, 64 << 20
UNANSWERED = "a write that cannot fit got no answer"


class SlowDrive(Drive):
    def __init__(self, size: int) -> None:
        super().__init__(size)
        self.read_s = multiprocessing.RawValue("d")

    def read(self, offset: int, length: int) -> bytes:
        time.sleep(self.read_s.value)
        return super().read(offset, length)


class FullHost(unittest.TestCase):
    def fill(self, drive: Drive | None = None) -> None:
        self.cluster = self.enterContext(Cluster(etcd_nodes=1, pool_nodes=3, host_dram="1MiB", host_nvm=NVM, pool_node_nvm="16MiB"))
        drive.give_to(self.cluster, "host/0") if drive else self.cluster.kill("host/0")
        self.cluster.node("host/0").configure(overbook=10, write_timeout_s=3)
        self.cluster.restart("host/0")
        self.cluster.wait_healthy()
        self.disk = self.enterContext(NbdClient(self.cluster.add_vm("disk", DISK)))
        self.runs = iter(range(0, DISK, RUN))
        self.assertTrue(self.refuses(PATIENCE_S), "the full host does not answer")

    def refuses(self, within_s: float, meanwhile: Callable[[], None] = lambda: None) -> bool:
        """Writes new pages until one is refused. False if one gets no answer in that time."""
        for first in self.runs:
            for offset in range(first, first + RUN, PAGE):
                self.disk.send(WRITE, offset, PAGE, os.urandom(PAGE))
            end, errors = time.monotonic() + within_s, set()
            for _ in range(RUN // PAGE):
                while not select.select([self.disk.socket], [], [], 1)[0]:
                    if time.monotonic() > end:
                        return False
                    meanwhile()
                errors.add(self.disk.reply())
            if errno.ENOSPC in errors:
                return True
        self.fail("the whole disk has fitted")

    def restart_a_pool_node(self) -> None:
        self.cluster.kill("pool/2")
        time.sleep(1)
        self.cluster.restart("pool/2")
        time.sleep(0.5)

    def test_refuses_beside_a_pool_node_that_keeps_restarting(self) -> None:
        """The timeout, and 12 s for a repair to begin, would be enough."""
        self.fill()
        self.assertTrue(self.refuses(30, self.restart_a_pool_node), UNANSWERED)

    @needs_drives
    def test_refuses_on_a_drive_that_reads_slowly(self) -> None:
        drive = SlowDrive(NVM)
        self.fill(self.enterContext(drive))
        drive.read_s.value = 0.1
        self.assertTrue(self.refuses(45), UNANSWERED)
