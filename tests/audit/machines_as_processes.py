"""Plays the scenario of tests/audit/machines on one machine, as root, and exits non-zero if a promise was broken.

Each of the five machines is a set of namespaces with a file system of its own. A loss of power kills its processes, and shuts that
file system down, which drops the writes that have not reached its disk. A failed run keeps its folder.
"""

import argparse
import fcntl
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from tests.harness.processes import TIERSWAP, module_command

ISOLATED = "MACHINES_ISOLATED"
ADDRESSES = [f"10.77.0.{number}" for number in range(1, 6)]
ETCD, POOL, HOSTS = ADDRESSES[:3], ADDRESSES[:4], ADDRESSES[3:]
SIZES = ["--host-dram=1MiB", "--host-nvm=32MiB", "--pool-node-nvm=32MiB", "--overbook=4", "--sharing=all"]
FILL_S = END_S = 900
XFS_IOC_GOINGDOWN, WITHOUT_FLUSHING = 0x8004587D, struct.pack("I", 2)


def run(*command):
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


class Machine:
    def __init__(self, root, address):
        self.root, self.address, self.name = root, address, "m" + address.rpartition(".")[2]
        self.folder, self.image = root / self.name, root / f"{self.name}.img"
        shutil.copytree(root / "cluster", self.folder / "cluster")
        run("truncate", "--size=1G", self.image)
        run("mkfs.xfs", "-q", self.image)
        run("ip", "netns", "add", self.name)
        run("ip", "link", "add", self.name, "up", "master", "switch", "type", "veth", "peer", "name", "eth0", "netns", self.name)
        run("ip", "-n", self.name, "address", "add", f"{address}/24", "dev", "eth0")
        for link in "lo", "eth0":
            run("ip", "-n", self.name, "link", "set", link, "up")

    def boot(self):
        mounts = 'mount -o loop "$0" "$1/data" && mount -t tmpfs run "$1/run" && mount -t tmpfs shm /dev/shm && shift && "$@"'
        with open(self.folder / "console.log", "a") as console:
            self.process = subprocess.Popen(
                ["ip", "netns", "exec", self.name, "unshare", "--pid", "--mount-proc", "--kill-child", "sh", "-c", mounts, self.image, self.root,
                 *module_command("tests.audit.machines.machine"), self.folder, self.address, "--lose-disks"], stdout=console, stderr=console)

    def descendant(self, generations):
        """The first is the shell that is the machine's process 1, and the second is machine.py."""
        pid = self.process.pid
        for _ in range(generations):
            pid = int(Path(f"/proc/{pid}/task/{pid}/children").read_text().split()[0])
        return pid

    def lose_power(self):
        first = self.descendant(1)
        disk = os.open(f"/proc/{first}/root{self.root}/data", os.O_RDONLY)  # Or its last process would unmount it, and so sync it.
        os.kill(first, signal.SIGKILL)
        self.process.wait()
        fcntl.ioctl(disk, XFS_IOC_GOINGDOWN, WITHOUT_FLUSHING)
        os.close(disk)

    def plug(self, is_in):
        run("ip", "link", "set", self.name, *(["master", "switch"] if is_in else ["nomaster"]))


def strike(machines, dice):
    if dice.random() < 0.2:
        victim = dice.choice(machines)
        print(f"cutting off {victim.address}", flush=True)
        victim.plug(False)
        time.sleep(dice.uniform(2, 15))
        victim.plug(True)
        return
    # Only a machine that loses power by itself may lose disks, since two pool disks at once are beyond the promises.
    victims = machines if dice.random() < 0.25 else [dice.choice(machines)]
    print("cutting the power of", *(victim.address for victim in victims), flush=True)
    for victim in victims:
        victim.lose_power()
    time.sleep(dice.uniform(0.5, 3))
    for victim in victims:
        if len(victims) > 1:
            (victim.folder / "well.json").unlink(missing_ok=True)
        victim.boot()


def play(root, seconds, dice):
    run("mount", "-t", "tmpfs", "run", "/run")
    run("ip", "link", "add", "switch", "up", "type", "bridge")
    for folder in "data", "run":
        (root / folder).mkdir()
    run(TIERSWAP, "init", "--dir", root / "cluster", "--data", root / "data", "--runtime", root / "run", *SIZES,
        "--etcd", ",".join(ETCD), "--pool-nodes", ",".join(POOL), "--hosts", ",".join(HOSTS))
    machines = [Machine(root, address) for address in ADDRESSES]
    hosts = [machine for machine in machines if machine.address in HOSTS]
    for machine in machines:
        machine.boot()
    deadline = time.time() + FILL_S
    while not all((host.folder / "vms.json").exists() for host in hosts):
        if time.time() > deadline:
            raise TimeoutError("the hosts did not fill their VMs")
        time.sleep(1)
    ends_at = time.time() + seconds
    while time.time() < ends_at:
        strike(machines, dice)
        time.sleep(dice.uniform(10, 30))
    for group in hosts, [machine for machine in machines if machine not in hosts]:
        for machine in group:
            os.kill(machine.descendant(2), signal.SIGTERM)
        for machine in group:
            machine.process.wait(END_S)
    logs = [machine.folder / "machine.log" for machine in machines]
    return any([subprocess.run([*module_command("tests.audit.machines.judge"), host.folder, *logs]).returncode for host in hosts])


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seconds", type=int, default=600, help="how long faults go on")
    parser.add_argument("--seed", type=int, default=1, help="of the losses of power and the cuts")
    options = parser.parse_args()
    if ISOLATED in os.environ:
        return play(Path(os.environ[ISOLATED]), options.seconds, random.Random(options.seed))
    root = tempfile.mkdtemp(prefix="machines-", dir="/var/tmp")
    isolate = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]
    if status := subprocess.run([*isolate, *sys.orig_argv], env={**os.environ, ISOLATED: root}).returncode:
        print(f"FAILED; see {root}")
    else:
        shutil.rmtree(root)
    return status


sys.exit(main())
