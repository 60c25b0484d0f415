"""What a daemon does about the system around it: core dumps, its log, its watchdog and its ports."""

import contextlib
import ctypes
import fcntl
import os
import re
import resource
import signal
import socket
import subprocess
import unittest
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.nbd_client import PAGE, NbdClient
from tests.harness.processes import PATIENCE_S, is_running, wait_until

HOST = "host/0"
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
WAIT_FOR_THREADS = 0x40000000


def is_the_kernels(thread):
    """The workers of io_uring come and go."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return "iou-" in Path(f"/proc/{thread}/comm").read_text()
    return True


class DaemonTest(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(Cluster(pool_nodes=2, etcd_nodes=1))

    def start_again(self, name, **options):
        """`options` are Popen's."""
        self.cluster.kill(name)
        daemon = subprocess.Popen(self.cluster.nodes[name]["argv"], **{"stderr": subprocess.DEVNULL, **options})
        self.addCleanup(daemon.wait)
        self.addCleanup(daemon.kill)
        self.cluster.nodes[name]["pid"] = daemon.pid
        self.cluster.wait_healthy()
        return daemon


class CoreDumps(DaemonTest):
    @unittest.skipIf(resource.getrlimit(resource.RLIMIT_CORE)[1] != resource.RLIM_INFINITY, "this user may make no core dumps")
    def test_an_aborted_daemon_leaves_none(self):
        for name in HOST, "pool/0":
            daemon = self.start_again(name, cwd=self.cluster.scratch, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_CORE, (-1, -1)))
            daemon.send_signal(signal.SIGABRT)  # As systemd's watchdog does.
            self.assertEqual(os.waitid(os.P_PID, daemon.pid, os.WEXITED | os.WNOWAIT).si_code, os.CLD_KILLED)
            self.start_again(name)


class Log(DaemonTest):
    def full_pipe(self):
        """Returns its writing end."""
        reader, writer = os.pipe()
        self.addCleanup(os.close, reader)
        self.addCleanup(os.close, writer)
        os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
        return writer

    def test_a_log_that_nobody_reads_keeps_no_daemon_from_ending(self):
        for name, number in (HOST, signal.SIGABRT), ("pool/0", signal.SIGTERM):
            daemon = self.start_again(name, stderr=self.full_pipe())
            daemon.send_signal(number)
            wait_until(lambda: not is_running(daemon.pid), f"{name} to end on {number.name}")
            self.start_again(name)

    def test_a_log_that_nobody_reads_stops_no_etcd(self):
        self.cluster.kill("etcd/0")
        member = subprocess.Popen(self.cluster.nodes["etcd/0"]["argv"], stderr=self.full_pipe())
        self.addCleanup(member.wait)
        self.addCleanup(member.kill)
        wait_until(lambda: self.cluster.status()["healthy"], "etcd to serve", 15)

    def test_the_last_lines_of_etcd_reach_the_log(self):
        self.cluster.kill("etcd/0")
        with open(self.cluster.scratch / "log", "w+") as log:
            member = subprocess.Popen(self.cluster.nodes["etcd/0"]["argv"], stderr=log)
            self.addCleanup(member.wait)
            self.addCleanup(member.kill)
            wait_until(lambda: self.cluster.status()["healthy"], "etcd to serve")
            member.send_signal(signal.SIGQUIT)
            wait_until(lambda: "SIGQUIT: quit" in Path(log.name).read_text(), "the reason for its exit")

    def test_a_log_that_nobody_reads_stops_no_daemon(self):
        for name in HOST, "pool/0":
            reader, writer = os.pipe()
            self.addCleanup(os.close, reader)
            self.addCleanup(os.close, writer)
            os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
            self.start_again(name, stderr=writer)
            with NbdClient(self.cluster.add_vm(name[:4], size="1MiB")) as disk:
                self.assertEqual(disk.write(0, b"x" * PAGE), 0)

            def log_after_a_stranger():
                with socket.create_connection(self.cluster.nodes[name]["addresses"][0].split(":"), PATIENCE_S) as stranger:
                    stranger.sendall(b"This is no handshake.")
                with contextlib.suppress(BlockingIOError):
                    return os.read(reader, 1 << 20)
                return b""

            os.set_blocking(reader, False)
            wait_until(lambda: re.search(rb"dropped \d+ lines", log_after_a_stranger()), "the log to go on")


@unittest.skipIf(os.geteuid() != 0, "only root can stop one thread of a daemon")
class Watchdog(DaemonTest):
    def test_it_is_not_fed_while_the_shard_hangs(self):
        systemd = self.enterContext(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
        systemd.bind(str(self.cluster.scratch / "notify"))

        def is_fed(within_s):
            systemd.settimeout(within_s)
            with contextlib.suppress(TimeoutError):
                while b"WATCHDOG=1" not in systemd.recv(100):
                    pass
                return True
            return False

        daemon = self.start_again(HOST, env=os.environ | {"NOTIFY_SOCKET": systemd.getsockname(), "WATCHDOG_USEC": "1500000"})
        self.assertTrue(is_fed(PATIENCE_S))
        ptrace = ctypes.CDLL(None).ptrace
        with contextlib.ExitStack() as hung:
            # The first thread runs the control loop, and goes on.
            for thread in {int(task.name) for task in Path(f"/proc/{daemon.pid}/task").iterdir()} - {daemon.pid}:
                if is_the_kernels(thread) or ptrace(PTRACE_SEIZE, thread, None, None) != 0:
                    continue
                ptrace(PTRACE_INTERRUPT, thread, None, None)
                os.waitpid(thread, WAIT_FOR_THREADS)
                hung.callback(ptrace, PTRACE_DETACH, thread, None, None)
            wait_until(lambda: not is_fed(5), "the feeding to stop", 30)
        self.assertTrue(is_fed(PATIENCE_S))


class Ports(DaemonTest):
    def test_a_host_serves_pages_only_to_its_own_machine(self):
        """So its clients go back in time with it: see journal/880. Neither the API nor the metrics carry pages."""
        uri = self.cluster.add_vm("guest")
        self.assertTrue(uri.startswith("nbd+unix:"), uri)
        sockets = set()
        for fd in Path(f"/proc/{self.cluster.nodes[HOST]['pid']}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                sockets.add(os.readlink(fd))
        rows = [line.split() for table in Path("/proc/net").glob("tcp*") for line in table.read_text().splitlines()[1:]]
        ports = {int(row[1].split(":")[1], 16) for row in rows if row[3] == "0A" and f"socket:[{row[9]}]" in sockets}
        self.assertEqual(len(ports - {int(self.cluster.nodes[HOST]["metrics"].split(":")[1])}), 1, "only the API's")

    def test_an_etcd_members_metrics_on_localhost_are_open_to_no_other_address(self):
        config, port = self.cluster.config("etcd/0"), int(self.cluster.nodes["etcd/0"]["metrics"].split(":")[1])
        config.write_text(re.sub(r"(?m)^metrics = .*", f'metrics = "localhost:{port}"', config.read_text()))
        self.start_again("etcd/0")
        socket.create_connection(("127.0.0.1", port), PATIENCE_S).close()
        self.assertRaises(ConnectionRefusedError, socket.create_connection, ("127.0.0.2", port), PATIENCE_S)


if __name__ == "__main__":
    unittest.main()
