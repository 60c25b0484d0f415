"""A host at its limit on threads or open files refuses what does not fit, and serves the rest."""

import contextlib
import os
import resource
import shutil
import time
import unittest

from tests.harness.cluster import Cluster
from tests.harness.memory_guest import MemoryGuest
from tests.harness.nbd_client import PAGE, NbdClient
from tests.harness.processes import TIERSWAP, is_running, run, wait_until

CONTENTS = os.urandom(PAGE)
HOST = "host/0"


class ProcessLimitTest(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(Cluster(etcd_nodes=1, host_nvm="64MiB", threads=2))
        self.host = self.cluster.nodes[HOST]
        self.uri = self.cluster.add_vm("first", size="1MiB")
        with NbdClient(self.uri) as disk:
            self.assertEqual(disk.write(0, CONTENTS), 0)

    def add(self, name):
        return self.cluster.command("vm", "add", name, "--host", 0, "--size", "64KiB", "--quota", "64KiB", check=False)

    def wait_for(self, condition, what):
        def holds():
            self.assertTrue(is_running(self.host["pid"]), self.cluster.logs())
            return condition()

        return wait_until(holds, what)

    @unittest.skipIf(os.geteuid() != 0, "only root can run the daemon as a user whose threads are all its own")
    def test_a_vm_or_a_guest_that_gets_no_thread_costs_no_other_anything(self):
        self.cluster.add_vm("memory", size="1MiB")
        memory_socket = self.cluster.vm("memory")["memory_socket"]
        self.cluster.kill(HOST)
        user = 61100 + os.getpid() % 4000
        program = shutil.copy(TIERSWAP, self.cluster.scratch)
        run("chown", "-R", user, self.cluster.scratch)
        self.host["argv"] = ["prlimit", "--nproc=30", "setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups", program,
                             "host", "--may-lose-pinned-stores", *self.host["argv"][2:]]
        self.cluster.forget_uptime(HOST)
        self.cluster.restart(HOST)
        self.cluster.wait_healthy()

        refusals = (added.stderr for n in range(30) if (added := self.add(f"vm{n}")).returncode != 0)
        self.assertIn("limit on threads", next(refusals))
        self.cluster.crash(HOST, lambda _: os.waitpid(self.host["pid"], 0))  # A zombie counts as a thread.
        with NbdClient(self.uri) as disk:
            self.assertEqual(disk.read(0, PAGE), CONTENTS)

        guest = MemoryGuest(memory_socket, 256, 64)
        self.addCleanup(guest.close)
        self.wait_for(lambda: guest.admitted, "the guest to attach")
        for name in "vm0", "vm1", "vm2":
            self.cluster.command("vm", "rm", name)
        guest.write(0, CONTENTS)
        self.assertEqual(guest.read(0), CONTENTS)

    def test_a_guest_waits_for_a_daemon_that_is_short_of_descriptors(self):
        self.cluster.add_vm("memory", size="1MiB")
        guest = MemoryGuest(self.cluster.vm("memory")["memory_socket"], 256, 64, is_patient=True)
        self.addCleanup(guest.close)
        for page in range(256):
            guest.write(page, CONTENTS)
        pid = self.host["pid"]
        usual = resource.prlimit(pid, resource.RLIMIT_NOFILE)
        highest = max(map(int, os.listdir(f"/proc/{pid}/fd")))
        for limit in range(highest - 16, highest + 4):  # So that each of the guest's descriptors is the one too many.
            resource.prlimit(pid, resource.RLIMIT_NOFILE, (limit, usual[1]))
            with contextlib.suppress(OSError):
                guest.hang_up()
            time.sleep(0.3)
            self.assertIsNone(guest.stopped)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, usual)
        self.assertEqual([guest.read(page) for page in range(256)], [CONTENTS] * 256)

    def test_a_host_starts_with_too_few_open_files_for_all_its_vms(self):
        for n in range(30):
            self.assertEqual(self.add(f"vm{n}").returncode, 0)
        unlimited = self.host["argv"]
        for limit in range(160, 167):  # So that each of a VM's descriptors is the one too many.
            self.cluster.kill(HOST)
            self.host["argv"] = ["prlimit", f"--nofile={limit}", *unlimited]
            self.cluster.restart(HOST)
            self.wait_for(lambda: "GUEST_CUT_OFF" in (problem["code"] for problem in self.cluster.status()["problems"]), "the host to serve")
        for n in range(30):
            self.cluster.command("vm", "rm", f"vm{n}")
        self.cluster.crash(HOST)
        with NbdClient(self.uri) as disk:
            self.assertEqual(disk.read(0, PAGE), CONTENTS)


if __name__ == "__main__":
    unittest.main()
