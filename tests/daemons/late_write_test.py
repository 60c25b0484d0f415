"""A daemon dies while the drive still has one of its writes. Its successor waits for that write, for as long as it takes."""

import os
import signal
import time
import unittest

from tests.harness.cluster import Cluster
from tests.harness.drive import Drive, needs_drives
from tests.harness.nbd_client import PAGE, WRITE, NbdClient
from tests.harness.processes import is_running, run, wait_until

HOST, SIZE = "host/0", 32 << 20
# Without the kernel's count of writes in flight, only the dead daemon's claim can hold its successor back.
WITHOUT_COUNTS = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none /sys/dev/block && exec "$@"', "sh"]


@needs_drives
class LateWrite(unittest.TestCase):
    def setUp(self) -> None:
        self.drive = self.enterContext(Drive(SIZE))
        self.cluster = self.enterContext(Cluster(pool_nodes=2, etcd_nodes=1, host_dram=0, host_nvm=SIZE, pool_node_nvm=SIZE))
        self.addCleanup(self.drive.finish_writes)
        self.uri = self.cluster.add_vm("disk", "4MiB")

    def move(self, name: str) -> None:
        self.drive.give_to(self.cluster, name)
        self.cluster.nodes[name]["argv"][:0] = WITHOUT_COUNTS
        self.cluster.restart(name)
        self.cluster.wait_healthy()

    def start(self, name: str, *extra: str) -> str:
        """Returns its log, once it serves, has waited for several seconds, or has ended."""
        log = self.cluster.node(name).log
        log.write_text("")
        self.cluster.restart(name, extra=extra)
        pid = self.cluster.nodes[name]["pid"]
        wait_until(lambda: "is serving" in log.read_text() or log.read_text().count("waiting for the last") > 1 or not is_running(pid), self.cluster.logs)
        return log.read_text()

    def leave_a_write_in_flight(self) -> None:
        disk = self.enterContext(NbdClient(self.uri))
        self.assertEqual(disk.write(0, os.urandom(64 * PAGE)), 0)
        time.sleep(2)  # So that the next write is not the seal of this one.
        with self.drive.holding_writes():
            disk.send(WRITE, 100 * PAGE, 16 * PAGE, os.urandom(16 * PAGE))

    def check_pages(self) -> None:
        self.cluster.wait_healthy()
        contents = os.urandom(64 * PAGE)
        with NbdClient(self.uri) as disk:
            self.assertEqual(disk.write(0, contents), 0)
        self.cluster.crash(HOST)
        with NbdClient(self.uri) as disk:
            self.assertTrue(disk.read(0, len(contents)) == contents)

    def test_a_reload_waits_for_a_daemon_that_a_reload_had_started(self) -> None:
        self.move(HOST)
        self.assertIn("is serving", self.start(HOST, "--replace"))
        self.leave_a_write_in_flight()
        self.assertNotIn("is serving", self.start(HOST, "--replace"))
        self.assertTrue(is_running(self.cluster.nodes[HOST]["pid"]))
        self.drive.finish_writes()
        self.check_pages()

    def test_a_first_reload_outlasts_a_slow_write(self) -> None:
        self.move(HOST)
        self.leave_a_write_in_flight()
        self.assertIn("waiting for the last", self.start(HOST, "--replace"))
        self.drive.finish_writes()
        self.check_pages()

    def test_a_pool_node_keeps_its_device_while_its_record_log_is_being_written(self) -> None:
        self.move("pool/0")
        self.leave_a_write_in_flight()
        self.cluster.signal("pool/0", signal.SIGKILL)
        self.assertIn("is in use", self.start("pool/0"))
        self.drive.finish_writes()
        wait_until(lambda: "is serving" in self.start("pool/0"), self.cluster.logs)
        self.check_pages()

    def test_a_write_without_a_claim_holds_a_start_back_too(self) -> None:
        """As release 0.2.0 could leave one."""
        device = self.drive.give_to(self.cluster, HOST)
        with self.drive.holding_writes():
            run("sh", "-c", f"dd if={device} of={device} bs={PAGE} count=1 oflag=direct >/dev/null 2>&1 &")
        self.assertIn("writes to it have not ended", self.start(HOST))
        self.drive.finish_writes()
        self.assertIn("is serving", self.start(HOST))
        self.check_pages()


if __name__ == "__main__":
    unittest.main()
