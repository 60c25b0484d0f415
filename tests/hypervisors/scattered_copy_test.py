"""A swap disk's copy may arrive in any order, as with `virsh migrate --copy-storage-synchronous-writes`."""

import json
import unittest

from tests.harness.bare_guests import MIB, RESUMING, BareGuestTest
from tests.harness.idle_qemu import QEMU, IdleQemu
from tests.harness.nbd_client import PAGE, NbdClient
from tests.harness.processes import wait_until

CLUSTER_BYTES, DISK_BYTES = 64 << 10, 192 * MIB


class ScatteredCopy(BareGuestTest):
    def export(self, qemu: IdleQemu, node: str) -> str:
        path = str(self.cluster.scratch / node)
        qemu.monitor("nbd-server-start", addr={"type": "unix", "data": {"path": path}})
        qemu.monitor("block-export-add", type="nbd", id="export", name="", writable=True, **{"node-name": node})
        return path

    def test_the_guest_may_write_every_other_cluster_during_the_first_pass(self) -> None:
        self.start_cluster(hosts=1)
        disk = {"driver": "nbd", "node-name": "swap", "server": {"type": "unix", "path": "/elsewhere"},
                "export": f"tierswap=swap,size={DISK_BYTES},quota={4 * MIB}"}
        export = self.export(self.boot("web", "-blockdev", json.dumps(disk), *RESUMING), "swap")
        source = self.enterContext(IdleQemu(self.cluster, [QEMU, "-blockdev", f"null-co,node-name=swap,size={DISK_BYTES},read-zeroes=on",
                                                           "-blockdev", f"nbd,node-name=copy,server.type=unix,server.path={export}"]))
        source.monitor("blockdev-mirror", device="swap", target="copy", sync="full", speed=1,
                       **{"job-id": "move", "copy-mode": "write-blocking", "filter-node-name": "top", "auto-dismiss": False, "buf-size": MIB})

        def status() -> str:
            job = source.monitor("query-jobs")[0]
            self.assertNotIn("error", job)
            return str(job["status"]) if job["current-progress"] else ""

        wait_until(status, "the first pass to begin")
        with NbdClient(f"nbd+unix:///?socket={self.export(source, 'top')}") as guest:
            for offset in range(0, DISK_BYTES, 2 * CLUSTER_BYTES):
                self.assertEqual(guest.write(offset, bytes(CLUSTER_BYTES)), 0)
        self.restart_host()
        source.ask("block-job-set-speed", device="move", speed=0)
        wait_until(lambda: status() == "ready", "the first pass to end")
        with NbdClient(f"nbd+unix:///?socket={export}") as copy:
            self.assertEqual(copy.read(0, PAGE), bytes(PAGE))


if __name__ == "__main__":
    unittest.main()
