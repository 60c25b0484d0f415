"""The runbook's steps for moving a host, and what the former machine can do afterwards."""

import os
import subprocess
import unittest

from tests.harness.node import Node, copy_folder
from tests.harness.processes import RECOVERY_S, run, wait_until
from tests.operations.operator_test import fetch
from tests.recovery import host_start_test
from tests.recovery.host_start_test import HOST
from tests.recovery.late_restore_test import LEASE_WAIT_S

IN_BOOT = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'


class Move(host_start_test.HostStart):
    def copy_machine(self, name: str) -> Node:
        """The host's config, keys, notes and disk as they are now, in folders of their own."""
        folder = self.cluster.config(HOST).parent
        copy_folder(folder, self.cluster.scratch / name)
        copy_folder(self.cluster.nodes[HOST]["data"], data := self.cluster.scratch / f"{name}-disk")
        entry = self.cluster.nodes[HOST]
        argv = [*entry["argv"][:-1], str(self.cluster.scratch / name / self.cluster.config(HOST).name)]
        machine = Node(entry | {"name": HOST, "argv": argv, "data": data, "log": self.cluster.scratch / f"{name}.log"})
        machine.configure(data=str(data), runtime=str(self.cluster.node(HOST).configured_path("runtime").resolve()))
        return machine

    def run_on(self, argv: list[str], *flags: str) -> None:
        self.cluster.nodes[HOST]["argv"] = argv
        self.cluster.restart(HOST, extra=flags)
        self.cluster.wait_healthy(LEASE_WAIT_S + RECOVERY_S)

    def power_off(self, name: str) -> None:
        self.cluster.kill(name)
        self.cluster.forget_uptime(name)


class HostWithoutAPool(Move):
    def test_its_former_machine_is_shut_out_though_etcd_forgets_the_move(self) -> None:
        self.start(64, pool_nodes=0, host_nvm="16MiB")
        cluster = self.cluster
        self.power_off(HOST)
        former, etcd_before = self.copy_machine("former"), cluster.snapshot("etcd/0")
        successor = cluster.node(HOST)
        successor.configure(runtime=str(cluster.scratch / "other-run"), sockets=str(cluster.dir / "run/host0"))

        with successor.spawn("--take-over") as unrevoked:
            try:
                self.assertNotEqual(unrevoked.wait(RECOVERY_S), 0)
            except subprocess.TimeoutExpired:
                unrevoked.kill()
                self.fail("it takes over with the former machine's key")
        self.assertIn("tierswap keys revoke host/0 --force", successor.log.read_text())
        cluster.command("keys", "revoke", HOST, "--force")
        self.run_on(successor.argv, "--take-over")
        self.assertEqual(set(self.versions()), {1})
        self.write_all(2)
        cluster.kill(HOST)

        self.power_off("etcd/0")
        cluster.roll_back("etcd/0", etcd_before)
        cluster.restart("etcd/0")
        wait_until(lambda: "ETCD_DOWN" not in str(cluster.status()["problems"]), cluster.logs, RECOVERY_S)
        former.start()
        self.addCleanup(former.kill)
        # One that etcd still listened to would serve within 10 s.
        self.assertTrue(former.alive(within_s=20))
        self.assertIsNone(self.try_connect())
        wait_until(lambda: "waiting for etcd, to confirm" in str(fetch(former.setting("metrics"), "/health")), former.log.read_text, RECOVERY_S)


@unittest.skipIf(os.geteuid() != 0 or run("unshare", "--mount", "true", check=False).returncode, "mounts are not allowed")
class ExactClone(Move):
    def in_boot(self, boot: str, machine: Node) -> list[str]:
        (file := self.cluster.scratch / f"boot-{boot}").write_text(boot)
        return ["unshare", "--mount", "sh", "-c", IN_BOOT, str(file), *machine.argv]

    def test_the_replaced_machine_is_refused_while_its_clone_is_down(self) -> None:
        self.start(64, pool_nodes=3, host_nvm="16MiB", pool_node_nvm="16MiB")
        self.power_off(HOST)
        first, clone = self.cluster.node(HOST), self.copy_machine("clone")
        self.run_on(self.in_boot("2", clone))
        self.write_all(2)
        self.power_off(HOST)

        self.assertIn("this machine was replaced", run(*self.in_boot("3", first), check=False, timeout=RECOVERY_S).stderr)
        first.wipe()
        self.assertIn("last ran on another machine", run(*self.in_boot("4", first), check=False, timeout=RECOVERY_S).stderr)
        self.run_on(self.in_boot("2", clone))
        self.assertEqual(set(self.versions()), {2})


if __name__ == "__main__":
    unittest.main()
