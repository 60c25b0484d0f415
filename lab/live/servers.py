"""A running server program with its client: unpaged, on tierswap or on Linux's swap.

Each is a context manager that owns its processes. Between requests of the benchmark the server is stopped, so that it
cannot collect garbage for free, or in another server's turn.
"""

import contextlib
import json
import os
import re
import signal
import socket
import subprocess
import time
import urllib.request
from dataclasses import dataclass
from pathlib import Path

import linux_swap

MIB = 1 << 20
HEAP_BYTES_PER_KEY = {"redis": 1300, "sqlite": 1500, "java": 1650, "chase": 1500, "chase-spare": 1500}
DRAM_TIER_SHARE = 0.05  # Of a host's DRAM, as at Kestrel.
METADATA_SHARE = 0.01  # Of the heap. This much of the DRAM is left for the daemon's index.
STARTUP_TIMEOUT_S = 300


class Failure(Exception):
    pass


@dataclass
class Setup:
    """What the servers of one comparison have in common."""

    program: str
    keys: int
    programs: Path  # The folder of live-client and the others.
    host_cores: list
    daemon_cores: list
    client_cores: list

    @property
    def heap(self):
        return (HEAP_BYTES_PER_KEY[self.program] * self.keys // (2 * MIB) + 16) * 2 * MIB

    def command(self, port):
        if self.program == "java":
            # A guest's pages are all in use after a while. Sharing would map a file into the heap. Older builds cannot page RAM below 4 GiB.
            return ["java", f"-Xms{self.heap}", f"-Xmx{self.heap}", "-XX:+AlwaysPreTouch", "-Xshare:off", "-XX:+UseG1GC",
                    "-XX:ActiveProcessorCount=1", "-XX:-UsePerfData", "-XX:HeapBaseMinAddress=8g", "-cp", self.programs, "Cache", port]
        if self.program.startswith("chase"):
            return [self.programs / "live-chase", port, self.keys, self.heap]
        jemalloc = ["env", f"LIVE_HEAP_BYTES={self.heap}", "MALLOC_CONF=retain:false,narenas:8"]
        if self.program == "sqlite":
            return [*jemalloc, self.programs / "live-sqlite", port]
        return [*jemalloc, self.programs / "redis-server", "--bind", "127.0.0.1", "--port", port, "--save", "", "--jemalloc-bg-thread", "no"]


@dataclass
class Budget:
    """The DRAM that a paged server may have: a share of the heap that it touches, and all of its other memory."""

    heap: int
    other: int


def start(undo, command, cores, **options):
    """Starts a process in a group of its own. `undo` ends it, and whatever it has started."""
    def end():
        for number in (signal.SIGCONT, signal.SIGTERM):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, number)
        try:
            process.wait(30)
        except subprocess.TimeoutExpired:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()

    process = subprocess.Popen(["taskset", "-c", ",".join(map(str, cores)), *map(str, command)], process_group=0, **options)
    undo.callback(end)
    return process


def memory_of(pid, *fields):
    status = Path(f"/proc/{pid}/status").read_text()
    return sum(int(re.findall(rf"{field}:\s*(\d+)", status)[0]) * 1024 for field in fields)


