"""A VM that a hypervisor holds lets in no second hypervisor, and no neighbour in `guest_group`."""

import grp
import multiprocessing
import os
import shlex
import shutil
import socket
import struct
import unittest
from concurrent.futures import ProcessPoolExecutor
from errno import ENOSPC
from pathlib import Path
from unittest import mock

from tests.harness.cluster import Cluster
from tests.harness.libvirt_host import NOBODY
from tests.harness.linux_guest import LinuxGuest
from tests.harness.memory_guest import MemoryGuest
from tests.harness.nbd_client import PAGE, WRITE, NbdClient, connect, header
from tests.harness.processes import PATIENCE_S, compile_c, run, wait_until

SECRET = b"secret".ljust(PAGE)
PAGES, RESIDENT = 256, 64
OWNER, OTHER = 61001, 61002

# The next functions run in a process of another user, which keeps its connections here.
kept = []


def become(user):
    os.setgroups([])
    os.setgid(NOBODY)
    os.setuid(user)


def open_disk(uri, export=b""):
    """Returns the first page, or None if the disk is refused."""
    try:
        kept.append(NbdClient(uri, export=export))
    except ConnectionError:
        return None
    return kept[-1].read(0, PAGE)


def write_secret():
    return kept[-1].write(0, SECRET)


def write_two_secrets():
    """Returns the first answer."""
    kept[-1].socket.sendall(header(WRITE, PAGE, PAGE) + SECRET)
    return write_secret()


def is_admitted(uri, export=b""):
    try:
        kept.append(NbdClient(uri, export=export))
    except ConnectionError:
        return False
    return True


def fill_disk(uri, export, pages):
    return is_admitted(uri, export) and not any(kept[-1].write(page * PAGE, os.urandom(64 * PAGE)) for page in range(0, pages, 64))


def begin_handshakes(uri, count):
    """Returns once the daemon has greeted or closed each connection."""
    for _ in range(count):
        kept.append(connect(uri))
        kept[-1].recv(18, socket.MSG_WAITALL)


def finish_handshake(export):
    """Returns whether the disk was opened."""
    try:
        kept[-1].sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(export)) + export)
        return len(kept[-1].recv(10, socket.MSG_WAITALL)) == 10
    except ConnectionError:
        return False


def attach_without_the_lock(path, own_path):
    """Returns the refusal, if any."""
    guest = MemoryGuest(own_path, PAGES, RESIDENT)
    guest.path = path
    wait_until(lambda: guest.stopped or guest.admitted, "a verdict")
    guest.close()
    return guest.stopped


def writable_files(paths):
    return [path for path in paths if os.access(path, os.W_OK)]


class SecondQemuTest(unittest.TestCase):
    def test_it_is_refused_a_running_guests_disk_and_gets_it_once_that_guest_has_ended(self):
        cluster = self.enterContext(Cluster(etcd_nodes=1, host_nvm="256MiB", pool_node_nvm="256MiB"))
        cluster.add_vm("vm0", size="256MiB")
        options = shlex.split(cluster.command("vm", "show", "vm0", "--qemu").stdout)
        with LinuxGuest(cluster.scratch, 160, options) as first:
            first.expect("is up")
            first.shell("mkswap /dev/vda && swapon -d /dev/vda")
            first.type("churn 150")
            first.expect("all right")
            for _ in range(2):  # The second time, the first QEMU has not connected again.
                second = run("qemu-system-x86_64", "-nodefaults", "-display", "none", "-S", "-monitor", "stdio", *options, input="quit\n", check=False)
                self.assertIn(f"in use by process {first.pid()}", second.stderr)
                cluster.crash("host/0")
            first.type("round")
            first.expect("all right")
        with LinuxGuest(cluster.scratch, 160, options) as restarted:
            restarted.expect("is up")
            restarted.shell("swapon /dev/vda")


