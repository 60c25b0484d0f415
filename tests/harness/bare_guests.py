"""Real QEMUs that run no guest. A test reads and writes their RAM in its place."""

import base64
import contextlib
import os
import signal
import socket
import tempfile
import threading
import unittest
from collections.abc import Callable, Sequence
from concurrent.futures import Future, wait
from pathlib import Path
from typing import Any
from unittest import mock

from tests.harness.cluster import Cluster
from tests.harness.idle_qemu import EMULATOR, QEMU, IdleQemu, is_qemu_10
from tests.harness.memory_guest import PAGE
from tests.harness.processes import TIERSWAP, is_stopped, wait_until

MIB = 1 << 20
BRIEF_S = 20  # For what takes well under a second, where a test must see that it does not happen.
UUID = "-uuid", "11111111-1111-1111-1111-111111111111"
RESUMING = "-incoming", "defer"  # As libvirt starts QEMU for a restore or a migration.


def dimm(mib: int) -> list[str]:
    """How libvirt gives a domain's next QEMU the DIMM that was plugged into its last one."""
    return ["-object", f"memory-backend-ram,id=dimm,size={mib}M", "-device", "pc-dimm,memdev=dimm"]


def in_background(work: Callable[[], Any]) -> Future[Any]:
    """Its thread does not keep the test from ending."""
    outcome: Future[Any] = Future()

    def perform() -> None:
        try:
            outcome.set_result(work())
        except Exception as error:
            outcome.set_exception(error)

    threading.Thread(target=perform, daemon=True).start()
    return outcome


def finishes(work: Callable[[], object], within_s: float = BRIEF_S) -> bool:
    """Raises what the work raises."""
    return bool([outcome.result() for outcome in wait([in_background(work)], within_s).done])


class Domain(IdleQemu):
    def failure(self) -> str:
        """Waits until QEMU is up or has ended. Returns why it has ended, or nothing."""
        try:
            self.monitor("query-status")
        except AssertionError as end:
            return str(end)
        except BrokenPipeError:
            return f"QEMU ended: {self.process.communicate()[1]}"
        return ""

    def plug_dimm(self, mib: int) -> bool:
        """Returns whether it was accepted."""
        added = self.ask("object-add", id="dimm", size=mib * MIB, **{"qom-type": "memory-backend-ram"})
        return "return" in added and "return" in self.ask("device_add", driver="pc-dimm", memdev="dimm")


class BareGuest(Domain):
    """Its RAM begins at address 0, and is reached through QEMU's qtest protocol. An access raises ConnectionError if QEMU has ended."""

    MACHINE = "-machine", "none", "-cpu", "qemu64,apic-id=0,apic=off"

    def __init__(self, cluster: Cluster, command: Sequence[object]) -> None:
        self._path = f"{tempfile.mkdtemp(dir=cluster.scratch)}/bus"
        self._socket = socket.socket(socket.AF_UNIX)
        self._answers = self._socket.makefile()
        self._is_connected = False
        super().__init__(cluster, [*command, *self.MACHINE, "-accel", "tcg", "-qtest", f"unix:{self._path},server=on,wait=off", "-qtest-log", "none"])

    def __exit__(self, *_: object) -> None:
        if self.process.poll() is None:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pid(), signal.SIGKILL)
        super().__exit__()
        self._answers.close()
        self._socket.close()

    def _access(self, command: str) -> str:
        if not self._is_connected:
            self.monitor("query-status")
            self._socket.connect(self._path)
            self._is_connected = True
        self._socket.sendall(f"{command}\n".encode())
        if not (answer := self._answers.readline()):
            raise ConnectionResetError("QEMU has ended")
        assert answer.startswith("OK"), answer
        return answer[3:]

    def write(self, contents: bytes, address: int = 0) -> None:
        for offset in range(0, len(contents), PAGE):
            self._access(f"b64write {address + offset} {PAGE} {base64.b64encode(contents[offset:offset + PAGE]).decode()}")

    def fill(self, size: int, byte: int, address: int = 0) -> None:
        for offset in range(0, size, MIB):
            self._access(f"memset {address + offset} {min(MIB, size - offset)} {byte}")

    def read(self, size: int, address: int = 0) -> bytes:
        return base64.b64decode(self._access(f"b64read {address} {size}"))

    def resident_bytes(self) -> int:
        return next(fd for fd in Path(f"/proc/{self.pid()}/fd").iterdir() if "memfd:tierswap-guest" in os.path.realpath(fd)).stat().st_blocks * 512

    def stop(self) -> None:
        os.kill(self.pid(), signal.SIGSTOP)
        wait_until(lambda: is_stopped(self.pid()), "QEMU to stop")


class BareGuestTest(unittest.TestCase):
    """The DRAM tier is empty, so a host's memory is its guests' alone."""

    def let_guests_migrate(self) -> None:
        """QEMU 10.0 crashes as it saves a processor that belongs to no machine."""
        if is_qemu_10():
            self.enterContext(mock.patch.object(BareGuest, "MACHINE", ("-machine", "microvm")))

    def start_cluster(self, **options: Any) -> None:
        self.cluster = self.enterContext(Cluster(**{"etcd_nodes": 1, "host_dram": 0, **options}))

    def launcher(self, vm: str, resident_mib: int) -> list[object]:
        return [TIERSWAP, "run", vm, "--cluster", self.cluster.dir, "--resident", f"{resident_mib}MiB", "--"]

    def run_guest(self, vm: str, mib: int, resident_mib: int, *options: object) -> BareGuest:
        return self.enterContext(BareGuest(self.cluster, [*self.launcher(vm, resident_mib), QEMU, "-m", mib, *options]))

    def add_guest(self, vm: str, mib: int, resident_mib: int, *options: object) -> BareGuest:
        self.cluster.add_vm(vm, size=f"{mib}MiB")
        return self.run_guest(vm, mib, resident_mib, *options)

    def add_full_guest(self, vm: str, mib: int, resident_mib: int) -> BareGuest:
        guest = self.add_guest(vm, mib, resident_mib)
        guest.write(os.urandom(mib * MIB))
        return guest

    def launch(self, name: str, *options: object, host: int = 0, **variables: str) -> Domain:
        """Starts tierswap-qemu as libvirt would, with 64 MiB and room for DIMMs. Does not wait for it."""
        return self.enterContext(Domain(self.cluster, [EMULATOR, "-name", name, "-m", "64,slots=2,maxmem=1G", *options], host, **variables))

    def boot(self, name: str, *options: object, host: int = 0, **variables: str) -> Domain:
        domain = self.launch(name, *options, host=host, **variables)
        domain.monitor("query-status")
        return domain

    def cap_memory(self, mib: int) -> None:
        self.cluster.command("host", "set", 0, "--memory-cap", f"{mib}MiB", "--no-wait")

    def restart_host(self, **settings: object) -> None:
        """Waits until it serves, although a guest may be cut off."""
        self.cluster.kill("host/0")
        self.cluster.node("host/0").configure(**settings)
        self.cluster.restart("host/0")
        self.cluster.served_vms()

    def shows(self, problem: str) -> bool:
        return any(each["code"] == problem for each in self.cluster.status()["problems"])

    def limits(self, vm: str) -> dict[str, float]:
        shown = self.cluster.vm(vm)
        return {key: shown[key] for key in ("resident_limit_bytes", "resident_min_bytes", "resident_max_bytes", "weight", "swap_rate_bytes")}
