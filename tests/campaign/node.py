"""A node of the campaign: it is supervised, its disk can hang or lose power, and all that happens to it is recorded."""

import contextlib
import copy
import itertools
import os
import re
import shutil
import signal
import struct
import subprocess
import threading
import time
import urllib.request
from pathlib import Path

from tests.campaign.history import PAGE, SECTOR
from tests.campaign.tools import now, until
from tests.harness import node
from tests.harness.node import copy_folder, empty_folder
from tests.harness.processes import is_stopped

PROGRAMS = {"host": "host", "pool": "pool-node", "etcd": "etcd-member"}
SUBNETS = {"host": 1, "pool": 2, "etcd": 3}
RESTART_S = 0.2  # As in the packaged units.


def address_of(kind, number):
    return f"127.0.{SUBNETS[kind]}.{number + 1}"


class Node(node.Node):
    folders = itertools.count()

    def __init__(self, cluster, kind, number, settings):
        self.cluster, self.kind, self.number = cluster, kind, number
        config = cluster.dir / "config" / f"{kind}{number}" / f"{PROGRAMS[kind]}.toml"
        super().__init__(dict(name=f"{kind}/{number}", pid=None, argv=[cluster.programs[-1], PROGRAMS[kind], "--config", config],
                              log=cluster.top / "logs" / f"{kind}{number}", data=self.new_folder("data")),
                         group=50000 + 100 * SUBNETS[kind] + number)
        self.address = self.setting("metrics").split(":")[0]
        self.runtime, self.sockets = self.new_folder("run"), self.new_folder("sockets", 0o755)
        self.shim_files = self.new_folder("shim")
        self.configure(data=str(self.data), runtime=str(self.runtime), **settings)
        if kind == "host":
            self.configure(sockets=str(self.sockets))
        self.metrics = {}
        self.supervised, self.retired = False, False
        self.down = None  # The open span, until it serves.
        self.member = None  # The span that ends when it begins to leave.
        self.old_disk = None  # A copy of its data folder, which a fault may put back.
        self.torn_at = None  # If that copy was taken in the middle of a write, the number of syncs by then.
        self.torn_copy_age = None  # In syncs, if it has not served since such a torn copy was put back.
        self.has_new_boot_id = self.has_other_disk = False  # Since it last served.
        self.closed_to_clients = False
        self.busy = threading.Lock()  # Held by the one fault that is at work on this node.
        self.commands = threading.Lock()  # Held by a command that changes its VMs, or by a fault that keeps those out.
        self.state = threading.RLock()

    def new_folder(self, purpose, mode=0o700):
        folder = self.cluster.top / f"{self.kind}{self.number}-{purpose}{next(self.folders)}"
        folder.mkdir(mode=mode)
        return folder

    @property
    def nvm(self):
        return self.data / "nvm0"

    @property
    def first_mib(self) -> int:
        plan = self.cluster.plan
        return plan["hosts"][self.number]["mib"] if self.kind == "host" else plan["pool_mib"]

    @property
    def unsynced(self):
        return self.shim_files / "unsynced"

    def twin(self, data, runtime):
        """Another daemon with this node's id and keys, on other ports. The history knows nothing of it, and no cut affects it."""
        twin, tag = copy.copy(self), f"twin{next(self.folders)}"
        twin.name, twin.group, twin.address = f"{tag} of {self.name}", 0, address_of(self.kind, 200 + self.number)
        twin.data, twin.runtime, twin.shim_files = data, runtime, self.new_folder("shim")
        twin.config, twin.log = self.config.with_name(f"{tag}.toml"), self.log.with_name(f"{self.log.name}-{tag}")
        twin.process, twin.down, twin.state = None, None, threading.RLock()
        twin.argv = [*self.argv[:-1], twin.config]
        twin.has_other_disk = False
        shutil.copy(self.config, twin.config)
        twin.configure(data=str(data), runtime=str(runtime), mount_note=f"{tag}.mount",
                       **{key: self.setting(key).replace(self.address, twin.address) for key in ("listen", "metrics")})
        if self.kind == "host":
            twin.configure(sockets="")
        return twin

    def note(self, text):
        with open(self.log, "a") as log:
            print(f"--- {now():.3f} ({time.strftime('%H:%M:%S', time.gmtime())}): {text}", file=log)

    def note_new_boot(self, cause: str) -> None:
        """After any of these, a pool node is another witness."""
        self.note(cause)
        self.cluster.event("boot", self.name)

    def last_words(self):
        lines = [line for line in self.log.read_text(errors="replace").splitlines() if not line.startswith("---")]
        return " | ".join(lines[-2:])[-900:]

    # The process.

    def environment(self):
        if self.kind == "etcd":
            return os.environ
        plan = self.cluster.plan
        shim = dict(LD_PRELOAD=self.cluster.shim, DISK_HANGS=self.shim_files / "hung", DISK_FAILS=self.shim_files / "failing",
                    DISK_MISREADS=self.shim_files / "misreading", DISK_COUNTS=self.shim_files / "counts")
        if plan["power_cuts"]:
            shim["UNSYNCED"] = self.unsynced
        if not plan["io_uring"]:
            shim["NO_IO_URING"] = "1"
        return {**os.environ, **shim}

    def spawn(self, *words: str) -> subprocess.Popen:
        return super().spawn(*words, env=self.environment(), stdin=subprocess.DEVNULL, start_new_session=True)

    def start(self, supervised=True, flags=()):
        with self.state:
            self.note("start")
            self.count_as_down()
            self.cluster.event("start", self.name)
            # The runbook: nothing tells a virtual machine that has rebooted onto another disk from its clone.
            super().start(*flags or ["--take-over"] * (self.has_new_boot_id and self.has_other_disk))
            self.supervised = supervised

    def count_as_down(self):
        self.down = self.down or self.cluster.begin("down", self.name)

    def ended(self):
        return self.process.poll() is not None

    def signal(self, number):
        try:
            os.killpg(self.process.pid, number)  # An etcd member is two processes.
        except ProcessLookupError:
            return False
        return True

    def kill(self):
        with self.state:
            self.supervised = False
            self.count_as_down()
            self.note("kill")
            self.signal(signal.SIGKILL)
            self.process.wait()
            until(lambda: not self.signal(0), 10, 0.005)

    def end_by(self, number: int) -> None:
        with self.state:
            self.count_as_down()
            self.signal(number)
            self.cluster.expect("P72", until(lambda: self.ended() and not self.signal(0), 30, 0.01), f"{self.name} ignores signal {number}")
            self.kill()

    @contextlib.contextmanager
    def paused(self):
        span = self.cluster.begin("paused", self.name)
        self.signal(signal.SIGSTOP)
        until(self.stands_still, 10, 0.002)
        try:
            yield
        finally:
            self.signal(signal.SIGCONT)
            span.end = now()

    def stands_still(self):
        try:
            children = [child for task in Path(f"/proc/{self.pid}/task").iterdir() for child in (task / "children").read_text().split()]
            return all(map(is_stopped, [self.pid, *children]))
        except OSError:
            return self.ended()

    def supervise(self):
        """Notes when it first serves after a start, keeps its metrics, and starts it again if it dies, as its unit would."""
        while not self.cluster.closed:
            with self.state:
                process = self.process if self.supervised else None
                if process and self.ended():
                    self.restart_after_exit()
                    continue
            if process and self.serves():
                with self.state:
                    if self.down and self.supervised and self.process is process:
                        self.down.end, self.down, self.torn_copy_age = now(), None, None
                        self.has_new_boot_id = self.has_other_disk = False
            time.sleep(0.15 if self.down else 0.5)

    def restart_after_exit(self):
        words = self.last_words()
        self.cluster.event("exit", self.name, code=self.process.returncode, words=words, starting=bool(self.down),
                           torn_copy_age=self.torn_copy_age)
        self.kill()
        if self.torn_copy_age is not None and "damaged" in words:  # The runbook's remedy, for a copy that was taken in the middle of a write.
            self.put_empty_disk()
        time.sleep(RESTART_S)
        self.start()

    def serves(self):
        url = f"http://{self.setting('metrics')}/{'health' if self.kind == 'etcd' else 'metrics'}"
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=2) as reply:
                text = reply.read().decode()
        except Exception:
            return False
        if self.kind == "etcd":
            return '"false"' not in text
        found = re.findall(r"(?m)^tierswap_((?:serving|moved|tier|pool|swap_ins|local|corrupt)\S*) (\S+)$", text)
        self.metrics = {re.sub(r'\{\w+="(\w+)"\}', r".\1", key): float(value) for key, value in found}
        if self.metrics.get("serving"):
            self.cluster.event("metrics", self.name, figures=self.metrics)
        return self.metrics.get("serving")

    # The machine. The daemon must be dead.

    def reboot(self):
        """What a daemon can tell of a reboot: its runtime folder and its shared memory are empty, and what it had not synced may be gone."""
        self.note_new_boot("reboot")
        self.lose_power()
        super().reboot()
        empty_folder(self.sockets)
        if self.kind == "host" and self.cluster.rng.random() < self.cluster.plan["new_boot_ids"]:
            self.change_boot_id()

    def change_boot_id(self) -> None:
        self.note("new boot id")
        self.has_new_boot_id = True
        self.cluster.event("boot id", self.name)
        super().change_boot_id()

    def unsynced_sectors(self):
        """For each sector that was written since the last sync, all that it has held since then. See disk.c."""
        log, earlier = self.unsynced.read_bytes() if self.unsynced.exists() else b"", {}
        at = max(8, int.from_bytes(log[:8], "little"))
        while at + 16 <= len(log):
            offset, length = struct.unpack_from("<QQ", log, at)
            former, at = log[at + 16:at + 16 + length], at + 16 + length
            for i in range(0, length if len(former) == length else 0, SECTOR):
                earlier.setdefault(offset + i, []).append(former[i:i + SECTOR])
        return earlier

    def lose_power(self):
        earlier, rng = self.unsynced_sectors(), self.cluster.rng
        self.unsynced.unlink(missing_ok=True)
        share = rng.choice([1, 0.5, 0.1, 1 / (len(earlier) + 1)])
        undone = {offset: held[0] if share == 1 else rng.choice(held) for offset, held in earlier.items() if rng.random() < share}
        if undone:
            self.overwrite(undone)
            self.cluster.event("torn", self.name, sectors=len(undone))

    # The disk.

    def disk_counts(self):
        """The writes that have begun, those that are synced, and the syncs. See disk.c."""
        counts = self.shim_files / "counts"
        return struct.unpack("<QQQ", (counts.read_bytes() if counts.exists() else b"").ljust(24, b"\0"))

    def copy_disk(self):
        """The daemon must be paused or dead."""
        self.old_disk = self.old_disk or self.new_folder("old")
        self.note("the disk is copied")
        copy_folder(self.data, self.old_disk)
        writes, synced_writes, syncs = self.disk_counts()
        self.torn_at = syncs if writes > synced_writes else None

    def forget_old_disk(self):
        if self.old_disk:
            shutil.rmtree(self.old_disk)
        self.old_disk = None

    def put_old_disk(self):
        self.note_new_boot("old disk")
        self.has_other_disk = True
        self.unsynced.unlink(missing_ok=True)
        copy_folder(self.old_disk, self.data)
        self.torn_copy_age = None if self.torn_at is None else self.disk_counts()[2] - self.torn_at

    def put_empty_disk(self):
        self.note_new_boot("empty disk")
        self.has_other_disk = True
        self.unsynced.unlink(missing_ok=True)
        self.wipe()
        self.torn_copy_age = None

    def blocks(self):
        """The blocks of its NVM file that are not zeros, by offset."""
        image, zeros = self.nvm.read_bytes(), bytes(PAGE)
        return {at: block for at in range(0, len(image), PAGE) if (block := image[at:at + PAGE]) != zeros}

    def superblocks(self):
        return [0, PAGE, self.nvm.stat().st_size - PAGE]

    def overwrite(self, pieces):
        self.note(f"overwritten at {sorted(pieces)[:8]}")
        with open(self.nvm, "r+b", buffering=0) as file:
            for at, piece in pieces.items():
                os.pwrite(file.fileno(), piece, at)

    @contextlib.contextmanager
    def sick_disk(self, how):
        """`how` is "hung", "failing" or "misreading"."""
        span, switch = self.cluster.begin(how, self.name), self.shim_files / how
        self.note(f"the disk is {how}")
        switch.touch()
        try:
            yield
        finally:
            switch.unlink()
            self.note("the disk works again")
            span.end = now()