@unittest.skipIf(os.geteuid() != 0, "only root can run processes as other users")
class OtherUsersTest(unittest.TestCase):
    options = {}

    def setUp(self):
        self.cluster = self.enterContext(Cluster(etcd_nodes=1, guest_group=grp.getgrgid(NOBODY).gr_name, **self.options))
        self.uri = self.cluster.add_vm("vm0", size=PAGES * PAGE)
        for folder in self.cluster.scratch, self.cluster.dir, self.cluster.dir / "run":
            folder.chmod(0o755)

    def process_of(self, user):
        """It starts now, so that it inherits nothing that the test opens later."""
        process = self.enterContext(ProcessPoolExecutor(1, multiprocessing.get_context("fork"), become, [user]))
        self.ask(process, os.getpid)
        return process

    def own_lock(self):
        """Returns a path whose lock file anyone may take."""
        (lock := self.cluster.scratch / "own.lock").touch()
        lock.chmod(0o666)
        return str(lock.with_suffix(""))

    def ask(self, process, function, *arguments):
        return process.submit(function, *arguments).result(PATIENCE_S)


class NeighbourTest(OtherUsersTest):
    def test_a_held_disk_admits_only_its_hypervisor_and_root_across_restarts(self):
        twin, other, hypervisor = map(self.process_of, (OWNER, OTHER, OWNER))
        self.assertEqual(self.ask(hypervisor, open_disk, self.uri, b"hypervisor:"), bytes(PAGE))
        self.assertEqual(self.ask(hypervisor, write_secret), 0)
        for _ in range(3):
            for neighbour in twin, other:
                for export in b"", b"hypervisor:":
                    self.assertIsNone(self.ask(neighbour, open_disk, self.uri, export))
            self.cluster.crash("host/0")
        with NbdClient(self.uri) as root:
            self.assertEqual(root.read(0, PAGE), SECRET)
        self.assertEqual(self.ask(hypervisor, open_disk, self.uri, b"hypervisor:"), SECRET)

        hypervisor.shutdown()
        self.assertIsNone(self.ask(other, open_disk, self.uri))
        self.assertEqual(self.ask(twin, open_disk, self.uri, b"hypervisor:"), SECRET)

    def test_plain_clients_share_a_disk_with_their_own_user_only(self):
        first, second, other = map(self.process_of, (OWNER, OWNER, OTHER))
        self.assertEqual(self.ask(first, open_disk, self.uri), bytes(PAGE))
        self.assertEqual(self.ask(first, write_secret), 0)
        for _ in range(2):
            self.assertIsNone(self.ask(other, open_disk, self.uri))
            self.assertEqual(self.ask(second, open_disk, self.uri), SECRET)
            self.cluster.crash("host/0")

    def test_a_neighbour_that_came_first_never_shares_a_disk_with_a_hypervisor(self):
        hypervisor, twin = map(self.process_of, (OWNER, OWNER))
        self.assertEqual(self.ask(twin, open_disk, self.uri), bytes(PAGE))
        self.assertIsNone(self.ask(hypervisor, open_disk, self.uri, b"hypervisor:"))
        twin.shutdown()
        self.assertEqual(self.ask(hypervisor, open_disk, self.uri, b"hypervisor:"), bytes(PAGE))

    def test_a_neighbour_cannot_take_the_place_of_a_guest_that_is_between_daemons(self):
        neighbour = self.process_of(OTHER)
        guest = MemoryGuest(path := self.cluster.vm("vm0")["memory_socket"], PAGES, RESIDENT)
        self.addCleanup(guest.close)
        for page in range(PAGES):
            guest.write(page, SECRET)
        guest.path = "/nowhere"
        self.cluster.kill("host/0")
        self.cluster.restart("host/0")
        self.cluster.wait_cut_off()
        refusal = self.ask(neighbour, attach_without_the_lock, path, self.own_lock())
        self.assertIn("has a guest already", refusal or "")
        guest.path = path
        self.assertTrue(all(guest.read(page) == SECRET for page in range(PAGES)))

    def test_a_neighbour_can_change_no_file_of_a_vm(self):
        """One byte in the lock file would make the next daemon free a swap disk's pages, as those of a memory guest that has left."""
        files = [file for file in (self.cluster.dir / "run" / "host0").glob("vm-*") if not file.is_socket()]
        self.assertTrue(files)
        self.assertEqual(self.ask(self.process_of(OTHER), writable_files, files), [])