def usage_of(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return {"minor_faults": int(fields[7]), "major_faults": int(fields[9]), "cpu_s": (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")}


class Server(contextlib.ExitStack):
    """The program on ordinary memory, with no limit."""

    pid: int  # The program's, once it has started.

    def __init__(self, label, setup, folder):
        super().__init__()
        self.label, self.setup, self.folder = label, setup, folder

    def start(self):
        self.folder.mkdir()
        self.log = self.enter_context((self.folder / "log").open("a+"))
        launcher = self.prepare()
        with socket.create_server(("127.0.0.1", 0)) as unused:
            port = unused.getsockname()[1]
        self.process = start(self, [*launcher, *self.setup.command(port)], self.setup.host_cores, cwd=self.folder, stdout=self.log,
                             stderr=self.log, env={**os.environ, "LD_PRELOAD": str(self.setup.programs / "liblive-heap.so")})

        def listens():
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", port)) == 0

        self.wait_until(listens, self.process)
        # `tierswap run` has the program as its child.
        self.pid = int(Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read_text() or self.process.pid)
        self.client = start(self, [self.setup.programs / "live-client", port, self.setup.keys], self.setup.client_cores,
                            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=self.log, bufsize=0)

    def prepare(self):
        """Starts whatever pages the program, and returns what to put before its command."""
        return []

    def fail(self, what):
        self.log.seek(0)
        raise Failure(f"{self.setup.program}, {self.label}: {what}\n{self.log.read()[-2000:]}")

    def wait_until(self, condition, process):
        deadline = time.monotonic() + STARTUP_TIMEOUT_S
        while not condition():
            if process.poll() is not None or time.monotonic() > deadline:
                self.fail("it did not start")
            time.sleep(0.05)

    def ask(self, command):
        """Gives the client one of the commands of client.cc, and returns the requests made and the seconds taken."""
        with contextlib.suppress(ProcessLookupError, BrokenPipeError):
            os.kill(self.pid, signal.SIGCONT)
            self.client.stdin.write(f"{command}\n".encode())
            if answer := self.client.stdout.readline():
                os.kill(self.pid, signal.SIGSTOP)
                return tuple(map(float, answer.split()))
        return self.fail(f"`{command}` failed")

    def counters(self):
        """`faults` are those that waited for a swap-in. `all_faults` adds those that the kernel served from memory."""
        usage = usage_of(self.pid)
        return {"faults": usage["major_faults"], "all_faults": usage["major_faults"] + usage["minor_faults"], "server_cpu_s": usage["cpu_s"]}

    def dram(self):
        return memory_of(self.pid, "RssAnon", "VmPTE")

    def huge(self) -> int:
        """The bytes of the program's memory that huge pages map."""
        sizes = re.findall(r"(?:AnonHugePages|ShmemPmdMapped):\s*(\d+)", Path(f"/proc/{self.pid}/smaps_rollup").read_text())
        return sum(map(int, sizes)) * 1024

    def budget_at(self, overcommit):
        heap = max(map(int, re.findall(r"(?m)^Anonymous:\s*(\d+)", Path(f"/proc/{self.pid}/smaps").read_text()))) * 1024
        return Budget(int(heap / overcommit), self.dram() - heap)


class LinuxServer(Server):
    def __init__(self, label, setup, folder, budget, device):
        super().__init__(label, setup, folder)
        self.budget, self.device = budget, device

    def prepare(self):
        # Once swap is half full the kernel gives up clean pages' slots, and must write them again.
        self.enter_context(linux_swap.swap_device(self.device, self.folder, 2 * self.setup.heap + 64 * MIB))
        self.cgroup = self.enter_context(linux_swap.Cgroup(f"bench-live-{os.getpid()}", self.budget.heap + self.budget.other))
        return self.cgroup.enter_command()

    def dram(self):
        return self.cgroup.held()


class TierswapServer(Server):
    """The program on a cluster of its own. Its local NVM holds all that it swaps out, as a swap device would."""

    def __init__(self, label, setup, folder, budget, tierswap, options):
        super().__init__(label, setup, folder)
        self.budget, self.tierswap, self.options = budget, tierswap, options

    def prepare(self):
        heap, cluster = self.setup.heap, self.folder / "cluster"
        options = {"--hosts": 1, "--pool-nodes": 2, "--etcd-nodes": 1, "--host-nvm": 2 * heap, "--pool-node-nvm": 256 * MIB,
                   "--host-dram": f"{int(self.budget.heap * DRAM_TIER_SHARE) // MIB}MiB", "--sharing": "all", **self.options}
        words = [name if value == "" else f"{name}={value}" for name, value in options.items()]
        up = start(self, [self.tierswap, "up", "--dir", cluster, *words], self.setup.daemon_cores, stdout=self.log, stderr=self.log)
        self.wait_until((cluster / "cluster.json").exists, up)
        self.nodes = json.loads((cluster / "cluster.json").read_text())["nodes"]
        self.host = next(node for node in self.nodes if node["name"] == "host/0")
        self.idle_daemon = memory_of(self.host["pid"], "RssAnon")
        add = [self.tierswap, "vm", "add", "live", "--cluster", cluster, "--host=0", f"--size={heap}", f"--quota={heap}"]
        if subprocess.run(add, stdout=self.log, stderr=self.log).returncode != 0:
            self.fail("its VM was not admitted")
        resident = min(heap, int(self.budget.heap - self.metrics('tier_capacity_bytes{.*tier="dram"') - heap * METADATA_SHARE))
        return [self.tierswap, "run", "live", "--cluster", cluster, f"--resident={resident // 4096 * 4096}", "--"]

    def metrics(self, pattern):
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{self.host['metrics']}/metrics") as page:
            return sum(map(float, re.findall(rf"(?m)^tierswap_\w*?{pattern}.* (\S+)$", page.read().decode())))

    def counters(self):
        return {**super().counters(), "faults": self.metrics("swap_in_seconds_count"), "swap_ins": self.metrics("swap_ins_total"),
                "daemon_cpu_s": sum(usage_of(node["pid"])["cpu_s"] for node in self.nodes)}

    def dram(self):
        """The guest's memory file, mapped or not, and all that the daemon has grown by."""
        files = {file.stat().st_ino: file.stat().st_blocks * 512 for file in Path(f"/proc/{self.pid}/fd").iterdir()
                 if str(file.readlink()).startswith("/memfd:")}
        return super().dram() + sum(files.values()) + memory_of(self.host["pid"], "RssAnon") - self.idle_daemon
