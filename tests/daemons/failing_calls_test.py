"""No failing system call ends a daemon, and all serve again once the calls work."""

import contextlib
import os
import random
import subprocess
import tempfile
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

from tests.etcd.raft_gate_test import family_of
from tests.harness.cluster import Cluster
from tests.harness.nbd_client import NbdClient
from tests.harness.processes import compile_c, is_running, wait_until
from tests.harness.system_calls import injection, tampering

MIB = 1 << 20
BUSY_MIB = 24  # More than the host's NVM, so some go to the pool.
FAULT_S = 6


class FaultTest(unittest.TestCase):
    def start(self) -> None:
        self.cluster = self.enterContext(Cluster(etcd_nodes=1, pool_nodes=2, host_nvm="16MiB", host_dram="1MiB"))
        self.kept, self.busy = self.cluster.add_vm("kept", MIB), self.cluster.add_vm("busy", BUSY_MIB * MIB)
        self.contents = random.randbytes(MIB)
        with NbdClient(self.kept) as disk:
            self.assertEqual(disk.write(0, self.contents), 0)

    def daemons(self) -> list[int]:
        """Not etcd itself, but its supervisor and its proxy, without which it ends."""
        return [self.cluster.nodes[name]["pid"] for name in ("host/0", "pool/0")] + family_of(self.cluster.nodes["etcd/0"]["pid"])[1:]

    def wait_for(self, condition: Callable[[], object]) -> None:
        def holds() -> object:
            for name, node in self.cluster.nodes.items():
                self.assertTrue(is_running(node["pid"]), f"{name} has ended:{self.cluster.logs()}")
            return condition()

        wait_until(holds, self.cluster.logs)

    def work(self) -> None:
        """Any of this may fail, or get no answer."""
        end = time.monotonic() + FAULT_S

        def swap() -> None:
            with NbdClient(self.busy, patience_s=2) as disk:
                while time.monotonic() < end:
                    disk.write(random.randrange(BUSY_MIB) * MIB, random.randbytes(MIB))
                    disk.read(random.randrange(BUSY_MIB) * MIB, MIB)

        def manage() -> None:
            for words in "vm add brief --host 0 --size 1MiB --quota 1MiB", "vm set brief --quota 512KiB", "status", "vm rm brief":
                self.cluster.command(*words.split(), check=False, timeout=3)

        def repeat(action: Callable[[], None]) -> None:
            while time.monotonic() < end:
                with contextlib.suppress(OSError, subprocess.TimeoutExpired):
                    action()
                time.sleep(0.1)

        with ThreadPoolExecutor() as threads:
            list(threads.map(repeat, [swap, manage]))

    def check_all_serve(self) -> None:
        self.wait_for(lambda: self.cluster.status()["healthy"])
        with NbdClient(self.busy) as disk:
            for offset in range(0, BUSY_MIB * MIB, MIB):
                self.wait_for(lambda: disk.write(offset, random.randbytes(MIB)) == 0)
        with NbdClient(self.kept) as disk:
            self.assertEqual(disk.read(0, MIB), self.contents)

    def check_outlives(self, calls: str, error: str) -> None:
        self.start()
        with tampering(self.daemons(), calls, f"error={error}"):
            self.work()
        self.check_all_serve()


class Shortage(FaultTest):
    def test_of_threads(self) -> None:
        self.check_outlives("clone,clone3", "EAGAIN")

    def test_of_descriptors(self) -> None:
        self.check_outlives("openat,socket,accept,accept4,eventfd2,epoll_create1,timerfd_create,pidfd_open", "ENFILE")

    def test_of_room_in_epoll(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        library = compile_c("daemons/full_epoll.c", folder / "full_epoll.so", "-shared", "-fPIC", f'-DFLAG="{folder}/full"')
        with mock.patch.dict(os.environ, LD_PRELOAD=str(library)):
            self.start()
        (folder / "full").touch()
        self.work()
        (folder / "full").unlink()
        self.check_all_serve()

    def test_of_room_in_the_runtime_folder(self) -> None:
        self.check_outlives("rename,mkdir,ftruncate,fallocate,bind", "ENOSPC")


class OtherFailure(FaultTest):
    def test_of_sockets(self) -> None:
        self.check_outlives("connect,sendmsg,sendto,recvmsg,recvfrom,setsockopt,getsockopt,getsockname", "ENOBUFS:when=3+3")

    def test_of_the_question_which_cores_it_may_use(self) -> None:
        self.check_outlives("sched_getaffinity", "ENOSYS")

    def test_to_start_the_thread_that_looks_up_names(self) -> None:
        self.start()
        moved = self.cluster.node("pool/1")
        moved.configure(listen=moved.setting("listen").replace("127.0.0.1", "localhost"))
        with tampering(self.daemons(), "clone,clone3", "error=EAGAIN"):
            self.cluster.kill("pool/1")
            self.cluster.restart("pool/1")
            time.sleep(FAULT_S)
        self.check_all_serve()

    def test_to_list_a_folder_lets_a_host_start_or_say_why_not(self) -> None:
        self.start()
        self.cluster.kill("host/0")
        for call in range(2, 8):
            host = self.cluster.node("host/0")
            host.argv = [*injection("getdents64", f"error=EIO:when={call}"), "-D", *host.argv]
            host.log.write_text("")
            host.start()
            try:
                wait_until(lambda: "is serving" in host.log.read_text() or not host.alive(), self.cluster.logs)
            finally:
                host.kill()
            self.assertRegex(host.log.read_text(), "is serving|tierswap: cannot list .*: Input/output error")
        self.cluster.restart("host/0")
        self.check_all_serve()


if __name__ == "__main__":
    unittest.main()
