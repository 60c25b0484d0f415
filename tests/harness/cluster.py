"""A local cluster for whole-process tests, driven only through the public interface."""

import json
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

from tests.harness.node import Node, copy_folder
from tests.harness.processes import PATIENCE_S, TIERSWAP, Pid, is_running, tierswap, wait_until
from tests.harness.scratch import discard, new_folder


class Cluster:
    """`tierswap up` in a folder of its own. Options are `up`'s, as in host_nvm="32MiB"; `words` are given to it as they are.

    Unless a test asks for sharing="machine", guests borrow none of the machine's free memory, so they are paged however large it is.
    Use it in a `with` block, or pass it to a test's enterContext() or enterClassContext().
    """

    def __init__(self, folder="cluster", program=TIERSWAP, scratch=None, words=(), **options):
        self._program = program
        self.scratch = scratch or new_folder()
        self.dir = self.scratch / folder
        options = {"hosts": 1, "host_dram": "8MiB", "host_nvm": "32MiB", "pool_node_nvm": "128MiB", "sharing": "all", **options}
        self.options = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()] + list(words)
        self.nodes = {}
        self._up = None
        self._restarted = []

    def __enter__(self):
        try:
            self.start()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.stop()
        discard(self.scratch)

    def start(self):
        manifest, log = self.dir / "cluster.json", self.scratch / "up.log"
        manifest.unlink(missing_ok=True)
        with log.open("a") as output:
            self._up = subprocess.Popen([self._program, "up", "--dir", self.dir, *self.options], stdout=output, stderr=output)
        wait_until(lambda: manifest.exists() or self._up.poll() is not None, self.logs)
        assert manifest.exists(), log.read_text()
        self.read_manifest()

    def read_manifest(self):
        self.nodes = {node["name"]: node | {"pid": Pid(node["pid"])} for node in json.loads((self.dir / "cluster.json").read_text())["nodes"]}

    def stop(self, how=signal.SIGTERM):
        """Returns `up`'s exit status."""
        for process in self._restarted:
            process.kill()
            process.wait()
        if self._up:
            self._up.send_signal(how)
            return self._up.wait(PATIENCE_S)

    def logs(self):
        files = [self.scratch / "up.log", *sorted(self.dir.glob("logs/*.log"))]
        return "".join(f"\n== {file.name}\n{file.read_text()[-1500:]}" for file in files)

    def command(self, *arguments, **options):
        return tierswap(*arguments, "--cluster", self.dir, **options)

    def add_vm(self, name, size="16MiB", quota=None, host=0):
        """Returns the VM's NBD URI."""
        return self.command("vm", "add", name, "--host", host, "--size", size, "--quota", quota or size).stdout.strip()

    def status(self):
        """A test's guests may fault as fast as they can, so this calls a cluster healthy if their stall is its only critical problem."""
        status = json.loads(self.command("status", "--json").stdout)
        status["healthy"] |= {problem["code"] for problem in status["problems"] if problem.get("critical")} == {"STALLED"}
        return status

    def served_vms(self):
        """By the hosts' own word. A `status` that a host has missed reports that host, and may lack its VMs."""

        def whole_status():
            status = self.status()
            return not {problem["code"] for problem in status["problems"]} & {"HOST_DOWN", "HOST_RECOVERING"} and status

        return wait_until(whole_status, lambda: f"every host to answer:{self.logs()}")["vms"]

    def vm(self, name):
        return json.loads(self.command("vm", "show", name, "--json").stdout)

    def wait_healthy(self, patience_s=PATIENCE_S):
        wait_until(lambda: self.status()["healthy"], lambda: f"health:\n{self.command('status').stdout}{self.logs()}", patience_s)

    def wait_cut_off(self):
        """Waits until every node serves, although a guest is kept from its daemon."""
        unhealthy = {"HOST_DOWN", "HOST_RECOVERING", "POOL_NODE_DOWN", "POOL_NODE_CATCHING_UP", "ETCD_DOWN", "GUEST_CUT_OFF"}
        wait_until(lambda: {problem["code"] for problem in self.status()["problems"]} & unhealthy == {"GUEST_CUT_OFF"}, self.logs)

    def config(self, name):
        return Path(self.nodes[name]["argv"][-1])

    def node(self, name):
        return Node({"name": name, "pid": None} | self.nodes[name])  # One that a test adds has never run.

    def signal(self, name, number):
        if not self.node(name).signal(number):
            raise AssertionError(f"{name} has ended by itself:{self.logs()}")

    def kill(self, *names):
        for name in names:
            self.signal(name, signal.SIGKILL)
        for name in names:
            wait_until(lambda: not is_running(self.nodes[name]["pid"]), f"{name} to die")

    def restart(self, *names, extra=()):
        """Does not wait for them to serve."""
        for name in names:
            self._restarted.append(self.node(name).spawn(*extra))
            self.nodes[name]["pid"] = self._restarted[-1].pid

    def crash(self, name, *losses):
        """Kills a node, calls each of `losses` with its name, and restarts it. Returns when the cluster is healthy."""
        self.kill(name)
        for lose in losses:
            lose(name)
        self.restart(name)
        self.wait_healthy()

    def wipe(self, name):
        """Empties the disk of a node that is down."""
        self.node(name).wipe()

    def snapshot(self, name):
        """Copies a running node's disk as of one instant, for roll_back()."""
        copy = tempfile.mkdtemp(dir=self.scratch)
        self.signal(name, signal.SIGSTOP)
        copy_folder(self.nodes[name]["data"], copy)
        self.signal(name, signal.SIGCONT)
        return copy

    def roll_back(self, name, snapshot):
        copy_folder(snapshot, self.nodes[name]["data"])

    def forget_uptime(self, name):
        """Does to the runtime folder of a node that is down what a reboot would."""
        runtime = self.dir / "run" / name.replace("/", "")
        self.node(name).wait_for_supervisor(runtime)
        shutil.rmtree(runtime)
