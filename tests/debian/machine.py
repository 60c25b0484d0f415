"""A whole Debian in an emulated machine, which has systemd, AppArmor and KVM, and no network."""

import contextlib
import socket
import subprocess
import time
from pathlib import Path

from tests.harness.linux_guest import Console
from tests.harness.processes import PATIENCE_S, run, wait_until
from tests.kernels.boot import KERNEL_OPTIONS

SLOW_S = 15 * PATIENCE_S  # For one step of an emulated processor.
ROOT_BYTES, DRIVE_BYTES, RAM_MIB = 4 << 30, 512 << 20, 2048
SHELL_PORT = "ttyS1"
SYSTEMD_OPTIONS = f"systemd.debug_shell={SHELL_PORT} systemd.default_timeout_start_sec={SLOW_S}"
SYSTEMD_OPTIONS += " systemd.mask=serial-getty@ttyS0.service systemd.mask=e2scrub_reap.service"


class Shell(Console):
    def answers(self) -> bool:
        """What is typed before the shell has opened its port is lost, so any rest of this line must be harmless."""
        self.type("expr 4000 + 242")
        with contextlib.suppress(AssertionError):
            return bool(self.expect("4242", 5))
        return False

    def run(self, command: str) -> tuple[int, str]:
        """Returns its exit status and all its output."""
        print(time.strftime("%T"), command[:120], flush=True)
        self.type(f"({command}) </dev/null >/run/output 2>&1; status=$?; echo '<<<'; cat /run/output; echo \">>> $status\"")
        self.expect("<<<", SLOW_S)
        first = self._seen
        status = self.expect(">>> ", SLOW_S).split()[-1]
        return int(status), "\n".join(self._lines[first:self._seen - 1])


class Machine:
    """Use it in a `with` block. Its disk is a copy of the folder `system`, and it has two blank NVMe drives.
    Its disk /dev/vdb holds a tar archive of the package."""

    def __init__(self, system: Path, package: Path, scratch: Path) -> None:
        self._system, self._scratch = system, scratch
        self._running = contextlib.ExitStack()
        self.drives = ["first", "second"]  # Their serial numbers, in the order in which the next boot finds them.
        run("/sbin/mkfs.ext4", "-d", system, scratch / "root", f"{ROOT_BYTES >> 20}M")
        run("tar", "-cf", scratch / "files", "-C", package.parent, package.name)
        for name in self.drives:
            run("truncate", "--size", DRIVE_BYTES, scratch / name)

    def __enter__(self) -> "Machine":
        return self

    def __exit__(self, *_: object) -> None:
        self.cut_power()

    def boot(self) -> None:
        """Emulated, an idle etcd member takes half a processor. So it has three, and no guest may run under its KVM: see tests/kernels/boot.py."""
        argv = ["qemu-system-x86_64", "-accel", "tcg", "-cpu", "max", "-smp", "3", "-m", str(RAM_MIB), "-nodefaults", "-no-reboot",
                "-display", "none", "-kernel", f"{self._system}/vmlinuz", "-initrd", f"{self._system}/initrd.img",
                "-append", f"root=/dev/vda rw {KERNEL_OPTIONS} {SYSTEMD_OPTIONS}", "-device", "virtio-rng",
                "-chardev", f"file,id=log,path={self._scratch}/console.log,append=on", "-serial", "chardev:log",
                "-serial", f"unix:{self._scratch / SHELL_PORT},server=on,wait=off"]
        for name in "root", "files":
            argv += ["-drive", f"file={self._scratch / name},format=raw,if=virtio,cache=unsafe"]
        for name in self.drives:
            argv += ["-drive", f"file={self._scratch / name},format=raw,if=none,cache=unsafe,id={name}", "-device", f"nvme,drive={name},serial={name}"]
        self._qemu = subprocess.Popen(argv, stdin=subprocess.DEVNULL)
        line = self._running.enter_context(socket.socket(socket.AF_UNIX))
        wait_until(lambda: line.connect_ex(str(self._scratch / SHELL_PORT)) == 0, "QEMU to listen")
        self._shell = Shell(self._running.enter_context(line.makefile("r", errors="replace")), self._running.enter_context(line.makefile("w")))
        wait_until(self._shell.answers, "the machine's shell", SLOW_S)
        self._shell.type("stty -echo; PS1=; bind 'set enable-bracketed-paste off'; export SYSTEMD_PAGER= TERM=dumb; expr 4000 + 343")
        self._shell.expect("4343", SLOW_S)
        self.run("echo 1 | tee /sys/devices/system/cpu/cpu[1-9]/online")
        self.run("until systemctl is-system-running --wait | grep -E 'running|degraded'; do sleep 1; done")

    def cut_power(self) -> None:
        if hasattr(self, "_qemu"):
            self._qemu.kill()
            self._qemu.wait()
        self._running.close()

    def reboot(self) -> None:
        self._shell.type("systemctl reboot")
        self._qemu.wait(SLOW_S)
        self._running.close()
        self.boot()

    def run(self, command: str) -> str:
        status, output = self._shell.run(command)
        assert status == 0, f"`{command}` exited with {status}:\n{output}\n{self._shell.run('journalctl --boot --lines=60')[1]}"
        return output

    def refusal(self, command: str) -> str:
        status, output = self._shell.run(command)
        assert status != 0, f"`{command}` has succeeded:\n{output}"
        return output
