"""`tierswap host --replace`: a new daemon takes the place of a running one, and no page changes."""

import contextlib
import itertools
import os
import random
import re
import signal
import socket
import subprocess
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.memory_guest import MemoryGuest
from tests.harness.nbd_client import PAGE, NbdClient, connect
from tests.harness.processes import PATIENCE_S, is_running, wait_until

HOST, PAGES = "host/0", 12288


def contents(page: int, version: int) -> bytes:
    return random.Random(page << 32 | version).randbytes(PAGE) if version else bytes(PAGE)


class Replacement(unittest.TestCase):
    """A guest that overflows into the pool keeps changing and checking its pages throughout."""

    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(pool_nodes=2, etcd_nodes=1, host_nvm="32MiB", host_dram="1MiB"))
        self.disk = self.cluster.add_vm("disk", size="1MiB")
        with NbdClient(self.disk) as client:
            self.assertEqual(client.write(0, contents(0, 1)), 0)
        self.cluster.add_vm("guest", size="48MiB")
        self.guest = MemoryGuest(self.cluster.vm("guest")["memory_socket"], PAGES, 256)
        self.addCleanup(self.guest.close)
        wait_until(lambda: self.guest.admitted, "the guest to be admitted")
        self.versions = [1] * PAGES
        for page in range(PAGES):
            self.guest.write(page, contents(page, 1))
        self.steps, self.is_done = 0, threading.Event()
        self.addCleanup(self.is_done.set)
        self.load = ThreadPoolExecutor().submit(self.change_pages)

    def change_pages(self) -> None:
        draw = random.Random(1)
        while not self.is_done.is_set():
            page = draw.randrange(PAGES)
            self.assertEqual(self.guest.read(page), contents(page, self.versions[page]))
            self.versions[page] += 1
            self.guest.write(page, contents(page, self.versions[page]))
            self.steps += 1

    def await_progress(self) -> None:
        goal = self.steps + 300
        wait_until(lambda: self.steps >= goal or self.load.done(), "the guest to go on")

    def tearDown(self) -> None:
        self.await_progress()
        self.is_done.set()
        self.load.result()
        for page in range(PAGES):
            self.assertEqual(self.guest.read(page), contents(page, self.versions[page]))
        with NbdClient(self.disk) as client:
            self.assertEqual(client.read(0, PAGE), contents(0, 1))
        self.cluster.wait_healthy()

    def daemon(self) -> int:
        return self.cluster.nodes[HOST]["pid"]

    def reload(self, config: str, **environment: str) -> subprocess.Popen[bytes]:
        """As the service does it."""
        log = self.enterContext(open(self.cluster.scratch / "reload.log", "w"))
        argv = [*self.cluster.nodes[HOST]["argv"][:-1], config, "--replace", "--detach"]
        return subprocess.Popen(argv, stderr=log, env=os.environ | environment)

    def test_one_daemon_after_another_takes_over(self) -> None:
        for _ in range(6):
            old = self.daemon()
            self.cluster.restart(HOST, extra=["--replace"])
            wait_until(lambda old=old: not is_running(old), "the old daemon to end")
            self.await_progress()

    def stop_daemon(self) -> bool:
        self.cluster.signal(HOST, signal.SIGSTOP)
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            return all("\nState:\tT" in file.read_text() for file in Path(f"/proc/{self.daemon()}/task").glob("*/status"))
        return False

    @unittest.skipUnless(os.geteuid() == 0, "the new daemon may have no right to trace the old one")
    def test_a_client_that_the_old_daemon_has_not_accepted_is_served_by_the_new_one(self) -> None:
        wait_until(self.stop_daemon, "each of its threads to stop")
        with connect(self.disk) as waiting:
            old = self.daemon()
            self.cluster.restart(HOST, extra=["--replace"])
            self.assertEqual(waiting.recv(8, socket.MSG_WAITALL), b"NBDMAGIC")
        wait_until(lambda: not is_running(old), "the old daemon to end")

    def start_memory_keeper(self) -> int | None:
        """As a successor does. None if the keeper has not closed the daemon's files yet, or has given up waiting."""
        with socket.socket(socket.AF_UNIX) as successor:
            successor.connect(str(self.cluster.node(HOST).configured_path("runtime") / "reload"))
            self.assertEqual(successor.recv(1), b"")
        for child in Path(f"/proc/{self.daemon()}/task/{self.daemon()}/children").read_text().split():
            with contextlib.suppress(FileNotFoundError):
                if os.listdir(f"/proc/{child}/fd") == ["0"]:
                    return int(child)
        return None

    def test_a_memory_keeper_holds_no_file_and_ends_with_its_daemon(self) -> None:
        keeper = wait_until(self.start_memory_keeper, "a keeper")
        self.await_progress()
        self.cluster.crash(HOST)
        wait_until(lambda: not is_running(keeper), "the keeper to end")

    def test_either_daemon_may_be_killed_at_any_point(self) -> None:
        for delay_s, kills_old in itertools.product((0, 0.02, 0.04, 0.08, 0.16), (False, True)):
            old = self.daemon()
            self.cluster.restart(HOST, extra=["--replace"])
            new = self.daemon()
            time.sleep(delay_s)
            if is_running(victim := old if kills_old else new):
                os.kill(victim, signal.SIGKILL)
            wait_until(lambda victim=victim: not is_running(victim), "it to end")
            self.supervise(old if victim == new else new)

    def supervise(self, survivor: int) -> None:
        """Starts a daemon if none is left, as systemd would."""
        self.cluster.nodes[HOST]["pid"], goal = survivor, self.steps + 300
        wait_until(lambda: self.steps >= goal or not is_running(survivor), "the other to serve or end")
        if not is_running(survivor):
            self.cluster.restart(HOST)
        self.await_progress()

    def test_a_bad_config_leaves_the_running_daemon_alone(self) -> None:
        config = self.cluster.config(HOST)
        (secret := config.with_name("other-secret")).write_bytes(os.urandom(32))
        for key, value, message in ("secret", secret, "not the running daemon's"), ("nvm", "64MiB", "needs a restart"):
            changed = config.with_name("changed.toml")
            changed.write_text(re.sub(rf"(?m)^{key} = .*", f'{key} = "{value}"', config.read_text()))
            self.assertEqual(self.reload(str(changed)).wait(PATIENCE_S), 1)
            self.assertIn(message, (self.cluster.scratch / "reload.log").read_text())
            self.assertTrue(is_running(self.daemon()))

    def test_systemd_knows_the_new_main_process_before_the_old_one_ends(self) -> None:
        systemd = self.enterContext(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
        systemd.bind(path := str(self.cluster.scratch / "notify"))
        systemd.settimeout(PATIENCE_S)
        old, reload = self.daemon(), self.reload(str(self.cluster.config(HOST)), NOTIFY_SOCKET=path, WATCHDOG_USEC="300000")
        self.cluster.nodes[HOST]["pid"] = int(systemd.recv(100).removeprefix(b"MAINPID="))
        message, (barrier,), _, _ = socket.recv_fds(systemd, 100, 1)
        self.assertEqual(message, b"BARRIER=1")
        self.await_progress()
        self.assertTrue(is_running(old))
        os.close(barrier)
        awaited = {b"READY=1", b"WATCHDOG=1"}
        while awaited:
            awaited.discard(systemd.recv(100))
        systemd.close()
        self.assertEqual(reload.wait(PATIENCE_S), 0)
        self.assertEqual((is_running(old), is_running(self.daemon())), (False, True))
