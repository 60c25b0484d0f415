"""What is plugged into a paged guest: memory that a peer has stays shared, a device's own is left alone, and a DIMM is paged or refused."""

import os
import socket
import struct
import unittest
from typing import Any

from tests.harness.cluster import Cluster
from tests.harness.idle_qemu import QEMU, IdleQemu
from tests.harness.processes import TIERSWAP, run

MIB = 1 << 20
SLOT, BAR = 9, 0xC000_0000


class PluggedDevices(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(hosts=1, etcd_nodes=1, host_nvm="512MiB"))
        self.cluster.add_vm("web", size="64MiB")
        launcher = [TIERSWAP, "run", "web", "--cluster", self.cluster.dir, "--resident", "32MiB", "--"]
        if "userfaultfd is not allowed" in (refusal := run(*launcher, "true", check=False).stderr):
            self.skipTest(refusal)
        bus = self.listen("bus")
        self.qemu = self.enterContext(IdleQemu(self.cluster, [
            *launcher, QEMU, "-accel", "tcg", "-M", "pc,nvdimm=on", "-m", "64,slots=4,maxmem=1G", "-qtest", f"unix:{bus.getsockname()}",
            "-qtest-log", "none", "-object", "memory-backend-ram,id=spare,size=32M"]))
        self.qemu.monitor("query-status")
        self.bus = self.enterContext(self.enterContext(bus.accept()[0]).makefile("rw"))
        self.peers_file = self.enterContext(open(os.memfd_create("peer"))).fileno()
        os.ftruncate(self.peers_file, 32 * MIB)
        self.peers_path = f"/proc/{os.getpid()}/fd/{self.peers_file}"

    def listen(self, name: str) -> socket.socket:
        server = self.enterContext(socket.socket(socket.AF_UNIX))
        server.bind(str(self.cluster.scratch / name))
        server.listen()
        return server

    def access(self, command: str) -> str:
        """Does what a processor of the guest would, through QEMU's qtest protocol."""
        print(command, file=self.bus, flush=True)
        verdict, _, value = self.bus.readline().strip().partition(" ")
        self.assertEqual(verdict, "OK")
        return value

    def add_back_end(self, name: str, kind: str, mib: int = 32, path: object = None, **properties: Any) -> None:
        properties |= {"qom-type": f"memory-backend-{kind}"} | ({"mem-path": str(path)} if path else {})
        self.qemu.monitor("object-add", id=name, size=mib * MIB, **properties)

    def add_ivshmem(self, driver: str, **properties: Any) -> None:
        self.qemu.monitor("device_add", driver=driver, addr=str(SLOT), **properties)
        for register, value in (0x18, BAR), (0x04, 2):  # Its third address, and the switch for its memory.
            self.access(f"outl 0xcf8 {1 << 31 | SLOT << 11 | register}")
            self.access(f"outl 0xcfc {value}")

    def refusal(self, driver: str, back_end: str) -> str:
        return str(self.qemu.ask("device_add", driver=driver, memdev=back_end).get("error"))

    def assert_shared_at(self, address: int) -> None:
        os.pwrite(self.peers_file, b"\x11", 0)
        self.access(f"writeb {address + 4096} 0x22")
        self.assertEqual((int(self.access(f"readb {address}"), 16), os.pread(self.peers_file, 1, 4096)), (0x11, b"\x22"))

    def vms(self) -> list[str]:
        return sorted(vm["name"] for vm in self.cluster.status()["vms"])

    def test_ivshmem_shares_a_peers_memfd(self) -> None:
        self.add_back_end("shared", "file", path=self.peers_path, share=True)
        self.add_ivshmem("ivshmem-plain", memdev="shared")
        self.assert_shared_at(BAR)

    def test_ivshmem_shares_the_memory_that_its_server_sends(self) -> None:
        server = self.listen("ivshmem")
        address = {"type": "unix", "data": {"path": server.getsockname()}}
        self.qemu.monitor("chardev-add", id="link", backend={"type": "socket", "data": {"addr": address, "server": False}})
        link = self.enterContext(server.accept()[0])
        link.sendall(struct.pack("<2q", 0, 0))  # The protocol's version, and the guest's number.
        socket.send_fds(link, [struct.pack("<q", -1)], [self.peers_file])
        self.add_ivshmem("ivshmem-doorbell", chardev="link")
        self.assert_shared_at(BAR)

    def test_an_nvdimm_shares_a_peers_memfd(self) -> None:
        self.add_back_end("shared", "file", path=self.peers_path, share=True)
        self.qemu.monitor("device_add", driver="nvdimm", memdev="shared")
        self.assert_shared_at(self.qemu.monitor("query-memory-devices")[0]["data"]["addr"])

    def test_ivshmem_is_refused_a_paged_memfd_and_the_advice_works(self) -> None:
        self.add_back_end("paged", "memfd")
        self.assertIn("add it with reserve=off", self.refusal("ivshmem-plain", "paged"))
        self.add_back_end("unpaged", "memfd", reserve=False)
        self.add_ivshmem("ivshmem-plain", memdev="unpaged")

    def test_a_dimm_that_is_not_paged_is_refused(self) -> None:
        self.add_back_end("peers", "file", path=self.peers_path, share=True)
        self.add_back_end("named", "file", path=self.cluster.scratch / "named", share=True)
        self.add_back_end("unreserved", "ram", reserve=False)
        self.add_back_end("small", "ram", mib=2)
        for back_end in "peers", "named", "unreserved", "small", "spare":
            with self.subTest(back_end):
                self.assertIn(f"'{back_end}' is not paged", self.refusal("pc-dimm", back_end))
                self.qemu.monitor("object-del", id=back_end)
        self.assertEqual((self.qemu.monitor("query-memory-devices"), self.vms()), ([], ["web"]))

    def test_a_dimm_that_only_qemu_has_is_paged(self) -> None:
        self.add_back_end("anonymous", "ram")
        self.add_back_end("memfd", "memfd")
        self.add_back_end("folder", "file", path=self.cluster.scratch, share=True)
        for back_end in "anonymous", "memfd", "folder":
            self.qemu.monitor("device_add", driver="pc-dimm", memdev=back_end)
        self.assertEqual(self.qemu.paged_bytes(), (64 + 3 * 32) * MIB)

    def test_a_display_needs_no_vm_and_no_daemon(self) -> None:
        self.qemu.monitor("device_add", driver="bochs-display", vgamem=64 * MIB, romfile="")
        with self.subTest("no VM"):
            self.assertEqual(self.vms(), ["web"])
        self.cluster.kill("host/0")
        self.qemu.monitor("device_add", driver="bochs-display", vgamem=64 * MIB, romfile="")


if __name__ == "__main__":
    unittest.main()
