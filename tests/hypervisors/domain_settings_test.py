"""A domain's limits come from its XML, and follow its guest. Its VM comes and goes with it."""

import shutil
import time
import unittest
from typing import Any

from tests.harness.cluster import Cluster
from tests.harness.idle_qemu import EMULATOR, IdleQemu
from tests.harness.known_bugs import Test, known_bug
from tests.harness.processes import PATIENCE_S, run, wait_until
from tests.hypervisors.libvirt_test import MIB, PagedRamTest

VARIABLES = {"RESIDENT": "96MiB", "MIN": "80MiB", "MAX": "112MiB", "WEIGHT": "2.5", "SWAP_RATE": "200MiB"}
XML = "<qemu:commandline>" + "".join(f"<qemu:env name='TIERSWAP_{name}' value='{value}'/>" for name, value in VARIABLES.items()) + "</qemu:commandline>"
NAMED = {"resident_limit_bytes": 96 * MIB, "resident_min_bytes": 80 * MIB, "resident_max_bytes": 112 * MIB, "weight": 2.5,
         "swap_rate_bytes": 200 * MIB}
CHANGES = "--resident", "104MiB", "--min", "100MiB", "--weight", "4", "--quota", "200MiB", "--swap-rate", "300MiB"
CHANGED = {**NAMED, "resident_limit_bytes": 104 * MIB, "resident_min_bytes": 100 * MIB, "weight": 4, "quota_bytes": 200 * MIB,
           "swap_rate_bytes": 300 * MIB}


def expect_limits(cluster: Cluster, name: str, limits: dict[str, Any]) -> None:
    wait_until(lambda: limits.items() <= cluster.vm(name).items(), lambda: f"{limits} in {cluster.vm(name)}")


def fails_under_libvirt_11(test: Test) -> Test:
    is_new = shutil.which("virsh") and int(run("virsh", "--version").stdout.split(".")[0]) >= 11
    return known_bug("N3025", shows_as=f"gave up waiting for .*'resident_limit_bytes': {104 * MIB}")(test) if is_new else test


class RevertTest(PagedRamTest):
    @fails_under_libvirt_11
    def test_a_domain_keeps_running_and_keeps_its_limits_although_its_host_drains(self) -> None:
        image = self.public / "disk.qcow2"
        run("qemu-img", "create", "-f", "qcow2", image, "16M")
        disk = f"<disk type='file'><driver name='qemu' type='qcow2'/><source file='{image}'/><target dev='vda' bus='virtio'/></disk>"
        self.libvirt.define("web", 288, self.emulator + disk, XML)
        self.libvirt.define("new", 64, self.emulator)
        self.libvirt.virsh("start", "web")
        expect_limits(self.cluster, "web@0", NAMED)
        self.libvirt.virsh("snapshot-create-as", "web", "early")
        self.cluster.command("vm", "set", "web@0", *CHANGES)
        self.cluster.crash("host/0")
        self.cluster.command("host", "drain", "0")
        self.assertIn("is draining", self.refusal_to_start("new"))
        self.libvirt.virsh("snapshot-revert", "web", "early")
        self.assertIn("running", self.libvirt.virsh("domstate", "web").stdout)
        expect_limits(self.cluster, "web@0", CHANGED)

        self.libvirt.virsh("managedsave", "web")
        wait_until(lambda: not self.vms(), "the VM to be removed")
        self.libvirt.virsh("start", "web")
        expect_limits(self.cluster, "web@0", CHANGED)

        self.libvirt.virsh("destroy", "web")
        self.libvirt.virsh("start", "web")
        expect_limits(self.cluster, "web@0", NAMED)


class VariablesTest(PagedRamTest):
    def test_a_misspelt_limit_is_refused_and_a_rate_may_name_its_unit(self) -> None:
        self.libvirt.define("typo", 288, self.emulator, XML.replace("SWAP_RATE", "SWAPRATE"))
        self.assertRegex(self.refusal_to_start("typo"), "TIERSWAP_SWAPRATE.*TIERSWAP_SWAP_RATE")
        self.libvirt.define("web", 288, self.emulator, XML.replace("200MiB", "200MiB/s"))
        self.libvirt.virsh("start", "--paused", "web")
        expect_limits(self.cluster, "web@0", NAMED)


class MovingLimitsTest(PagedRamTest):
    hosts = 2

    def test_they_follow_the_guest_but_not_to_a_draining_host(self) -> None:
        first, second = self.machines
        first.define("web", 288, self.emulator, XML)
        first.virsh("start", "--paused", "web")
        self.cluster.command("vm", "set", "web@0", *CHANGES)
        self.migrate(first, second)
        expect_limits(self.cluster, "web@1", CHANGED)
        self.cluster.command("host", "drain", "0")
        self.assertIn("is draining", self.migrate(second, first, check=False).stderr)


class TransientVmTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(hosts=2, etcd_nodes=1))

    def start(self, *options: object, host: int = 0, **variables: str) -> IdleQemu:
        return self.enterContext(IdleQemu(self.cluster, [EMULATOR, "-name", "web", "-m", 64, *options], host, **variables))

    def test_limits_that_cannot_hold_are_refused_before_a_vm_is_added(self) -> None:
        self.assertIn("TIERSWAP_MIN: ", self.start(MIN="much").refusal())
        self.assertIn("TIERSWAP_WEIGHT: ", self.start(WEIGHT="2,5").refusal())
        self.assertIn("from 0.01 to 100", self.start(WEIGHT="1000").refusal())
        self.assertIn("between its minimum and its maximum", self.start(RESIDENT="16MiB", MIN="32MiB").refusal())
        self.assertEqual(self.cluster.served_vms(), [])

    def test_a_namesake_does_not_pass_on_its_limits(self) -> None:
        self.start("-uuid", "11111111-1111-1111-1111-111111111111").paged_bytes()
        self.cluster.command("vm", "set", "web@0", "--resident", "48MiB")
        self.start("-uuid", "22222222-2222-2222-2222-222222222222", "-incoming", "defer", host=1).paged_bytes()
        self.assertEqual(self.cluster.vm("web@1")["resident_limit_bytes"], 40 * MIB)

    def test_a_failed_start_gives_its_room_back(self) -> None:
        """Only the end of its launcher tells this VM from one whose QEMU is slow, which is kept for a minute."""
        self.assertIn("/no/disk", self.start("-drive", "file=/no/disk").refusal())
        wait_until(lambda: not self.cluster.served_vms(), "the VM to be removed", 45)

    def test_a_start_without_etcd_ends_with_the_reason(self) -> None:
        self.cluster.kill("etcd/0")
        self.assertIn("etcd", self.start().refusal(60 + PATIENCE_S).splitlines()[-1])
        waiting = self.start()
        time.sleep(2)
        self.cluster.restart("etcd/0")
        self.assertEqual(waiting.paged_bytes(), 64 * MIB)


if __name__ == "__main__":
    unittest.main()
