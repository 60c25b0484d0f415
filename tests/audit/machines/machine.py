"""Plays one machine of a cluster from one boot to the next: its daemons, its clients, and kills and pauses at random.

    python3 -m tests.audit.machines.machine FOLDER NAME [--lose-disks]

FOLDER must keep unsynced writes through a loss of power. It holds `cluster`, and takes the histories. NAME is this machine's address in the cluster,
which `tierswap init` makes with two hosts, four pool nodes and `--host-dram 1MiB --host-nvm 32MiB --pool-node-nvm 32MiB --overbook 4`.
Someone else cuts the power and the network, and starts this again after each loss of power. SIGTERM ends the run. judge.py gives the verdict.
"""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
import tomllib
from pathlib import Path

from tests.audit.client import Log
from tests.audit.excuses import pool_is_whole
from tests.audit.machines.clients import Clients
from tests.audit.machines.pulse import Pulse
from tests.audit.record import sample_status
from tests.harness.processes import TIERSWAP

KINDS = {"host": "host", "pool": "pool-node", "etcd": "etcd-member"}
MEAN_CALM_S = {"host": 7, "pool": 30, "etcd": 60}
KEEP_EVERY_S = 60


class Daemon:
    def __init__(self, config, machine):
        self.config, self.machine, self.settings = config, machine, tomllib.loads(config.read_text())
        self.kind = config.parent.name.rstrip("0123456789")
        self.name, self.data = f"{self.kind}/{self.settings['id']}", Path(self.settings["data"])
        self.old, self.lock = machine.folder / f"old-{self.kind}", threading.Lock()
        # It may be virtual, and then needs an order for a lost disk. A file outlasts a power cut that comes before it has served.
        self.has_lost_disk = machine.folder / f"lost-{self.kind}"

    def start(self):
        with open(self.machine.folder / f"{self.kind}.log", "a") as log:
            order = ["--take-over"] * (self.kind != "etcd" and self.has_lost_disk.exists())
            self.process = subprocess.Popen([TIERSWAP, KINDS[self.kind], "--config", self.config, *order], stdout=log, stderr=log)

    def clear_memory(self):
        runtime = Path(self.settings["runtime"])
        for file in runtime.glob("witness*"):
            if name := file.read_text().strip():
                Path("/dev/shm", name).unlink(missing_ok=True)
        shutil.rmtree(runtime, ignore_errors=True)

    def lose_disk(self, well_at):
        """An old disk must be older than a time when the cluster was well, or there would be no evidence of it."""
        self.has_lost_disk.touch()
        shutil.rmtree(self.data)
        if self.old.exists() and self.old.stat().st_ctime + 3 < well_at and random.random() < 0.6:
            do = "rollback"
            shutil.copytree(self.old, self.data)
        else:
            do = "wipe"
            self.data.mkdir(mode=0o700)
        shutil.rmtree(self.old, ignore_errors=True)
        os.sync()
        return do

    def keep_disk_if_due(self):
        if self.kind == "etcd" or (self.old.exists() and self.old.stat().st_ctime + KEEP_EVERY_S > time.time()):
            return
        partial = self.old.with_suffix(".partial")
        for copy in partial, self.old:
            shutil.rmtree(copy, ignore_errors=True)
        with self.lock:
            start = time.time()
            self.process.send_signal(signal.SIGSTOP)
            time.sleep(0.1)
            shutil.copytree(self.data, partial)
            self.process.send_signal(signal.SIGCONT)
        self.machine.log.note("fault", do="pause", target=self.name, start=start, end=time.time())
        partial.rename(self.old)

    def disturb(self):
        """The fault is noted before it begins, since the power may fail during it."""
        do, seconds = random.choice(["kill", "kill", "pause"]), random.random() / 2
        self.machine.log.note("fault", do=do, target=self.name, start=(start := time.time()), end=start + seconds)
        self.process.send_signal(signal.SIGKILL if do == "kill" else signal.SIGSTOP)
        time.sleep(seconds)
        if do == "kill":
            self.process.wait()
            self.start()
        else:
            self.process.send_signal(signal.SIGCONT)

    def mind(self, ending):
        while not ending.wait(random.expovariate(1 / MEAN_CALM_S[self.kind])):
            if self.process.poll() is not None:
                time.sleep(0.3)  # If a loss of power ended it, that ends us too.
                self.machine.log.note("exit", target=self.name, status=self.process.returncode)
                self.start()
            elif self.machine.is_loaded:
                with self.lock:
                    self.disturb()


