"""A migration without QEMU's events, as under Proxmox, fails while its source can carry on, and never afterwards."""

import os
import unittest
from unittest import mock

from tests.harness.bare_guests import finishes
from tests.harness.migration_relay import Relay
from tests.harness.processes import compile_c, is_running, wait_until
from tests.hypervisors.proxmox_test import DATA_AT, MIB, Guest, ProxmoxTest

VMID = 100
ARRIVING = f"pve-{VMID}@1"
HELD_S = 5  # A check that passes stops QEMU for milliseconds.


class SilentArrival(ProxmoxTest):
    def begin(self) -> Relay:
        """Returns once the target has swapped pages out, with the rest of the stream held up."""
        self.data = os.urandom(100 * MIB)
        (self.scratch / "data").write_bytes(self.data)
        self.source = self.start(VMID, "-device", f"loader,file={self.scratch}/data,addr={DATA_AT},force-raw=on")
        self.cluster.command("vm", "set", f"pve-{VMID}@0", "--resident", "48MiB", "--max", "48MiB", "--quota", "128MiB")
        self.target = self.start(VMID, "-incoming", f"unix:{self.scratch}/in", host=1)
        for end in self.source, self.target:
            end.monitor("migrate-set-capabilities", capabilities=[{"capability": "events", "state": False}])
        relay = self.enterContext(Relay(self.scratch / "out", self.scratch / "in"))
        self.source.monitor("migrate", uri=f"unix:{self.scratch}/out")
        relay.connect()
        wait_until(lambda: relay.forward(4 * MIB) or self.cluster.vm(ARRIVING)["used_bytes"], "the target to swap out")
        return relay

    def finish(self, relay: Relay) -> str:
        relay.release()
        wait_until(lambda: self.source.monitor("query-migrate")["status"] != "active", "the migration to end")
        return str(self.source.monitor("query-migrate")["status"])

    def arrive(self, relay: Relay) -> None:
        self.assertEqual(self.finish(relay), "completed")
        self.source.__exit__()
        wait_until(lambda: self.target.monitor("query-status")["status"] != "inmigrate", "the guest to be loaded")

    def assert_is_whole_and_runs(self, guest: Guest) -> None:
        guest.monitor("pmemsave", val=DATA_AT, size=len(self.data), filename=f"{self.scratch}/saved")
        self.assertTrue((self.scratch / "saved").read_bytes() == self.data)
        guest.monitor("cont")
        self.assertTrue(guest.monitor("query-status")["running"])

    def test_a_guest_that_has_arrived_paused_and_been_unpaged_needs_no_daemon(self) -> None:
        self.arrive(self.begin())
        self.cluster.command("vm", "unpage", ARRIVING)
        wait_until(lambda: all(vm["name"] != ARRIVING for vm in self.cluster.served_vms()), "its VM to be removed")
        self.cluster.kill("host/1")
        self.assert_is_whole_and_runs(self.target)

    def test_it_waits_while_the_targets_drive_fails_its_reads(self) -> None:
        failing, shim = self.scratch / "failing", compile_c("harness/disk.c", self.scratch / "disk.so", "-shared", "-fPIC")
        with mock.patch.dict(os.environ, LD_PRELOAD=str(shim), DISK_FAILS=str(failing), DISK_COUNTS=str(self.scratch / "counts"), NO_IO_URING="1"):
            self.cluster.kill("host/1")
            self.cluster.restart("host/1")
        self.cluster.wait_healthy()
        relay = self.begin()
        failing.touch()
        wait_until(lambda: not finishes(lambda: self.target.monitor("query-status"), HELD_S), "the target to be held")
        failing.unlink()
        self.arrive(relay)
        self.assert_is_whole_and_runs(self.target)

    def test_the_guest_stays_at_its_source_if_the_target_loses_its_drive(self) -> None:
        relay = self.begin()
        self.cluster.crash("host/1", self.cluster.wipe)
        wait_until(lambda: not is_running(self.target.pid), "the target to end")
        self.assertEqual(self.finish(relay), "failed")
        self.assert_is_whole_and_runs(self.source)


if __name__ == "__main__":
    unittest.main()
