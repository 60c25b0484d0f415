"""`tierswap qemu`, through dpkg's upgrades and removals. All of it happens in a root folder of the test's own."""

import os
import re
import shutil
import unittest
from pathlib import Path

from tests.harness.idle_qemu import QEMU
from tests.harness.processes import ROOT, TIERSWAP, run, tierswap
from tests.harness.scratch import scratch_folder

FIELDS = "Architecture: all\nMaintainer: test\nDescription: test\n"


@unittest.skipIf(os.geteuid() != 0, "only root may run dpkg")
class Switch(unittest.TestCase):
    def setUp(self) -> None:
        self.scratch = self.enterContext(scratch_folder())
        self.root = self.scratch / "root"
        (self.root / "var/lib/dpkg").mkdir(parents=True)
        self.qemu = self.root / "usr/bin" / QEMU
        self.stock = self.qemu.with_name(f"{QEMU}.stock")

    def dpkg(self, *arguments: object) -> None:
        run("dpkg", f"--root={self.root}", f"--log={self.scratch}/log", "--force-script-chrootless", *arguments)

    def install_qemu(self, version: int) -> bytes:
        """Its program is `cat`, with the version at its end. Returns that."""
        tree = self.scratch / f"qemu{version}"
        (tree / "usr/bin").mkdir(parents=True)
        (tree / "DEBIAN").mkdir(mode=0o755)
        (tree / "DEBIAN/control").write_text(f"Package: qemu\nVersion: {version}\n{FIELDS}")
        program = Path(shutil.copy("/bin/cat", tree / "usr/bin" / QEMU))
        program.write_bytes(program.read_bytes() + bytes([version]))
        (tree / "usr/bin/kvm").symlink_to(QEMU)
        run("dpkg-deb", "--build", tree)
        self.dpkg("--install", f"{tree}.deb")
        return program.read_bytes()

    def install_with_its_libraries(self, package: Path) -> None:
        """They are the machine's, so dpkg is only told of them."""
        names = re.findall(r"(?:^|, )([^\s,]+)", run("dpkg-deb", "--field", package, "Depends").stdout)
        with open(self.root / "var/lib/dpkg/status", "a") as status:
            for name in names:
                status.write(f"\nPackage: {name}\nStatus: install ok installed\nVersion: 99:0\n{FIELDS}")
        self.dpkg("--install", package)

    def switch(self, verb: str) -> str:
        return str(tierswap("qemu", verb, "--root", self.root).stdout)

    def test_it_outlasts_an_upgrade_of_qemu_and_never_leaves_the_machine_without_one(self) -> None:
        first = self.install_qemu(1)
        self.assertIn("install the package", tierswap("qemu", "enable", "--root", self.root, check=False).stderr)
        run(ROOT / "packaging/make-deb", Path(TIERSWAP).parent, self.scratch)
        self.install_with_its_libraries(*self.scratch.glob("tierswap_*.deb"))
        local_rules = self.root / "etc/apparmor.d/local/abstractions/libvirt-qemu"
        (self.root / "etc/apparmor.d/abstractions/libvirt-qemu").write_text("#include <local/abstractions/libvirt-qemu>\n")
        for verb in "disable", "enable", "enable", "disable", "disable":
            self.switch(verb)
            self.assertIn(f"{verb}d:", self.switch("status"))
        self.assertEqual((self.qemu.read_bytes(), self.stock.exists()), (first, False))
        self.assertEqual(local_rules.read_text().count("libvirt-qemu.d/tierswap"), 1)

        self.switch("enable")
        probed = self.qemu.stat().st_ctime_ns
        second = self.install_qemu(2)
        self.assertEqual((self.qemu.readlink().name, self.stock.read_bytes()), ("tierswap-qemu", second))
        self.assertNotEqual(self.qemu.stat().st_ctime_ns, probed, "libvirt would keep what it knows of the old QEMU")
        kvm = self.qemu.with_name("kvm")
        self.assertEqual(run(kvm, "/proc/self/comm", "/proc/self/cmdline").stdout, f"kvm\n{kvm}\0/proc/self/comm\0/proc/self/cmdline\0")

        self.dpkg("--remove", "tierswap")
        self.assertEqual((self.qemu.read_bytes(), self.stock.exists()), (second, False))
        self.assertEqual(self.install_qemu(3), self.qemu.read_bytes())


if __name__ == "__main__":
    unittest.main()
