"""Two machines from one image run a host in turn. Only their hardware and their boots differ."""

import os
import unittest

from tests.harness.processes import RECOVERY_S, run
from tests.recovery import host_start_test
from tests.recovery.host_start_test import HOST

AS_MACHINE = 'mount --bind "$0/class" /sys/class && mount --bind "$0/boot" /proc/sys/kernel/random/boot_id && exec "$@"'


@unittest.skipIf(os.geteuid() != 0 or run("unshare", "--mount", "true", check=False).returncode, "mounts are not allowed")
class Clones(host_start_test.HostStart):
    def command_on(self, board: str, boot: str) -> list[str]:
        machine = self.cluster.scratch / board
        (machine / "class/dmi/id").mkdir(parents=True)
        (machine / "class/dmi/id/product_uuid").write_text(board)
        (machine / "boot").write_text(boot)
        return ["unshare", "--mount", "sh", "-c", AS_MACHINE, str(machine), *self.cluster.node(HOST).argv]

    def test_the_replaced_one_is_refused_while_its_successor_is_down(self) -> None:
        self.start(64, pool_nodes=3, host_nvm="16MiB", pool_node_nvm="16MiB")
        cluster = self.cluster
        rebooted_first, first_disk = self.command_on("first", "3"), cluster.snapshot(HOST)
        cluster.nodes[HOST]["argv"] = self.command_on("second", "2")
        cluster.crash(HOST)
        self.write_all(2)
        cluster.kill(HOST)

        node = cluster.node(HOST)
        second_disk = node.data.rename(cluster.scratch / "second-disk")
        os.rename(first_disk, node.data)
        cluster.forget_uptime(HOST)
        self.assertIn("this machine was replaced", run(*rebooted_first, check=False, timeout=RECOVERY_S).stderr)

        cluster.roll_back(HOST, second_disk)
        cluster.restart(HOST)
        self.assertEqual(set(self.versions()), {2})


if __name__ == "__main__":
    unittest.main()