class Machine:
    def __init__(self, folder, name):
        self.folder, self.cluster, self.log, self.is_loaded = folder, str(folder / "cluster"), Log(folder / "machine.log"), False
        daemons = [Daemon(config, self) for config in sorted(folder.glob("cluster/config/*/*.toml"))]
        place = {daemon: daemon.settings["metrics"].partition(":")[0] for daemon in daemons}
        self.daemons = [daemon for daemon in daemons if place[daemon] == name]
        self.pulse, self.well = Pulse(folder, name, set(place.values()) - {name}, self.log), folder / "well.json"
        self.log.note("machine", name=name, nodes=[daemon.name for daemon in self.daemons])

    def lost_unsynced_write(self):
        """Shows that the loss of power was real. It overwrites a synced file, and looks at the next boot."""
        control = self.daemons[0].data.parent / "control"
        if control.exists():
            self.log.note("control", lost=control.read_bytes() == b"synced")
        control.parent.mkdir(parents=True, exist_ok=True)
        with open(control, "wb", buffering=0) as file:
            file.write(b"synced")
            os.fsync(file.fileno())
            os.pwrite(file.fileno(), b"cached", 0)

    def boot(self, lose_disks):
        """Disks are lost only if the cluster had recovered from the last loss. Two at once are beyond the promises."""
        if died_at := self.pulse.last_beat():
            well = json.loads(self.well.read_text()) if self.well.exists() else {"at": 0}
            losers = random.sample(self.daemons, random.randint(1, len(self.daemons))) if lose_disks and well["at"] > died_at - 2 else []
            harms = {daemon: daemon.lose_disk(well["at"]) for daemon in losers}
            for daemon in self.daemons:
                daemon.clear_memory()
                span = {"target": daemon.name, "start": died_at, "end": time.time()}
                self.log.note("fault", do="power", **span)
                if daemon in harms:
                    self.log.note("fault", do=harms[daemon], **span, **({"spares": well["spares"]} if daemon.kind == "host" else {}))
        self.lost_unsynced_write()
        self.pulse.start()
        for daemon in self.daemons:
            daemon.start()

    def watch(self, ending):
        """Notes when the cluster was last well for two seconds, and how many pages of this host's idle VM were then in the pool."""
        history, calm = Log(self.folder / "status.jsonl"), []
        idle = {f"cold{daemon.settings['id']}" for daemon in self.daemons if daemon.kind == "host"}
        while not ending.wait(0.3):
            began, status = time.time(), sample_status(TIERSWAP, self.cluster, history)
            if not status or not pool_is_whole(status) or any(code in str(status["problems"]) for code in ("ETCD_DOWN", "HOST_RECOVERING")):
                calm = []
                continue
            self.is_loaded |= sum(vm["name"].startswith("mixed") and vm["used_bytes"] > 0 for vm in status["vms"]) == 2
            calm = calm[-5:] + [(began, {vm["name"]: vm["pool_bytes"] // 4096 for vm in status["vms"] if vm["name"] in idle})]
            if len(calm) > 5:
                spares = {vm: min(pages.get(vm, 0) for _, pages in calm) for vm in idle}
                self.well.with_suffix(".new").write_text(json.dumps({"at": began, "spares": spares}))
                self.well.with_suffix(".new").rename(self.well)
                for daemon in self.daemons:
                    daemon.has_lost_disk.unlink(missing_ok=True)
                for daemon in self.daemons if self.is_loaded else []:
                    daemon.keep_disk_if_due()

    def run(self):
        ending, ended = threading.Event(), threading.Event()
        signal.signal(signal.SIGTERM, lambda *_: ending.set())
        threading.Thread(target=self.watch, args=[ended]).start()
        minders = [threading.Thread(target=daemon.mind, args=[ending]) for daemon in self.daemons]
        for minder in minders:
            minder.start()
        for host in (daemon for daemon in self.daemons if daemon.kind == "host"):
            Clients(self.folder, host).run(ending)
        for minder in minders:
            minder.join()
        self.log.note("ended", running=all(daemon.process.poll() is None for daemon in self.daemons))
        time.sleep(20)  # The other machines may still be reading.
        ended.set()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("name")
    parser.add_argument("--lose-disks", action="store_true", help="come back with some empty or old disks")
    options = parser.parse_args()
    machine = Machine(options.folder, options.name)
    machine.boot(options.lose_disks)
    machine.run()
