"""A daemon ends only for a reason, and its log gives that reason."""

import os
import signal
import subprocess
import sys
import unittest
from contextlib import contextmanager, suppress
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.processes import TIERSWAP, is_running, wait_until

SHELL = """
import subprocess, sys
print(subprocess.Popen(sys.argv[1:], process_group=0, stdout=sys.stderr).pid, flush=True)
sys.stdin.read()
"""


def is_paused(pid):
    return all("\nState:\tT" in status.read_text() for status in Path(f"/proc/{pid}/task").glob("*/status"))


class EndingTest(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(Cluster(etcd_nodes=1))

    @contextmanager
    def background_job(self, *argv):
        """Gives the job's pid. Its shell exits with the block, and leaves it an orphan."""
        with subprocess.Popen([sys.executable, "-c", SHELL, *argv], start_new_session=True, stdin=subprocess.PIPE,
                              stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as shell:
            job = os.pidfd_open(pid := int(shell.stdout.readline()))
            self.addCleanup(self.end_job, job, pid)
            yield pid

    def end_job(self, job, pid):
        with suppress(ProcessLookupError):
            signal.pidfd_send_signal(job, signal.SIGTERM)
        wait_until(lambda: not is_running(pid), "the job to end")
        os.close(job)

    def pause(self, pid):
        os.kill(pid, signal.SIGSTOP)
        wait_until(lambda: is_paused(pid), "the pause")

    def assert_resumes(self, pid):
        os.kill(pid, signal.SIGCONT)
        self.cluster.wait_healthy()

    def assert_logged(self, name, words):
        wait_until(lambda: words in Path(self.cluster.nodes[name]["log"]).read_text(), self.cluster.logs)

    def test_a_paused_daemon_outlives_the_shell_that_started_it(self):
        self.cluster.kill("host/0")
        with self.background_job(*self.cluster.nodes["host/0"]["argv"]) as host:
            self.cluster.wait_healthy()
            self.pause(host)
        self.assert_resumes(host)

    def test_a_cluster_with_a_paused_node_outlives_the_shell_that_started_it(self):
        self.cluster.stop()
        with self.background_job(TIERSWAP, "up", "--dir", self.cluster.dir):
            wait_until((self.cluster.dir / "cluster.json").exists, self.cluster.logs)
            self.cluster.read_manifest()
            self.pause(host := self.cluster.nodes["host/0"]["pid"])
        self.assert_resumes(host)

    def test_the_log_names_the_signal_and_its_sender(self):
        for name, number in ("host/0", signal.SIGTERM), ("pool/0", signal.SIGSEGV):
            self.cluster.signal(name, number)
            self.assert_logged(name, f"{number.name} from process {os.getpid()}")
        self.cluster.kill("pool/1")
        self.assert_logged("pool/1", "ended by SIGKILL")
        self.assertEqual(self.cluster.stop(signal.SIGHUP), 0)
        self.assert_logged("pool/2", "killed by the command that runs its cluster")


if __name__ == "__main__":
    unittest.main()
