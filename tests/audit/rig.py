"""A local cluster under recorded load, with a list of the faults done to it."""

import fnmatch
import json
import re
import signal
import subprocess
import threading
import time
from contextlib import contextmanager
from urllib.parse import urlencode

from tests.audit import network
from tests.audit.client import Client, Log
from tests.audit.node import Node
from tests.audit.record import sample_status
from tests.audit.stamps import PAGE
from tests.audit.tenant import Tenant
from tests.harness.cluster import Cluster
from tests.harness.processes import TIERSWAP, module_command

MIB = 1 << 20
UNREADABLE_PATIENCE_S = 5


class Rig:
    def __init__(self, folder):
        self.folder, self.cluster = folder, str(folder / "cluster")
        self.log, self.nodes, self.uris = Log(folder / "rig.jsonl"), [], {}
        self.faults, self.complaints, self.cuts, self.recorders, self.up = [], [], [], [], None
        self.stopped = threading.Event()
        self.last_checks = []  # Each is called with the rig, once the history is complete.

    def start(self, pool_nodes=4, pool_nvm="64MiB", host_nvm="8MiB", sharing="none", options=()):
        self.up = Cluster(scratch=self.folder, hosts=2, host_dram="1MiB", sharing=sharing, host_nvm=host_nvm, pool_nodes=pool_nodes,
                          pool_node_nvm=pool_nvm, words=options)
        self.up.start()
        self.nodes = [Node(entry, 7000 + n if network.can_cut() else None) for n, entry in enumerate(self.up.nodes.values())]
        if network.can_cut():
            network.apply(self.nodes, [])
            with self.down("*"):  # They come back under their own groups.
                pass
            self.heal()
        self._record("status", "--cluster", self.cluster, "--tierswap", TIERSWAP)
        threading.Thread(target=self._end_hopeless_guests, daemon=True).start()

    def _end_hopeless_guests(self):
        """A guest may wait for a damaged or lost page until an operator ends it. That is judged as if its host had stopped it for that page."""
        first_named = {}
        while not self.stopped.wait(1):
            if not any(fault["do"] in ("corrupt", "wipe", "rollback") for fault in self.faults):
                continue
            named = re.findall(r"(\S+) waits for page (\d+), which does not read right", self.command("status").stdout)
            waits = [(vm, page, self.noted(vm, "born")[-1]["life"]) for vm, page in named]
            first_named = {wait: first_named.get(wait, time.time()) for wait in waits}
            for (vm, page, life), since in first_named.items():
                if time.time() > since + UNREADABLE_PATIENCE_S:
                    self.log.note("stopped", life=life, message=f"page {page} is given up as lost")
                    next(node.tenants[vm] for node in self.nodes if vm in node.tenants).cut_short()

    def stop(self):
        self.stopped.set()
        for process in self.recorders:
            process.kill()
        for node in self.nodes:
            for tenant in node.tenants.values():
                tenant.leave(signal.SIGKILL).join()
            node.kill()
        if self.up:
            self.up.stop()

    def _record(self, name, *arguments):
        out = self.folder / f"{name}.jsonl"
        command = [*module_command("tests.audit.record"), "--seconds=3600", "--out", out, *arguments]
        self.recorders.append(subprocess.Popen(command, start_new_session=network.can_cut()))  # See Node.spawn.

    def command(self, *words):
        return self.up.command(*words, check=False)

    def order(self, *words):
        """Runs a command that must succeed, and returns what it printed."""
        result = self.command(*words)
        if result.returncode:
            raise RuntimeError(f"{' '.join(words)}: {result.stdout}{result.stderr}")
        return result.stdout.strip()

    def admit(self, name, host, mib, quota_mib=None):
        return self.order("vm", "add", name, f"--host={host}", f"--size={mib}MiB", f"--quota={quota_mib or mib}MiB")

    def add_vm(self, name, *place_and_size):
        self.uris[name] = self.admit(name, *place_and_size)

    def add_guest(self, name, host, mib, resident, **habits):
        self.admit(name, host, mib)
        self.run_guest(name, resident, **habits)

    def run_guest(self, name, resident, **habits):
        vm = self.vm(name)
        query = urlencode({"socket": vm["memory_socket"], "pages": vm["size_bytes"] // PAGE, "resident": resident, **habits})
        self.find(vm["host"])[0].tenants[name] = Tenant(self.folder / f"{name}.jsonl", f"memory:///{name}?{query}")

    def end_guests(self, *names):
        """Those named, or all, read every page and leave. Their VMs must then become empty."""
        lives = {name: node.tenants[name].leave() for node in self.nodes for name in node.tenants if name in names or not names}
        for name, life in lives.items():
            life.join()
            self.wait_for(f"the pages of {name} to be freed", lambda: self.vm(name)["used_bytes"] == 0)
        for node in self.nodes:
            node.tenants = {name: tenant for name, tenant in node.tenants.items() if name not in lives}

    def noted(self, name, event):
        """The events of that kind in the lives of a VM's guests, so far."""
        history = self.folder / f"{name}.jsonl"
        lines = history.read_text().splitlines(keepends=True) if history.exists() else []
        return [json.loads(line) for line in lines if line.startswith(f'{{"event":"{event}"') and line.endswith("}\n")]

    def each_page(self, vm, op, pages=None, patience_s=120):
        return Client(self.uris[vm], self.log).each_page(op, pages, patience_s)

    def load(self, *vms, options=()):
        for vm in vms:
            self._record(vm, self.uris[vm], *options)

    def rest(self):
        """Ends the load, and goes on sampling the status."""
        for process in self.recorders[1:]:
            process.terminate()
        self.end_guests()
        while self.recorders[1:]:
            self.expect(self.recorders[-1].wait(150) == 0, "a recorder failed")
            self.recorders.pop()

    def status(self):
        return sample_status(TIERSWAP, self.cluster, self.log)

    def vm(self, name):
        """The VMs of a host that was slow to answer are listed without a URI, and as empty."""
        return self.wait_for(f"{name} in the status",
                             lambda: [vm for vm in self.status()["vms"] if vm["name"] == name and vm["uri"]])[0]

    def expect(self, holds, otherwise):
        if not holds:
            self.complaints.append(("scenario", f"at {time.time():.2f}: {otherwise}"))

    def wait_for(self, what, condition, patience_s=120):
        deadline = time.time() + patience_s
        while not (found := condition()):
            if time.time() > deadline:
                raise TimeoutError(f"waited {patience_s} s for {what}")
            time.sleep(0.2)
        return found

    def heal(self):
        time.sleep(1.1)
        self.wait_for("health and second copies",
                      lambda: (status := self.status()) and status["healthy"] and not status["pool"]["single_copy_bytes"])

    def find(self, patterns):
        return [node for node in self.nodes if any(fnmatch.fnmatch(node.name, word) for word in patterns.split())]

    @contextmanager
    def fault(self, do, nodes, **more):
        faults = [{"do": do, "target": node.name, "start": time.time(), "end": 1e12,
                   "pool": [member.name for member in self.find("pool/*")], **more} for node in nodes]
        self.faults += faults
        yield nodes
        for fault in faults:
            fault["end"] = time.time()

    @contextmanager
    def down(self, patterns, do="kill", flags=(), **more):
        """Kills the nodes, does `do` to their disks, and starts them with `flags` when the block ends."""
        with self.fault(do, self.find(patterns), **more) as nodes:
            for node in nodes:
                self.expect(node.alive(), f"{node.name} had stopped by itself")
                node.signal(signal.SIGKILL)
            for node in nodes:
                node.kill()
                if do != "kill":
                    getattr(node, do)()
            yield nodes
            for node in nodes:
                node.start(*flags)

    @contextmanager
    def paused(self, patterns):
        with self.fault("pause", self.find(patterns)) as nodes:
            for node in nodes:
                node.signal(signal.SIGSTOP)
            for node in nodes:
                self.expect(node.stands_still(), f"{node.name} did not stop")
            yield
            for node in nodes:
                node.signal(signal.SIGCONT)

    @contextmanager
    def cut(self, these, those, one_way=False):
        pairs = [(a, b) for a in self.find(these) for b in self.find(those) if a is not b]
        pairs += [] if one_way else [(b, a) for a, b in pairs]
        with self.fault("cut", self.find(these), others=those, one_way=one_way):
            self.cuts = self.cuts + pairs
            network.apply(self.nodes, self.cuts)
            yield
            self.cuts = self.cuts[:-len(pairs)]
            network.apply(self.nodes, self.cuts)

    def keep_disks(self, patterns: str, at_once: bool = False) -> None:
        """Copies of etcd's disks that were not taken `at_once` can betray that they are old."""
        for node in self.find(patterns):
            node.keep_disk(resume=not at_once)
        for node in self.find(patterns) if at_once else ():
            node.signal(signal.SIGCONT)
