"""A root folder in which `tierswap qemu enable` has run. The machine's own QEMU is never touched."""

import shutil
from pathlib import Path

from tests.harness.idle_qemu import EMULATOR, QEMU
from tests.harness.processes import tierswap


def switched_root(root: Path, qemu: Path) -> Path:
    """Lays the programs out as the packages do, with a copy of `qemu`. Returns its /usr."""
    usr = root / "usr"
    for folder in "bin", "lib/tierswap", "../var/lib/dpkg":
        (usr / folder).mkdir(parents=True)
    shutil.copy(qemu, usr / "bin" / QEMU)
    (usr / "bin/kvm").symlink_to(QEMU)
    shutil.copy(EMULATOR, usr / "bin")
    shutil.copy(EMULATOR.with_name("libtierswap-preload.so"), usr / "lib/tierswap")
    for path in root, *root.rglob("*"):
        path.chmod(0o755)
    tierswap("qemu", "enable", "--root", root)
    return usr


def laid_over_usr(usr: Path) -> list[str]:
    """The start of a command that sees those files in /usr, in a mount namespace of its own."""
    return ["unshare", "--mount", "sh", "-ec", 'mount -t overlay -o "ro,lowerdir=$0:/usr" overlay /usr; exec "$@"', str(usr)]
