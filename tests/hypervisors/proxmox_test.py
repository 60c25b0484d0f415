"""Command lines of the kind that Proxmox writes, on a host whose QEMU is tierswap."""

import json
import os
import random
import signal
import socket
import unittest
from contextlib import suppress
from pathlib import Path
from typing import Any

from tests.harness.cluster import Cluster
from tests.harness.processes import PATIENCE_S, compile_c, is_running, run, wait_until
from tests.harness.switched_root import switched_root

MIB = 1 << 20
DATA_AT = 16 * MIB
DIMM = "-object", "memory-backend-ram,id=mem-dimm0,size=128M", "-device", "pc-dimm,id=dimm0,memdev=mem-dimm0"


def uuid_of(vmid: int) -> str:
    return f"5f0c8d1e-22b7-4a60-8c11-{vmid:012}"


class Guest:
    """It has daemonized, and is found by its pid file, as Proxmox finds it. Use it in a `with` block."""

    def __init__(self, kvm: Path, sockets: Path, folder: Path, vmid: int, options: tuple[str, ...]) -> None:
        folder.mkdir()
        self.command = [str(kvm), "-id", str(vmid), "-name", "web", "-no-shutdown", "-chardev", f"socket,id=qmp,path={folder}/qmp,server=on,wait=off",
                        "-mon", "chardev=qmp,mode=control", "-pidfile", f"{folder}/pid", "-daemonize", "-smbios", f"type=1,uuid={uuid_of(vmid)}",
                        "-nodefaults", "-display", "none", "-m", "size=128,slots=4,maxmem=1024M", "-machine", "accel=tcg,type=pc", "-S", *options]
        self.said = run(*self.command, env={**os.environ, "TIERSWAP_SOCKETS": str(sockets)}).stderr
        self.pid = int((folder / "pid").read_text())
        self._qmp = folder / "qmp"

    def __enter__(self) -> "Guest":
        return self

    def __exit__(self, *_: object) -> None:
        with suppress(ProcessLookupError):
            if str(self._qmp) in self.read("cmdline"):
                os.kill(self.pid, signal.SIGKILL)

    def read(self, name: str) -> str:
        return Path(f"/proc/{self.pid}/{name}").read_text() if is_running(self.pid) else ""

    def monitor(self, command: str, **arguments: Any) -> Any:
        with socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(5 * PATIENCE_S)
            connection.connect(str(self._qmp))
            connection.sendall((json.dumps({"execute": "qmp_capabilities"}) + json.dumps({"execute": command, "arguments": arguments, "id": 1})).encode())
            with connection.makefile() as lines:
                reply = next(reply for reply in map(json.loads, lines) if "id" in reply)
        assert "return" in reply, reply
        return reply["return"]


class ProxmoxTest(unittest.TestCase):
    sharing = "all"

    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(hosts=2, etcd_nodes=1, host_nvm="256MiB", pool_node_nvm="256MiB", sharing=self.sharing))
        self.scratch = self.cluster.scratch
        compile_c(Path(__file__).with_name("takes_id.c"), self.scratch / "qemu")
        self.kvm = switched_root(self.scratch / "root", self.scratch / "qemu") / "bin/kvm"

    def start(self, vmid: int, *options: str, host: int = 0) -> Guest:
        return self.enterContext(Guest(self.kvm, self.cluster.dir / f"run/host{host}", self.scratch / f"{vmid}-{host}", vmid, options))

    def preset(self, vmid: int, *options: str) -> None:
        self.cluster.command("vm", "preset", uuid_of(vmid).upper(), "--host", 0, *options)

    def migrate(self, source: Guest, vmid: int, *options: str) -> Guest:
        uri = f"unix:{self.scratch}/{vmid}.migrate"
        target = self.start(vmid, *options, "-incoming", uri, host=1)
        for end in source, target:
            end.monitor("migrate-set-capabilities", capabilities=[{"capability": "events", "state": False}])
        source.monitor("migrate", uri=uri)
        wait_until(lambda: target.monitor("query-status")["status"] != "inmigrate", "the guest to arrive")
        return target

    def guests(self) -> dict[int, dict[str, Any]]:
        def listed() -> Any:
            done = self.cluster.command("vm", "ls", "--unpaged", "--json", check=False)
            return done.returncode == 0 and done

        return {guest["pid"]: guest for guest in json.loads(wait_until(listed, "the hosts to list their guests").stdout)}


