"""libvirt's domains with real models of processors, under `tierswap qemu enable`. It needs a KVM that offers SVM."""

import os
import shutil
import unittest
from pathlib import Path
from unittest import mock

from tests.harness.idle_qemu import EMULATOR, QEMU
from tests.harness.libvirt_host import LibvirtHost
from tests.harness.releases import program_of
from tests.hypervisors.libvirt_test import LibvirtTest

REQUIRED = "".join(f"<feature policy='require' name='{name}'/>" for name in ("svm", "npt", "x2apic", "hypervisor", "lahf_lm"))
WITH_SVM = f"<model>qemu64</model>{REQUIRED}"


class RealProcessors(LibvirtTest):
    """The guests stay paused. libvirt compares each QEMU's processor with its record all the same."""

    hosts = 2
    options = {"pool_nodes": 0}

    def setUp(self) -> None:
        os.chmod("/dev/kvm", 0o666)
        for folder in "cache", "lib", "log":
            os.makedirs(f"/var/{folder}", exist_ok=True)
        self.enterContext(mock.patch.dict(os.environ, WITH_KVM="yes"))
        super().setUp()
        (self.public / QEMU).symlink_to("tierswap-qemu")
        (self.public / f"{QEMU}.stock").symlink_to(str(shutil.which(QEMU)))

    def install(self, build: Path) -> None:
        for name in "tierswap-qemu", "libtierswap-preload.so":
            (self.public / name).unlink()
            os.chmod(shutil.copy(build / name, self.public), 0o755)

    def boot(self, processor: str) -> None:
        file = self.cluster.scratch / "web.xml"
        file.write_text(f"""<domain type='kvm'><name>web</name><memory unit='MiB'>64</memory><os><type machine='pc'>hvm</type></os>{processor}
                            <devices><emulator>{self.public / QEMU}</emulator></devices></domain>""")
        self.libvirt.virsh("define", file)
        self.libvirt.virsh("start", "--paused", "web")

    def is_paged(self, machine: LibvirtHost) -> bool:
        has_svm = machine.virsh("qemu-monitor-command", "web", "--hmp", "qom-get /machine/unattached/device[0] svm").stdout.strip() == "true"
        is_paged = "tierswap-guest" in (machine.process_of("web") / "maps").read_text()
        self.assertNotEqual(has_svm, is_paged, machine.log_of("web"))
        return is_paged

    def restore_and_migrate(self) -> list[bool]:
        """Returns whether it is paged at first, and after each."""
        source, target = self.machines
        paged = [self.is_paged(source)]
        source.virsh("managedsave", "web")
        source.virsh("start", "--paused", "web")
        paged.append(self.is_paged(source))
        self.migrate(source, target, "--unsafe")
        return [*paged, self.is_paged(target)]

    def test_the_hosts_model_is_paged_throughout(self) -> None:
        self.boot("<cpu mode='host-model'/>")
        self.assertEqual(self.restore_and_migrate(), [True, True, True])

    def test_a_checked_model_keeps_its_features_unpaged(self) -> None:
        self.boot(f"<cpu mode='custom' check='full'>{WITH_SVM}</cpu>")
        self.assertEqual(self.restore_and_migrate(), [False, False, False])

    def test_the_hosts_own_processor_is_paged_until_it_is_restored(self) -> None:
        self.boot("<cpu mode='host-passthrough'/>")
        self.assertEqual(self.restore_and_migrate(), [True, False, False])

    def test_one_from_which_an_earlier_release_has_hidden_svm_is_not_stranded(self) -> None:
        self.install(Path(program_of("0.4.0")).parent)
        self.boot(f"<cpu mode='custom' check='none'>{WITH_SVM}</cpu>")
        self.assertRegex(self.libvirt.virsh("dumpxml", "web").stdout, "(?s)'disable' name='svm'.*'require' name='npt'")
        self.install(EMULATOR.parent)
        self.assertEqual(self.restore_and_migrate(), [True, True, True])


if __name__ == "__main__":
    unittest.main()
