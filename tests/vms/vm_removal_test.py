"""`vm rm` spares a VM that is in use, and a removed VM's clients never reach the next of its name."""

import os
import re
import signal
import subprocess
import unittest
from pathlib import Path
from urllib.parse import unquote

from tests.harness.cluster import Cluster
from tests.harness.memory_guest import MemoryGuest
from tests.harness.nbd_client import PAGE, NbdClient
from tests.harness.processes import PATIENCE_S, TIERSWAP, run, wait_until

PAGES, RESIDENT = 256, 64


class RemovalTest(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(Cluster(hosts=2, etcd_nodes=1))
        self.uri = self.add()

    def add(self, host=0):
        return self.cluster.add_vm("web", size=PAGES * PAGE, host=host)

    def remove(self, *options):
        return self.cluster.command("vm", "rm", "web", *options, check=False)

    def start_removal(self):
        return subprocess.Popen([TIERSWAP, "vm", "rm", "web", "--cluster", self.cluster.dir], stderr=subprocess.PIPE, text=True)

    def assert_kept(self, reason, *options):
        refused = self.remove(*options)
        self.assertNotEqual(refused.returncode, 0)
        self.assertIn(reason, refused.stderr)
        self.assertEqual([vm["name"] for vm in self.cluster.served_vms()], ["web"])

    def start_qemu(self, holds_disk=True):
        """QEMU's block layer, which reconnects as a guest's does. It has written a page of ones."""
        options = self.cluster.command("vm", "show", "web", "--qemu").stdout.split()[1]
        if not holds_disk:
            options = re.sub(r"export=[^,]*", "export=web", options)
        qemu = self.enterContext(subprocess.Popen(["qemu-io", "--image-opts", options], text=True, stdin=subprocess.PIPE,
                                                  stdout=subprocess.PIPE, stderr=subprocess.STDOUT))
        self.addCleanup(qemu.kill)
        print("write -P 1 0 4k", file=qemu.stdin, flush=True)
        wait_until(lambda: self.cluster.vm("web")["used_bytes"], "QEMU's write")
        return qemu


class WithoutThePool(RemovalTest):
    def test_neither_a_removal_nor_its_repetition_succeeds_until_the_pool_has_heard(self):
        pool = [name for name in self.cluster.nodes if name.startswith("pool/")]
        self.cluster.kill(*pool)
        for _ in range(2):
            failed = self.remove()
            self.assertNotEqual(failed.returncode, 0)
            self.assertIn("no majority of the pool nodes has recorded", failed.stderr)
        for name in pool:
            self.cluster.restart(name)
        self.cluster.wait_healthy()
        self.add(host=0)


class ReusedName(RemovalTest):
    def test_an_old_qemu_neither_reads_nor_writes_the_new_vm(self):
        """A removal ends the disk's holder. This QEMU opens the disk as a tool does, so it lives on, and any disk that it reached would admit it."""
        qemu = self.start_qemu(holds_disk=False)
        self.assert_kept(f"process {qemu.pid} is connected")
        self.assertRegex(self.remove("--force").stderr, r"4\.0 KiB .* is lost")
        with NbdClient(self.add()) as new:
            self.assertEqual(new.read(0, PAGE), bytes(PAGE))
            self.assertEqual(new.write(0, b"secret".ljust(2 * PAGE)), 0)
            with self.assertRaises(subprocess.TimeoutExpired) as waiting:
                qemu.communicate("aio_read -v 0 512\naio_write -P 2 4k 4k\naio_flush\n", timeout=4)
            self.assertNotIn(b"secret", waiting.exception.stdout or b"")
            self.assertEqual(new.read(0, 2 * PAGE), b"secret".ljust(2 * PAGE))

    def test_the_new_uri_lasts_and_no_old_one_comes_back(self):
        old = []
        for host in 1, 0, 0:
            self.assertEqual(self.remove().returncode, 0)
            old.append(self.uri)
            self.uri = self.add(host)
        for losses in (), (self.cluster.forget_uptime,), (self.cluster.forget_uptime, self.cluster.wipe):
            self.cluster.crash("host/0", *losses)
            self.assertEqual(self.cluster.vm("web")["uri"], self.uri)
            NbdClient(self.uri).socket.close()
            for uri in old:
                self.assertRaises(FileNotFoundError, NbdClient, uri)

    def test_a_repeated_command_spares_the_new_vm(self):
        old = self.cluster.vm("web")["id"]
        self.assertEqual(self.remove("--id", old).returncode, 0)
        self.add()
        self.assert_kept("unchanged", "--id", old, "--force")
        changed = self.cluster.command("vm", "set", "web", "--quota=4KiB", "--id", old, check=False)
        self.assertIn("unchanged", changed.stderr)

    def test_a_delayed_command_spares_the_new_vm(self):
        """The command has asked etcd by the time that it dials the host. If it gives up instead of going on, try again."""
        port = int(self.cluster.nodes["host/0"]["addresses"][0].rsplit(":")[-1])

        def callers():
            return set(re.findall(rf"(\S+) \S+:{port:04X} 01 ", Path("/proc/net/tcp").read_text()))

        def refused_by_the_host():
            self.cluster.signal("host/0", signal.SIGSTOP)
            before, delayed = callers(), self.start_removal()
            self.addCleanup(delayed.kill)
            wait_until(lambda: callers() - before, "the command to dial the host")
            delayed.send_signal(signal.SIGSTOP)
            self.cluster.signal("host/0", signal.SIGCONT)
            self.assertEqual(self.remove().returncode, 0)
            uri = self.add()
            delayed.send_signal(signal.SIGCONT)
            complaint = delayed.communicate()[1]
            self.assertEqual(self.cluster.vm("web")["uri"], uri)
            return "belongs to another VM" in complaint

        wait_until(refused_by_the_host, "a delayed command to reach the host")

    def test_no_file_outlasts_its_vm(self):
        socket = Path(self.cluster.vm("web")["memory_socket"])
        files = sorted(socket.parent.glob(socket.stem + ".*"))
        self.assertEqual(self.remove().returncode, 0)
        self.assertFalse(any(map(Path.exists, files)))
        self.cluster.crash("host/0", lambda _: [file.touch() for file in files])
        wait_until(lambda: not any(map(Path.exists, files)), "stale files to be removed")


class InUse(RemovalTest):
    def test_a_disk_is_in_use_until_the_client_of_an_earlier_daemon_exits(self):
        qemu = self.start_qemu()
        for _ in range(2):
            self.cluster.crash("host/0")
            self.assert_kept(f"process {qemu.pid}")
        run("qemu-io", "-f", "raw", "-c", "read -P 1 0 4k", self.uri)
        self.assert_kept(f"process {qemu.pid}")
        qemu.kill()
        qemu.wait(PATIENCE_S)
        self.assertEqual(self.remove().returncode, 0)

    def test_a_client_that_races_the_removal_is_seen_or_never_served(self):
        for _ in range(10):
            removing = self.start_removal()
            while removing.poll() is None:
                try:
                    client = NbdClient(self.uri)
                except OSError:
                    continue
                with client:
                    self.assertEqual(client.write(0, b"mine"), 0)
            removing.communicate()
            if removing.returncode == 0:
                self.uri = self.add()

    def test_a_memory_guest_counts_while_it_is_between_daemons(self):
        guest = MemoryGuest(path := self.cluster.vm("web")["memory_socket"], PAGES, RESIDENT)
        self.addCleanup(guest.close)
        for page in range(PAGES):
            guest.write(page, os.urandom(PAGE))
        self.assert_kept("a guest runs")
        guest.path = "/nowhere"
        self.cluster.kill("host/0")
        self.cluster.restart("host/0")
        self.cluster.wait_cut_off()
        self.assert_kept("a guest runs")
        self.assertIn("is lost", self.remove("--force").stderr)
        self.assertEqual(os.fstat(guest.lock).st_nlink, 0)  # Which tells a guest to stop.
        self.add()
        self.assertNotEqual(self.cluster.vm("web")["memory_socket"], path)
        guest.path = self.cluster.vm("web")["memory_socket"]
        self.assertIn("removed", wait_until(lambda: guest.stopped, "the new VM to refuse it"))


class UsersOutOfSight(RemovalTest):
    def restart_without_sockets(self):
        self.cluster.kill("host/0")
        socket = Path(unquote(self.uri.split("socket=")[1]))
        socket.unlink()
        socket.mkdir()
        self.cluster.restart("host/0")
        self.cluster.wait_cut_off()

    def test_a_memory_guest_counts_although_its_sockets_cannot_be_made(self):
        guest = MemoryGuest(self.cluster.vm("web")["memory_socket"], PAGES, RESIDENT)
        self.addCleanup(guest.close)
        for page in range(PAGES):
            guest.write(page, os.urandom(PAGE))
        self.restart_without_sockets()
        self.assert_kept("a guest runs")
        self.assertTrue(self.cluster.served_vms()[0]["in_use"])
        self.assertIn("is lost", self.remove("--force").stderr)
        self.assertEqual(os.fstat(guest.lock).st_nlink, 0)

    def test_so_does_a_disks_client_until_it_exits(self):
        qemu = self.start_qemu()
        self.restart_without_sockets()
        self.assert_kept(f"process {qemu.pid}")
        qemu.kill()
        qemu.wait(PATIENCE_S)
        self.assertEqual(self.remove().returncode, 0)

    @unittest.skipIf(os.geteuid() != 0 or run("unshare", "--mount", "true", check=False).returncode, "mounts are not allowed")
    def test_a_client_that_came_while_the_runtime_folder_was_full_is_remembered(self):
        """The folder is a small tmpfs, in a namespace that only the daemon and one other process share."""
        folder, node = self.cluster.dir / "run" / "host0", self.cluster.nodes["host/0"]
        self.cluster.kill("host/0")
        keeper = self.enterContext(subprocess.Popen(["unshare", "--mount", "sh", "-c", 'mount -t tmpfs -o size=1m,mode=700 run "$0" && echo && read _', folder],
                                                    stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        self.assertEqual(keeper.stdout.readline(), b"\n")
        node["argv"] = ["nsenter", f"--target={keeper.pid}", "--mount", *node["argv"]]
        self.cluster.restart("host/0")
        self.cluster.wait_healthy()

        inside = Path(f"/proc/{keeper.pid}/root{folder}")
        self.assertRaises(OSError, (inside / "filler").write_bytes, bytes(2 << 20))
        with NbdClient(f"socket={next(inside.glob('*.nbd'))}") as disk:
            self.assertEqual(disk.write(0, b"mine"), 0)
            (inside / "filler").unlink()
            self.cluster.crash("host/0")
            self.assert_kept(f"process {os.getpid()}")


if __name__ == "__main__":
    unittest.main()
