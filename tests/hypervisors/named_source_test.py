"""A guest that `tierswap run` has paged with the host's processor migrates, if --from names its source."""

import unittest

from tests.harness.bare_guests import UUID
from tests.harness.cluster import Cluster
from tests.harness.idle_qemu import QEMU, IdleQemu
from tests.harness.processes import TIERSWAP
from tests.harness.releases import program_of

# The launcher goes by the first accelerator, and QEMU takes the second where it has no KVM.
MACHINE = QEMU, "-accel", "kvm", "-accel", "tcg", "-cpu", "max", "-m", 32, *UUID


class NamedSource(unittest.TestCase):
    def check_target_on(self, host: int) -> None:
        cluster = self.enterContext(Cluster(hosts=host + 1, etcd_nodes=1))
        cluster.add_vm("source", size="32MiB")
        cluster.add_vm("target", size="32MiB", host=host)
        where = "--cluster", cluster.dir, "--resident", "16MiB", "--", *MACHINE
        self.assertGreater(self.enterContext(IdleQemu(cluster, [TIERSWAP, "run", "source", *where])).paged_bytes(), 0)
        target = self.enterContext(IdleQemu(cluster, [TIERSWAP, "run", "target", "--from", "source", *where, "-incoming", "defer"]))
        self.assertEqual(target.monitor("query-status")["status"], "inmigrate")

    def test_on_the_same_host(self) -> None:
        self.check_target_on(0)

    def test_on_another_host_of_the_same_folder(self) -> None:
        self.check_target_on(1)


class SourceOfTheFourthRelease(unittest.TestCase):
    """Only the target's host has been upgraded."""

    def start_source(self, *wrapper: str) -> IdleQemu:
        earlier = program_of("0.4.0")
        self.cluster = cluster = self.enterContext(Cluster(program=earlier, hosts=2, etcd_nodes=1))
        cluster.add_vm("source", size="32MiB")
        cluster.add_vm("target", size="32MiB", host=1)
        cluster.kill("host/1")
        cluster.nodes["host/1"]["argv"][0] = TIERSWAP
        cluster.restart("host/1")
        where = "--cluster", cluster.dir, "--resident", "16MiB", "--"
        self.target = [TIERSWAP, "run", "target", "--from", "source", *where, *MACHINE, "-incoming", "defer"]
        return self.enterContext(IdleQemu(cluster, [earlier, "run", "source", *where, *wrapper, *MACHINE]))

    def test_a_paged_guest_may_come(self) -> None:
        self.assertGreater(self.start_source().paged_bytes(), 0)
        self.assertEqual(self.enterContext(IdleQemu(self.cluster, self.target)).monitor("query-status")["status"], "inmigrate")

    def test_one_that_has_only_been_given_a_vm_may_not(self) -> None:
        self.assertEqual(self.start_source("env", "-u", "LD_PRELOAD").paged_bytes(), 0)
        self.assertIn("may have nested virtualization", self.enterContext(IdleQemu(self.cluster, self.target)).refusal())


if __name__ == "__main__":
    unittest.main()
