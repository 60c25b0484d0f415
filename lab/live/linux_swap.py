"""Linux's own swap, as a peer: a swap device, and a cgroup that limits a program's memory.

These change the machine until their `with` blocks end, and need root. Use a machine that is set aside for it.
"""

import contextlib
import os
import subprocess
import threading
from pathlib import Path

CGROUPS = Path("/sys/fs/cgroup")
ZRAM_CONTROL = Path("/sys/class/zram-control")
ZSWAP = Path("/sys/module/zswap/parameters/enabled")
MIB = 1 << 20


def make_zram(undo, size):
    if not ZRAM_CONTROL.exists():
        subprocess.run(["/sbin/modprobe", "zram"], check=True)
    number = (ZRAM_CONTROL / "hot_add").read_text().strip()
    undo.callback((ZRAM_CONTROL / "hot_remove").write_text, number)
    settings = Path(f"/sys/block/zram{number}")
    with contextlib.suppress(OSError):  # The fastest, and tierswap's own. Not every kernel has it.
        (settings / "comp_algorithm").write_text("lz4")
    (settings / "disksize").write_text(str(size))
    return f"/dev/zram{number}"


def make_file(folder, size):
    path = folder / "swap"
    path.touch(mode=0o600)
    with path.open("wb") as file:  # Written out, so that no swap-out has to allocate a block.
        for _ in range(size // MIB):
            file.write(bytes(MIB))
        os.fsync(file.fileno())
    return path


@contextlib.contextmanager
def swap_device(kind, folder, size):
    """Swaps to "zram" or to a "file" in the folder, in preference to any swap that the machine has."""
    with contextlib.ExitStack() as undo:
        if ZSWAP.exists():
            undo.callback(ZSWAP.write_text, ZSWAP.read_text())
            ZSWAP.write_text("N")
        device = make_zram(undo, size) if kind == "zram" else make_file(folder, size)
        subprocess.run(["/sbin/mkswap", "--quiet", device], check=True)
        subprocess.run(["/sbin/swapon", "--priority", "32767", device], check=True)
        undo.callback(subprocess.check_call, ["/sbin/swapoff", device])
        yield


def own_v1_cgroup():
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        if controllers == "memory":
            return CGROUPS / "memory" / path.lstrip("/")
    return None


class Cgroup:
    """A new cgroup of either version, whose programs may hold `limit` bytes. zram's memory is not charged to it."""

    def __init__(self, name, limit):
        self.v1 = own_v1_cgroup()
        self.path, self.limit = (self.v1 or CGROUPS) / name, limit
        self.limit_file = self.path / ("memory.limit_in_bytes" if self.v1 else "memory.max")

    def __enter__(self):
        with contextlib.ExitStack() as undo:
            control = CGROUPS / "cgroup.subtree_control"
            if not self.v1 and "memory" not in control.read_text():
                control.write_text("+memory")
                undo.callback(control.write_text, "-memory")
            self.path.mkdir()
            undo.callback(self.path.rmdir)
            self.limit_file.write_text(str(self.limit))
            if self.v1:
                (self.path / "memory.oom_control").write_text("1")
                ending = threading.Event()
                watcher = threading.Thread(target=self.release_when_stuck, args=(ending,))
                watcher.start()
                undo.callback(watcher.join)
                undo.callback(ending.set)
            self.undo = undo.pop_all()
        return self

    def __exit__(self, *_):
        self.undo.close()

    def release_when_stuck(self, ending):
        """Version 1 sometimes gives up reclaiming while pages are being written. Raising the limit for a moment wakes the program."""
        raised = False
        while not ending.wait(0.02):
            stuck = "under_oom 1" in (self.path / "memory.oom_control").read_text()
            with contextlib.suppress(OSError):  # Lowering fails while too little can be reclaimed.
                if stuck or raised:
                    self.limit_file.write_text(str(self.held() + MIB if stuck else self.limit))
                    raised = stuck

    def enter_command(self):
        """What to put before a command, to run it in the cgroup."""
        return ["sh", "-c", 'echo $$ > "$0" && exec "$@"', self.path / "cgroup.procs"]

    def held(self):
        return int((self.path / ("memory.usage_in_bytes" if self.v1 else "memory.current")).read_text())
