"""What the QEMU that holds a swap disk can rely on, and what it cannot do to another VM."""

import json
import signal
import unittest

from tests.harness.cluster import Cluster
from tests.harness.idle_qemu import EMULATOR, IdleQemu
from tests.harness.known_bugs import known_bug
from tests.harness.nbd_client import NbdClient
from tests.harness.processes import PATIENCE_S, wait_until

MIB = 1 << 20


class SwapDiskHolder(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(hosts=1, etcd_nodes=1))
        self.uris = {name: self.cluster.add_vm(name, size="16MiB", quota="4MiB") for name in ("first", "second")}
        self.cluster.command("vm", "set", "first", "--swap-rate", "100MiB")

    def start(self, named: str, socket_of: str, swap_rate: str = "100MiB") -> IdleQemu:
        disk = {"driver": "nbd", "node-name": "swap", "server": {"type": "unix", "path": self.uris[socket_of].partition("socket=")[2]},
                "export": f"tierswap={named},size={16 * MIB},quota={4 * MIB}", "discard": "unmap"}
        options = "-name", "web", "-m", 16, "-blockdev", json.dumps(disk), "-device", "virtio-blk-pci,id=disk,drive=swap"
        return self.enterContext(IdleQemu(self.cluster, [EMULATOR, *options], SWAP_RATE=swap_rate))

    def first_rate_after(self, domain: IdleQemu) -> int:
        domain.process.communicate('{"execute": "qmp_capabilities"}{"execute": "quit"}', PATIENCE_S)
        return int(self.cluster.vm("first")["swap_rate_bytes"])

    def check_forced_removal(self, restarts_daemon: bool) -> None:
        holder, neighbour = self.start("first", "first"), self.start("second", "second")
        for qemu in holder, neighbour:
            qemu.monitor("query-status")
        if restarts_daemon:
            self.cluster.crash("host/0")
            self.cluster.wait_healthy()
        self.cluster.command("vm", "rm", "first", "--force")
        self.assertEqual(holder.process.wait(PATIENCE_S), -signal.SIGKILL)
        neighbour.monitor("query-status")

    def test_a_forced_removal_ends_it(self) -> None:
        self.check_forced_removal(restarts_daemon=False)

    def test_also_if_it_has_not_connected_since_a_restart(self) -> None:
        self.check_forced_removal(restarts_daemon=True)

    def test_but_not_once_it_has_closed_the_disk(self) -> None:
        qemu = self.start("first", "first")
        qemu.monitor("device_del", id="disk")
        qemu.monitor("system_reset")  # There is no guest to release the device.
        wait_until(lambda: not any(it.get("inserted") for it in qemu.monitor("query-block")), "the device to go")
        qemu.monitor("blockdev-del", **{"node-name": "swap"})
        self.assertIn("holds its disk", self.cluster.command("vm", "rm", "first", check=False).stderr)
        self.cluster.command("vm", "rm", "first", "--force")
        qemu.monitor("query-status")

    def test_it_sets_the_swap_rate_of_its_own_vm_only(self) -> None:
        with self.subTest("the other VM is unused"):
            self.assertEqual(self.first_rate_after(self.start("first", "second", "1MiB")), 100 * MIB)
        with self.subTest("a tool uses it"), NbdClient(self.uris["first"]):
            self.assertEqual(self.first_rate_after(self.start("first", "first", "2MiB")), 100 * MIB)
        self.start("first", "first", "50MiB").monitor("query-status")
        self.assertEqual(self.first_rate_after(self.start("first", "second", "3MiB")), 50 * MIB)

    @known_bug("Y5", "slots that were freed during the copy are still charged")
    def test_freed_slots_give_quota_back_while_the_disk_is_copied(self) -> None:
        qemu = self.start("first", "first")

        def used_after_freeing() -> int:
            for command in "write -P 7 0 1M", "discard 0 1M":
                qemu.monitor("human-monitor-command", **{"command-line": f'qemu-io -d disk/virtio-backend "{command} -q"'})
            return int(self.cluster.vm("first")["used_bytes"])

        self.assertEqual(used_after_freeing(), 0)
        qemu.monitor("blockdev-add", driver="null-co", size=16 * MIB, **{"node-name": "copy"})
        qemu.monitor("blockdev-mirror", device="swap", target="copy", sync="full", **{"job-id": "move"})
        self.assertEqual(used_after_freeing(), 0, "slots that were freed during the copy are still charged")


if __name__ == "__main__":
    unittest.main()
