"""A virtual machine looks like its clones, so it needs an order where a physical one does not."""

import os
import re
import subprocess
import unittest
from collections.abc import Callable

from tests.harness.processes import RECOVERY_S, TIERSWAP, run
from tests.recovery import host_start_test
from tests.recovery.host_start_test import HOST

AS_MACHINE = """mount --bind "$0/class" /sys/class && mount --bind "$0/cpuinfo" /proc/cpuinfo &&
    mount --bind "$0/boot" /proc/sys/kernel/random/boot_id && exec "$@" """
VIRTUAL, PHYSICAL = "fpu hypervisor", "fpu"
POOL_NODE = "pool/1"


@unittest.skipIf(os.geteuid() != 0 or run("unshare", "--mount", "true", check=False).returncode, "mounts are not allowed")
class OneImage(host_start_test.HostStart):
    def setUp(self) -> None:
        self.start(64, pool_nodes=3, host_nvm="16MiB", pool_node_nvm="16MiB")
        self.plain = {name: self.cluster.node(name).argv for name in (HOST, POOL_NODE)}

    def in_boot(self, boot: int, flags: str, argv: list[str]) -> list[str]:
        """Every machine has the same board."""
        machine = self.cluster.scratch / f"boot-{boot}"
        (machine / "class/dmi/id").mkdir(parents=True, exist_ok=True)
        (machine / "class/dmi/id/product_uuid").write_text("board")
        (machine / "cpuinfo").write_text(f"flags\t\t: {flags}\n")
        (machine / "boot").write_text(str(boot))
        return ["unshare", "--mount", "sh", "-c", AS_MACHINE, str(machine), *argv]

    def reboot(self, name: str, boot: int, flags: str, *losses: Callable[[str], None]) -> None:
        self.cluster.nodes[name]["argv"] = self.in_boot(boot, flags, self.plain[name])
        self.cluster.crash(name, self.cluster.forget_uptime, *losses)

    def assert_refused(self, argv: list[str], words: str) -> None:
        try:
            self.assertRegex(run(*argv, check=False, timeout=RECOVERY_S).stderr, f"{words}.*--take-over")
        except subprocess.TimeoutExpired:
            self.fail("the clone runs")

    def test_a_hosts_clone_on_an_empty_disk_costs_the_original_nothing(self) -> None:
        self.cluster.kill(HOST)
        node = self.cluster.node(HOST)
        own_disk = node.data.rename(self.cluster.scratch / "own")
        node.data.mkdir(0o700)
        self.assert_refused(self.in_boot(2, VIRTUAL, self.plain[HOST]), "may be a clone")
        self.cluster.roll_back(HOST, own_disk)
        self.cluster.restart(HOST)
        self.assertEqual(set(self.versions()), {1})

    def test_a_pool_nodes_clone_is_refused_though_its_disk_is_current(self) -> None:
        self.reboot(POOL_NODE, 1, VIRTUAL)
        config = self.cluster.config(POOL_NODE)
        clone = config.with_name("clone.toml")
        clone.write_text(re.sub(r'(?m)^((?:listen|advertise) = ")127\.0\.0\.1', r"\g<1>127.0.0.2", config.read_text()))
        self.cluster.kill(POOL_NODE)
        self.cluster.forget_uptime(POOL_NODE)
        self.assert_refused(self.in_boot(2, VIRTUAL, [TIERSWAP, "pool-node", "--config", str(clone)]), "last ran at")

    def test_a_physical_pool_node_gets_a_new_drive_without_an_order(self) -> None:
        self.reboot(POOL_NODE, 1, PHYSICAL)
        self.reboot(POOL_NODE, 2, PHYSICAL, self.cluster.wipe)
        self.assertEqual(set(self.versions()), {1})


if __name__ == "__main__":
    unittest.main()