class HolderTest(OtherUsersTest):
    def test_a_neighbours_connections_do_not_keep_a_hypervisor_from_connecting_again(self):
        hypervisor, twin = map(self.process_of, (OWNER, OWNER))
        self.assertEqual(self.ask(hypervisor, open_disk, self.uri, b"hypervisor:"), bytes(PAGE))
        self.cluster.crash("host/0")
        self.ask(twin, begin_handshakes, self.uri, 64)
        self.ask(hypervisor, begin_handshakes, self.uri, 1)
        self.ask(twin, begin_handshakes, self.uri, 64)
        self.assertTrue(self.ask(hypervisor, finish_handshake, b"hypervisor:"))

    def test_a_hypervisor_that_left_no_page_has_no_claim_to_the_next_users(self):
        hypervisor, other = map(self.process_of, (OWNER, OTHER))
        self.assertEqual(self.ask(hypervisor, open_disk, self.uri, b"hypervisor:"), bytes(PAGE))
        hypervisor.shutdown()
        self.assertEqual(self.ask(other, open_disk, self.uri), bytes(PAGE))
        self.assertEqual(self.ask(other, write_secret), 0)
        self.cluster.crash("host/0")
        self.assertEqual(self.ask(other, open_disk, self.uri), SECRET)

    @unittest.skipIf(run("unshare", "--pid", "--fork", "true", check=False).returncode, "needs a PID namespace")
    def test_a_daemon_that_cannot_tell_processes_apart_lets_none_hold_a_vm(self):
        """After a restart it would take any process of the same user for the holder."""
        self.cluster.add_vm("memory", size=PAGES * PAGE)
        hypervisor, guest = map(self.process_of, (OWNER, OWNER))
        self.cluster.kill("host/0")
        self.cluster.nodes["host/0"]["argv"][:0] = ["unshare", "--pid", "--mount-proc", "--kill-child"]
        self.cluster.restart("host/0")
        self.cluster.wait_healthy()
        self.assertIsNone(self.ask(hypervisor, open_disk, self.uri, b"hypervisor:"))
        self.assertEqual(self.ask(hypervisor, open_disk, self.uri), bytes(PAGE))
        refusal = self.ask(guest, attach_without_the_lock, self.cluster.vm("memory")["memory_socket"], self.own_lock())
        self.assertIn("PID namespace", refusal or "")

    def test_a_holder_is_remembered_while_its_host_runs_without_its_vm(self):
        twin, hypervisor = map(self.process_of, (OWNER, OWNER))
        self.assertEqual(self.ask(hypervisor, open_disk, self.uri, b"hypervisor:"), bytes(PAGE))
        self.cluster.kill("host/0")
        [clients] = (self.cluster.dir / "run/host0").glob("*.clients")
        of_unknown_vm = clients.rename(clients.with_name(f"vm-0-{0:016x}.nbd.clients"))
        self.cluster.restart("host/0")
        self.cluster.wait_healthy()
        self.cluster.kill("host/0")
        self.assertTrue(of_unknown_vm.exists())
        clients.write_bytes(of_unknown_vm.read_bytes())
        self.cluster.restart("host/0")
        self.cluster.wait_healthy()
        self.assertIsNone(self.ask(twin, open_disk, self.uri, b"hypervisor:"))
        hypervisor.shutdown()
        self.cluster.crash("host/0")
        wait_until(lambda: not of_unknown_vm.exists(), "the file to be removed")

    def test_what_a_hypervisor_left_stays_its_users_after_a_reboot(self):
        hypervisor, other, restarted = map(self.process_of, (OWNER, OTHER, OWNER))
        self.assertEqual(self.ask(hypervisor, open_disk, self.uri, b"hypervisor:"), bytes(PAGE))
        self.assertEqual(self.ask(hypervisor, write_secret), 0)
        hypervisor.shutdown()
        for _ in range(2):
            self.cluster.crash("host/0", self.cluster.forget_uptime)
            for export in b"", b"hypervisor:":
                self.assertIsNone(self.ask(other, open_disk, self.uri, export), "another user read the page")
        self.assertEqual(self.ask(restarted, open_disk, self.uri, b"hypervisor:"), SECRET)


