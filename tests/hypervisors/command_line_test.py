"""However a guest is started, it is paged or refused, and QEMU gets its arguments as they were typed."""

import os
import shutil
import socket
import sys
import time
import unittest

from tests.harness.cluster import Cluster
from tests.harness.idle_qemu import EMULATOR, QEMU, IdleQemu
from tests.harness.processes import TIERSWAP, run, wait_until

MIB = 1 << 20
RUN = TIERSWAP, "run", "vm", "--resident", "96MiB", "--", QEMU


class CommandLineTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(etcd_nodes=1, host_nvm="512MiB"))
        self.cluster.add_vm("vm", size="256MiB")

    def start(self, *command: object) -> IdleQemu:
        return self.enterContext(IdleQemu(self.cluster, command))


class UnpagedTest(CommandLineTest):
    def behind(self, script: str) -> IdleQemu:
        """Starts a domain on a machine whose QEMU is this script."""
        wrapper = self.cluster.scratch / QEMU
        wrapper.write_text("#!/bin/sh\n" + script.replace("QEMU", str(shutil.which(QEMU))))
        wrapper.chmod(0o755)
        return self.start("env", f"PATH={wrapper.parent}:{os.environ['PATH']}", EMULATOR, "-name", "web", "-m", 128)

    def test_ram_that_is_a_property_of_the_machine_is_paged(self) -> None:
        self.assertEqual(self.start(*RUN, "-machine", "memory.size=256M", "-device", "VGA,vgamem_mb=128,romfile=").paged_bytes(), 256 * MIB)

    def test_ram_that_the_launcher_has_misread_is_refused(self) -> None:
        self.assertIn("256 MiB that its options do not show", self.behind('exec QEMU "$@" -m 256 -device VGA,vgamem_mb=128,romfile=').refusal())

    def test_a_domain_starts_only_with_the_library(self) -> None:
        self.assertIn("has not loaded libtierswap-preload.so", self.behind('exec env -u LD_PRELOAD QEMU "$@"').refusal())
        self.assertEqual(self.behind('exec QEMU "$@"').paged_bytes(), 128 * MIB)

    def test_a_folder_that_nothing_can_be_preloaded_from_is_named(self) -> None:
        (folder := self.cluster.scratch / "my programs").mkdir()
        for file in EMULATOR, EMULATOR.with_name("libtierswap-preload.so"):
            shutil.copy(file, folder)
        self.assertIn("no space, colon", self.start(folder / EMULATOR.name, "-name", "web").refusal())

    def test_a_guest_without_a_name_is_not_taken_for_a_question(self) -> None:
        self.assertIn("needs a -name", self.start(EMULATOR).refusal())
        self.start(EMULATOR, "-machine", "none,accel=tcg").quit()
        self.assertIn("QEMU", run(EMULATOR, "--version").stdout)
        self.assertIn("q35", run(EMULATOR, "-machine", "help").stdout)


class ArgumentTest(CommandLineTest):
    def test_brackets_stay(self) -> None:
        qemu = self.start(*RUN, "-name", "[a,,b]")
        self.assertEqual(qemu.monitor("query-name"), {"name": "[a,b]"})

    def test_a_configuration_file_counts_like_options(self) -> None:
        file = self.cluster.scratch / "q35.cfg"
        file.write_text('# USB\n[device "usb"]\n  driver = "ich9-usb-ehci1"\n\n[memory]\n  size = "192"\n')
        qemu = self.start(*RUN, "-M", "q35", "-m", 64, "-readconfig", file)
        self.assertEqual(qemu.paged_bytes(), 192 * MIB)
        qemu.quit()
        file.write_text('[device]\n  driver = "vfio-pci"\n')
        self.assertIn("vfio-pci cannot be used", self.start(*RUN, "-readconfig", file).refusal())

    def test_the_loss_of_ksm_is_mentioned(self) -> None:
        self.assertIn("KSM", self.start(*RUN, "-machine", "mem-merge=on").quit())
        self.assertEqual(self.start(*RUN, "-machine", "mem-merge=off").quit(), "")

    def test_a_child_without_the_library_can_read(self) -> None:
        qemu = self.start(*RUN, "-m", 128)
        qemu.monitor("migrate", uri=f"exec:env -i {sys.executable} -c 'import os\nwhile os.readv(0, [bytearray(65536)]): pass'")
        wait_until(lambda: qemu.monitor("query-migrate")["status"] in ("completed", "failed"), "the save")
        self.assertEqual(qemu.monitor("query-migrate")["status"], "completed")


class SlowStartTest(CommandLineTest):
    def test_qemu_may_wait_for_the_client_of_its_console(self) -> None:
        console = self.cluster.scratch / "console"
        qemu = self.start(*RUN, "-m", 128, "-serial", f"unix:{console},server=on")
        time.sleep(33)
        with socket.socket(socket.AF_UNIX) as client:
            client.connect(str(console))
            self.assertEqual(qemu.paged_bytes(), 128 * MIB)


if __name__ == "__main__":
    unittest.main()
