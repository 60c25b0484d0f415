"""Guests get a daemon after a restart or a reload, although the last one ends slowly, the network is gone or the umask is strict."""

import configparser
import ctypes
import grp
import os
import socket
import stat
import time
import unittest

from tests.harness.cluster import Cluster
from tests.harness.memory_guest import PAGE, MemoryGuest
from tests.harness.processes import ROOT, is_running, run, wait_until

HOST = "host/0"
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_O_TRACEEXIT = 17, 0x4206, 0x40


class Handover(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(pool_nodes=2, etcd_nodes=1, pool_node_nvm="64MiB"))
        self.node = self.cluster.node(HOST)
        self.cluster.add_vm("guest", "4MiB")
        self.guest = MemoryGuest(self.cluster.vm("guest")["memory_socket"], 1024, 256)
        self.addCleanup(self.guest.close)
        wait_until(lambda: self.guest.admitted, "the guest to be admitted")
        self.pages = [os.urandom(PAGE) for _ in range(1024)]
        for number, page in enumerate(self.pages):
            self.guest.write(number, page)
        self.node.log.write_text("")

    def await_line(self, words: str) -> None:
        wait_until(lambda: words in self.node.log.read_text() or not is_running(self.cluster.nodes[HOST]["pid"]), self.cluster.logs)
        self.assertIn(words, self.node.log.read_text())

    def assert_serves(self) -> None:
        self.await_line("is serving")
        self.assertTrue([self.guest.read(number) for number in range(1024)] == self.pages)

    def restart_in(self, namespace: str, preparation: str) -> None:
        if run("unshare", namespace, "true", check=False).returncode:
            self.skipTest("needs namespaces")
        self.cluster.kill(HOST)
        self.cluster.nodes[HOST]["argv"][:0] = ["unshare", namespace, "sh", "-c", f'{preparation} && exec "$@"', "sh"]
        self.cluster.restart(HOST)

    def test_a_restart_without_the_machines_address(self) -> None:
        self.node.configure(listen="192.0.2.1:7400", metrics="192.0.2.1:7401")
        self.restart_in("--net", "ip link set lo up")
        self.assert_serves()
        beside_it = ["nsenter", "--net", "--target", self.cluster.nodes[HOST]["pid"]]
        run(*beside_it, "ip", "address", "add", "192.0.2.1/32", "dev", "lo")
        wait_until(lambda: run(*beside_it, "ss", "-ltn").stdout.count("192.0.2.1:740") == 2, "both ports to open")

    def test_a_restart_without_the_machines_name(self) -> None:
        hosts, switch = self.cluster.scratch / "hosts", self.cluster.scratch / "nsswitch.conf"
        hosts.touch()
        switch.write_text("hosts: files\n")
        self.node.configure(advertise=self.node.setting("listen"), listen=self.node.setting("listen").replace("127.0.0.1", "host.test"))
        self.restart_in("--mount", f"mount --bind {hosts} /etc/hosts && mount --bind {switch} /etc/nsswitch.conf")
        self.assert_serves()
        hosts.write_text("127.0.0.1 host.test\n")
        self.cluster.wait_healthy()

    def test_a_reload_onto_a_taken_port_from_a_release_that_names_no_ports(self) -> None:
        (self.node.configured_path("runtime") / "holdings").unlink(missing_ok=True)
        with socket.create_server(("127.0.0.1", 0)) as other:
            self.node.configure(metrics="%s:%d" % other.getsockname())
            self.cluster.restart(HOST, extra=["--replace"])
            self.assert_serves()
        self.await_line("info: listening on")

    def test_a_reload_of_a_daemon_that_takes_long_to_end(self) -> None:
        """A tracer holds it in its exit, as the freeing of a large DRAM tier would."""
        old, ptrace = self.cluster.nodes[HOST]["pid"], ctypes.CDLL(None).ptrace
        if ptrace(PTRACE_SEIZE, old, None, ctypes.c_long(PTRACE_O_TRACEEXIT)) != 0:
            self.skipTest("may not trace the daemon")
        self.cluster.restart(HOST, extra=["--replace"])
        os.waitpid(old, 0)
        time.sleep(6)
        self.assertNotIn("is serving", self.node.log.read_text())
        self.assertEqual(ptrace(PTRACE_DETACH, old, None, None), 0)
        self.assert_serves()


class SocketFolder(unittest.TestCase):
    def test_the_unit_leaves_its_mode_to_the_daemon(self) -> None:
        """systemd would set the mode of a RuntimeDirectory before each start and each reload."""
        unit = configparser.ConfigParser(strict=False)
        unit.read(ROOT / "packaging/tierswap-host.service")
        self.assertNotIn("RuntimeDirectory", unit["Service"])

    def test_the_daemon_makes_it_so_that_the_group_can_pass_whatever_the_umask(self) -> None:
        cluster = self.enterContext(Cluster(pool_nodes=2, etcd_nodes=1))
        folder = cluster.scratch / "run/tierswap/host"
        cluster.node(HOST).configure(sockets=str(folder), guest_group=grp.getgrgid(os.getgid()).gr_name)
        cluster.nodes[HOST]["argv"][:0] = ["sh", "-c", 'umask 077 && exec "$@"', "sh"]
        cluster.crash(HOST)
        self.assertEqual([stat.S_IMODE(path.stat().st_mode) for path in (folder, *folder.parents[:2])], [0o710, 0o711, 0o711])


if __name__ == "__main__":
    unittest.main()
