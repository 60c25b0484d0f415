"""Runs a command as root on one of Debian's stock kernels, and exits with its status.

    python3 -m tests.kernels.boot 6.12 -- build/unit_tests '--gtest_filter=PagerTest.*'

`make kernels` fetches them, and `make test-page-idle` compiles one more, named page-idle.
QEMU emulates a processor with AMD-V, so the machine has KVM even if this one has none. It has no network.
It sees /usr, /etc, the project and its build, and can change none of them.
"""

import argparse
import shlex
import subprocess
import sys
import tempfile
from pathlib import Path

from tests.harness.processes import ROOT, TIERSWAP, run

BUILD = Path(TIERSWAP).parent
SHARED = [Path("/usr"), Path("/etc"), ROOT, BUILD]
KERNELS = {folder.name: folder for pattern in ("kernels/*", "page-idle") for folder in BUILD.glob(pattern)}
DISK_BYTES = 8 << 30
RAM_MIB = 2048
# An emulated processor is too slow for the kernel's checks of its clocks. `init` starts the other processors: see linux_guest.py.
KERNEL_OPTIONS = "console=ttyS0 loglevel=3 panic=-1 no_timer_check tsc=reliable mitigations=off maxcpus=1"

BLANK_DRIVES = ["-blockdev", f"null-co,node-name=nvme,size={64 << 20},read-zeroes=on", "-device", "nvme,drive=nvme,serial=blank",
                "-blockdev", f"null-co,node-name=scsi,size={64 << 20},read-zeroes=on", "-device", "virtio-scsi", "-device", "scsi-hd,drive=scsi"]


def share(folder: Path, tag: str, *options: str) -> list[str]:
    path = str(folder).replace(",", ",,")
    return ["-virtfs", ",".join([f"local,path={path},mount_tag={tag},security_model=none,multidevs=remap", *options])]


def numa_options(nodes: int, processors: int) -> list[str]:
    """The nodes share the memory, and the first has all of the processors."""
    words = []
    for node in range(nodes if nodes > 1 else 0):
        cpus = f",cpus=0-{processors - 1}" if node == 0 else ""
        words += ["-object", f"memory-backend-ram,id=node{node},size={RAM_MIB // nodes}M", "-numa", f"node,nodeid={node},memdev=node{node}{cpus}"]
    return words


def boot(kernel: str, processors: int, nodes: int, command: list[str], job: Path) -> int:
    environment = ["PATH=/usr/bin:/usr/sbin", "HOME=/tmp", "TERM=dumb", "LANG=C.UTF-8", f"TIERSWAP={TIERSWAP}"]
    (job / "command").write_text(shlex.join(["env", "-C", str(ROOT), *environment, *command]))
    (job / "shared").write_text("".join(f"share{number} {folder}\n" for number, folder in enumerate(SHARED)))
    with open(job / "disk", "wb") as disk:
        disk.truncate(DISK_BYTES)
    run("/sbin/mkfs.ext4", job / "disk")
    files = KERNELS[kernel]
    subprocess.run(["qemu-system-x86_64", "-accel", "tcg", "-cpu", "max", "-smp", str(processors), "-m", str(RAM_MIB), "-nodefaults", "-no-reboot",
                    *numa_options(nodes, processors),
                    "-display", "none", "-serial", "stdio", "-kernel", files / "vmlinuz", "-initrd", files / "initrd", "-append", KERNEL_OPTIONS,
                    "-drive", f"file={job}/disk,format=raw,if=virtio,cache=unsafe", *BLANK_DRIVES, *share(job, "job"),
                    *(word for number, folder in enumerate(SHARED) for word in share(folder, f"share{number}", "readonly=on"))],
                   stdin=subprocess.DEVNULL, check=True)
    if not (job / "status").exists():
        sys.exit("The machine stopped before the command had ended.")
    return int((job / "status").read_text())


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("kernel", choices=KERNELS)
    parser.add_argument("--processors", type=int, default=1,
                        help="default: 1. More are faster, but QEMU's emulation of AMD-V then now and then resets a guest under KVM")
    parser.add_argument("--nodes", type=int, choices=(1, 2), default=1, help="NUMA nodes; default: 1")
    parser.add_argument("command", nargs="+")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="tierswap-kernel-") as folder:
        sys.exit(boot(options.kernel, options.processors, options.nodes, options.command, Path(folder)))