class PagedOrNot(ProxmoxTest):
    def test_guests_of_one_name_are_paged_and_one_moves_with_its_preset_limits_and_a_dimm(self) -> None:
        data = random.Random(1).randbytes(64 * MIB)
        (self.scratch / "data").write_bytes(data)
        self.preset(100, "--resident", "32MiB", "--max", "32MiB", "--weight", "3")
        guest = self.start(100, "-device", f"loader,file={self.scratch}/data,addr={DATA_AT},force-raw=on")
        with_device_memory = self.start(101, "-object", "memory-backend-memfd,id=shm,size=256M,prealloc=on", "-device", "ivshmem-plain,memdev=shm")
        self.assertEqual(guest.read("cmdline").split("\0")[0], str(self.kvm))
        self.assertEqual((self.cluster.vm("pve-100@0")["resident_max_bytes"], self.cluster.vm("pve-101@0")["weight"]), (32 * MIB, 1))
        self.assertGreater(self.cluster.vm("pve-100@0")["used_bytes"], 0)
        counted = self.guests()[with_device_memory.pid]
        self.assertEqual(counted["vm"], "pve-101@0")
        self.assertGreater(counted["unpaged_bytes"], 256 * MIB)

        guest.monitor("object-add", **{"qom-type": "memory-backend-ram", "id": "mem-dimm0", "size": 128 * MIB})
        guest.monitor("device_add", driver="pc-dimm", id="dimm0", memdev="mem-dimm0")
        target = self.migrate(guest, 100, *DIMM)
        target.monitor("pmemsave", val=DATA_AT, size=len(data), filename=f"{self.scratch}/saved")
        self.assertTrue((self.scratch / "saved").read_bytes() == data)
        arrived = self.cluster.vm("pve-100@1")
        self.assertEqual((arrived["resident_max_bytes"], arrived["weight"]), (64 * MIB, 3))

    def test_other_guests_run_as_under_stock_qemu_and_are_listed_with_the_reason(self) -> None:
        self.preset(100, "--unpaged")
        self.cluster.kill("host/0")
        in_a_file = self.start(101, "-mem-path", str(self.scratch))
        without_daemon = self.start(102, host=7)
        self.cluster.restart("host/0")
        opted_out = self.start(100, "-mem-prealloc")
        moved = self.migrate(opted_out, 100)
        for guest in in_a_file, without_daemon, opted_out, moved:
            self.assertEqual(guest.read("cmdline").split("\0")[:-1], [guest.command[0], *guest.command[3:]])
            self.assertNotIn("libtierswap", guest.read("maps"))
        guests = self.guests()
        self.assertEqual({pid: (guest["host"], guest["why_unpaged"].partition(":")[0]) for pid, guest in guests.items()},
                         {in_a_file.pid: ("host/0", "-mem-path"), opted_out.pid: ("host/0", "a preset has opted it out"),
                          moved.pid: ("host/1", "a preset has opted it out")})
        self.assertGreater(guests[opted_out.pid]["unpaged_bytes"], 128 * MIB)
        wait_until(lambda: "a preset has opted it out" in self.cluster.command("vm", "ls", check=False).stdout, "`vm ls` to say why")


class Loans(ProxmoxTest):
    sharing = "machine"

    def budget(self) -> int:
        def listed() -> Any:
            host = json.loads(self.cluster.command("host", "ls", "--json", check=False).stdout or "[{}]")[0]
            return host.get("vms_in_use") and host["memory_budget_bytes"]

        return int(wait_until(listed, "host/0 to answer"))

    def test_they_are_repaid_before_an_unpaged_guest_starts_and_lent_again_after_its_end(self) -> None:
        """That guest is as large as the machine, and touches nothing."""
        entitled = 40 * MIB  # With the DRAM tier.
        self.preset(100, "--resident", "32MiB")
        self.start(100, "-mem-prealloc")
        wait_until(lambda: self.budget() > entitled, "a loan")
        self.preset(101, "--unpaged")
        mib = os.sysconf("SC_PHYS_PAGES") // 256
        with self.start(101, "-m", f"size={mib},maxmem={mib + 1024}M", "-cpu", "qemu64,phys-bits=46", "-machine", "memory-backend=ram",
                        "-object", f"memory-backend-ram,id=ram,size={mib}M,reserve=off") as unpaged:
            if "have not made room" not in unpaged.said:
                self.assertLessEqual(self.budget(), entitled)
            wait_until(lambda: self.budget() <= entitled, "the loan to be repaid")
        wait_until(lambda: self.budget() > entitled, "a new loan")


if __name__ == "__main__":
    unittest.main()
