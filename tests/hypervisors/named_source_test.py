"""A guest that `tierswap run` has paged with the host's processor migrates, if --from names its source."""

import unittest

from tests.harness.bare_guests import UUID
from tests.harness.cluster import Cluster
from tests.harness.idle_qemu import QEMU, IdleQemu
from tests.harness.processes import TIERSWAP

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


if __name__ == "__main__":
    unittest.main()
