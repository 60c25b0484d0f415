"""A private libvirtd, which changes nothing on the machine. See packaging/trial-libvirtd."""

import os
import shutil
import socket
import subprocess
import unittest
from pathlib import Path

from tests.harness.linux_guest import FILES, KERNEL_OPTIONS, Console, make_guest
from tests.harness.processes import PATIENCE_S, ROOT, TIERSWAP, run, wait_until

NOBODY = 65534  # Within the namespaces, this is libvirt-qemu.
UNSHARE = ["unshare", "--mount", "--net", "--uts", "--pid", "--mount-proc", "--kill-child"]


def require_libvirt():
    if not shutil.which("libvirtd") or not shutil.which("virsh"):
        raise unittest.SkipTest("libvirt is not installed")
    if os.geteuid() != 0 or run(*UNSHARE, "true", check=False).returncode != 0:
        raise unittest.SkipTest("only a root that may make namespaces can run a private libvirtd")


def open_to_nobody(cluster):
    """Returns a folder from which an unprivileged QEMU can run and read tierswap and the guest."""
    make_guest()
    public = cluster.scratch / "public"
    public.mkdir()
    build = Path(TIERSWAP).parent
    for file in TIERSWAP, build / "tierswap-qemu", build / "libtierswap-preload.so", FILES / "vmlinuz", FILES / "initrd":
        os.chmod(shutil.copy(file, public), 0o755)
    for folder in cluster.scratch, public:
        folder.chmod(0o755)
    return public


class LibvirtHost:
    """The libvirtd of one of a cluster's hosts. Use it in a `with` block. `launcher` is a command that becomes the one after it."""

    def __init__(self, cluster, host, public, launcher=()):
        self._launcher = launcher
        self._root = cluster.scratch / f"machine{host}"
        self._sockets = cluster.dir / "run" / f"host{host}"
        self._public = public
        self._consoles = []
        self.run_folder = self._root / "run"
        self.uri = f"qemu+unix:///system?socket={self.run_folder}/libvirt/libvirt-sock"

    def __enter__(self):
        self._root.mkdir()
        with open(self._root / "log", "w") as log:
            self._process = subprocess.Popen([*self._launcher, ROOT / "packaging/trial-libvirtd", self._root, self._sockets], stdout=log, stderr=log)
        try:
            wait_until(lambda: self.virsh("list", check=False).returncode == 0, (self._root / "log").read_text)
            (self.run_folder / "consoles").mkdir()
            (self.run_folder / "consoles").chmod(0o777)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self._process.kill()  # Every process of the namespace ends with its first.
        self._process.wait(PATIENCE_S)
        for connection in self._consoles:
            connection.close()

    def virsh(self, *arguments, **options):
        return run("virsh", "--quiet", "--connect", self.uri, *arguments, **options)

    def define(self, name, ram_mib, devices, extra="", machine="pc"):
        """Checks the XML against libvirt's schema too."""
        file = self._root / f"{name}.xml"
        file.write_text(f"""
            <domain type='qemu' xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>
              <name>{name}</name> <memory unit='MiB'>{ram_mib}</memory> <vcpu>2</vcpu>
              <os>
                <type arch='x86_64' machine='{machine}'>hvm</type> <cmdline>{KERNEL_OPTIONS}</cmdline>
                <kernel>{self._public}/vmlinuz</kernel> <initrd>{self._public}/initrd</initrd>
              </os>
              <features><acpi/></features>
              <devices>
                <serial type='unix'><source mode='bind' path='/run/consoles/{name}'/></serial>
                {devices}
              </devices>
              {extra}
            </domain>""".strip())
        self.virsh("define", "--validate", file)

    def console(self, name):
        connection = socket.socket(socket.AF_UNIX)
        connection.connect(str(self.run_folder / "consoles" / name))
        stream = connection.makefile("r", errors="replace"), connection.makefile("w")
        self._consoles += [connection, *stream]
        return Console(*stream)

    def boot(self, name):
        self.virsh("start", "--paused", name)
        console = self.console(name)
        self.virsh("resume", name)
        console.expect("is up")
        return console

    def log_of(self, name):
        """What the domain's QEMUs have written, through all its starts."""
        log = self._root / f"var/log/libvirt/qemu/{name}.log"
        return log.read_text() if log.exists() else ""

    def process_of(self, name):
        """The folder in /proc of the process that libvirt tracks."""
        first = Path(f"/proc/{self._process.pid}/task/{self._process.pid}/children").read_text().split()[0]
        return Path(f"/proc/{first}/root/proc") / (self.run_folder / f"libvirt/qemu/{name}.pid").read_text().strip()