class ClaimTest(OtherUsersTest):
    def test_a_neighbour_that_held_the_vm_on_an_empty_disk_gets_no_page_of_the_disk_that_comes_back(self):
        for user in OWNER, 0:
            uri = self.cluster.add_vm(f"of{user}", size=PAGES * PAGE)
            hypervisor, other = map(self.process_of, (user, OTHER))
            self.assertEqual(self.ask(hypervisor, open_disk, uri, b"hypervisor:"), bytes(PAGE))
            self.assertEqual(self.ask(hypervisor, write_secret), 0)
            hypervisor.shutdown()
            data, aside = Path(self.cluster.nodes["host/0"]["data"]), self.cluster.scratch / "aside"
            self.cluster.crash("host/0", lambda _: shutil.copytree(data, aside), self.cluster.wipe, self.cluster.forget_uptime)
            self.assertTrue(self.ask(other, is_admitted, uri, b"hypervisor:"))
            self.cluster.crash("host/0", lambda name: self.cluster.roll_back(name, str(aside)))
            self.assertIsNone(self.ask(other, open_disk, uri, b"hypervisor:"), "another user read the page")
            with NbdClient(uri) as root:
                self.assertEqual(root.read(0, PAGE), SECRET)
            shutil.rmtree(aside)

    def test_a_page_that_is_still_being_committed_is_its_hypervisors(self):
        uri, hang = self.cluster.add_vm("small", size=PAGES * PAGE, quota=PAGE), self.cluster.scratch / "hang"
        shim = compile_c("harness/disk.c", self.cluster.scratch / "disk.so", "-shared", "-fPIC")
        hypervisor, other = map(self.process_of, (OWNER, OTHER))
        self.cluster.kill("host/0")
        with mock.patch.dict(os.environ, LD_PRELOAD=str(shim), DISK_HANGS=str(hang), DISK_COUNTS=str(self.cluster.scratch / "counts"), NO_IO_URING="1"):
            self.cluster.restart("host/0")
        self.cluster.wait_healthy()
        self.assertTrue(self.ask(hypervisor, is_admitted, uri, b"hypervisor:"))
        hang.touch()
        self.assertEqual(self.ask(hypervisor, write_two_secrets), ENOSPC)  # The other one has taken the quota.
        hypervisor.shutdown()
        self.assertFalse(self.ask(other, is_admitted, uri))


class LeftoverTest(OtherUsersTest):
    options = {"host_nvm": "16MiB", "host_dram": 0}

    def test_pool_pages_of_a_hypervisor_are_roots_after_a_reboot_on_an_empty_disk(self):
        """Those of a plain client stay open to it."""
        pages = 6144
        held, plain = (self.cluster.add_vm(name, size=pages * PAGE) for name in ("held", "plain"))
        hypervisor, other = map(self.process_of, (OWNER, OTHER))
        self.assertTrue(self.ask(hypervisor, fill_disk, held, b"hypervisor:", pages))
        self.assertTrue(self.ask(other, fill_disk, plain, b"", pages))
        hypervisor.shutdown()
        self.cluster.crash("host/0", self.cluster.wipe, self.cluster.forget_uptime)
        for _ in range(2):
            self.assertTrue(all(self.cluster.vm(name)["used_bytes"] for name in ("held", "plain")))
            self.assertFalse(self.ask(other, is_admitted, held))
            self.assertTrue(self.ask(other, is_admitted, plain))
            self.cluster.crash("host/0", self.cluster.forget_uptime)
        with NbdClient(held) as root:
            self.assertEqual(root.write(0, bytes(pages * PAGE)), 0)
        self.assertTrue(self.ask(other, is_admitted, held))


if __name__ == "__main__":
    unittest.main()
