"""While one VM waits for a host's hung drive, another still reads its pages from the pool."""

import json
import multiprocessing
import os
import random
import select
import signal
import subprocess
import time
import unittest

from tests.harness.cluster import Cluster
from tests.harness.drive import Drive, needs_drives
from tests.harness.idle_qemu import QEMU, IdleQemu
from tests.harness.nbd_client import PAGE, READ, TRIM, NbdClient, header
from tests.harness.processes import PATIENCE_S, TIERSWAP, wait_until

MIB = 1 << 20
READ_ALL_RAM = json.dumps({"execute": "pmemsave", "arguments": {"val": 0, "size": 16 * MIB, "filename": "/dev/null"}})


class HangingDrive(Drive):
    """Once it `hangs`, the next read holds up everything."""

    def __init__(self, size: int) -> None:
        super().__init__(size)
        self.hangs, self.has_hung = multiprocessing.RawValue("i"), multiprocessing.RawValue("i")

    def read(self, offset: int, length: int) -> bytes:
        while self.hangs.value:
            self.has_hung.value = True
            time.sleep(0.02)
        return super().read(offset, length)


def ask_all_at_once(disk: NbdClient, size: int, step: int) -> None:
    disk.socket.sendall(b"".join(header(READ, offset, step, cookie=offset) for offset in range(0, size, step)))


@needs_drives
class HungDrive(unittest.TestCase):
    def setUp(self) -> None:
        self.drive = HangingDrive(16 * MIB)
        self.enterContext(self.drive)
        self.cluster = self.enterContext(Cluster(etcd_nodes=1, sharing="none", host_dram="0", host_nvm="16MiB"))
        self.device = self.drive.give_to(self.cluster, "host/0")
        self.cluster.restart("host/0")
        self.cluster.wait_healthy()
        self.neighbour, self.contents = self.enterContext(NbdClient(self.cluster.add_vm("neighbour", size="2MiB"))), random.randbytes(MIB)
        self.assertEqual(self.neighbour.write(0, self.contents), 0)
        with NbdClient(self.cluster.add_vm("filler", size="24MiB")) as filler:

            def push_out() -> bool:
                for offset in range(0, 24 * MIB, MIB):
                    self.assertEqual(filler.write(offset, random.randbytes(MIB)), 0)
                for offset in range(0, 24 * MIB, PAGE):
                    filler.read(offset, PAGE)
                return not self.cluster.vm("neighbour")["local_bytes"]

            wait_until(push_out, "the neighbour's pages to reach the pool")
            self.assertEqual(filler.ask(TRIM, 0, 24 * MIB), 0)
        self.uri = self.cluster.add_vm("web")

    def start_guest(self, name: str, *options: str) -> IdleQemu:
        qemu = self.enterContext(IdleQemu(self.cluster, [TIERSWAP, "run", name, "--resident", "4MiB", "--", QEMU, "-m", 16, *options]))
        qemu.monitor("query-status")
        return qemu

    def hang(self) -> None:
        with open(self.device, "rb") as device:
            os.posix_fadvise(device.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        self.drive.hangs.value = True
        self.addCleanup(self.resume)

    def resume(self) -> None:
        self.drive.hangs.value = False

    def await_hang(self) -> None:
        wait_until(lambda: self.drive.has_hung.value, "a read to reach the drive")
        time.sleep(1)  # That one may have been the daemon's own.

    def start_stuck_disk(self, size: int, step: int) -> NbdClient:
        disk: NbdClient = self.enterContext(NbdClient(self.uri))
        self.assertEqual(disk.write(0, random.randbytes(4 * MIB)), 0)
        self.hang()
        ask_all_at_once(disk, size, step)
        self.await_hang()
        return disk

    def check_neighbour(self) -> None:
        """Nothing shows when the daemon has come to what would block it, so this goes on for a while."""
        self.neighbour.socket.settimeout(30)
        for _ in range(10):
            ask_all_at_once(self.neighbour, MIB, PAGE)
            for _ in range(MIB // PAGE):
                try:
                    offset, error = self.neighbour.next_reply()
                except TimeoutError:
                    self.fail("the neighbour gets no answer")
                self.assertEqual(error, 0)
                self.assertEqual(self.neighbour.receive(PAGE), self.contents[offset:offset + PAGE])
            time.sleep(0.2)

    def test_a_stuck_guest_is_killed(self) -> None:
        (file := self.cluster.scratch / "contents").write_bytes(random.randbytes(8 * MIB))
        qemu = self.start_guest("web", "-device", f"loader,file={file},addr={MIB},force-raw=on")
        self.hang()
        print(READ_ALL_RAM, file=qemu.process.stdin, flush=True)
        self.await_hang()
        os.kill(qemu.pid(), signal.SIGKILL)
        self.check_neighbour()
        self.resume()
        wait_until(lambda: not self.cluster.vm("web")["used_bytes"], "the guest's pages to be freed")

    def begin_to_remove_a_stuck_disk(self) -> subprocess.Popen[bytes]:
        self.start_stuck_disk(PAGE, PAGE)
        clients = self.cluster.vm("web")["nbd_socket"] + ".clients"
        removal = self.enterContext(subprocess.Popen([TIERSWAP, "vm", "rm", "web", "--force", "--cluster", self.cluster.dir], stderr=subprocess.DEVNULL))
        self.addCleanup(removal.kill)
        wait_until(lambda: not os.path.exists(clients), "the removal to begin")
        return removal

    def test_its_removal_hangs_up_on_an_idle_client(self) -> None:
        idle = self.enterContext(NbdClient(self.uri))
        self.begin_to_remove_a_stuck_disk()
        self.assertTrue(select.select([idle.socket], [], [], 10)[0], "an idle client is still connected")

    def test_it_is_not_called_removed_while_the_removal_waits(self) -> None:
        self.begin_to_remove_a_stuck_disk()
        self.assertNotIn("was removed", self.cluster.command("vm", "show", "web", check=False).stderr, "it is called removed too early")

    def test_a_stuck_disk_is_removed(self) -> None:
        removal = self.begin_to_remove_a_stuck_disk()
        self.check_neighbour()
        self.resume()
        removal.wait(PATIENCE_S)
        wait_until(lambda: "web" not in [vm["name"] for vm in self.cluster.served_vms()], "the removal to end")

    def test_a_disk_has_more_stuck_reads_than_there_are_workers(self) -> None:
        self.start_stuck_disk(4 * MIB, 16 * PAGE)
        self.check_neighbour()

    def test_a_guest_is_copied_beside_those_reads(self) -> None:
        self.cluster.add_vm("blank")
        qemu = self.start_guest("blank")
        self.start_stuck_disk(4 * MIB, 16 * PAGE)
        try:
            qemu.process.communicate(READ_ALL_RAM + '{"execute": "quit"}', timeout=20)
        except subprocess.TimeoutExpired:
            self.fail("a guest that needs no drive waits")


if __name__ == "__main__":
    unittest.main()
