"""A real QEMU with paged RAM. Its guest never runs: the campaign reads and writes that RAM through QEMU's own test protocol."""

import base64
import contextlib
import json
import os
import signal
import socket
import subprocess
from typing import Any

from tests.campaign.history import PAGE, Vm

ANSWER_S = 120
FIRMWARE_PAGES = range(0xe0, 0x100)  # They hide the RAM at their addresses.


class Qemu:
    """For one thread. A call raises OSError if QEMU has ended, or does not answer."""

    def __init__(self, cluster, vm: Vm, pages: int, source: Vm | None = None) -> None:
        pairs = [socket.socketpair() for _ in range(2)]
        monitor, memory = (theirs.fileno() for _, theirs in pairs)
        command = [cluster.programs[-1], "run", vm.name, "--sockets", cluster.nodes[vm.host].sockets, "--resident", f"{max(512, pages)}KiB",
                   *(["--from", source.name] if source else []), "--",
                   "qemu-system-x86_64", "-machine", "microvm", "-S", "-m", f"{pages * 4}k", "-nodefaults", "-display", "none",
                   "-chardev", f"socket,id=monitor,fd={monitor}", "-mon", "monitor,mode=control",
                   "-chardev", f"socket,id=memory,fd={memory}", "-object", "qtest,id=test,chardev=memory,log=none",
                   *(["-incoming", "defer"] if source else [])]
        self.process = subprocess.Popen([str(word) for word in command], pass_fds=[monitor, memory], stdin=subprocess.DEVNULL,
                                        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, start_new_session=True)
        self.monitor, self.memory = (ours.makefile("rw") for ours, _ in pairs)
        for ours, theirs in pairs:
            ours.settimeout(ANSWER_S)
            theirs.close()

    def ask(self, command: str, **arguments: Any) -> Any:
        print(json.dumps({"execute": command, "arguments": arguments}), file=self.monitor, flush=True)
        for reply in map(json.loads, self.monitor):
            assert "error" not in reply, reply
            if "return" in reply:
                return reply["return"]
        raise ConnectionError(f"QEMU ended at {command}")

    def access(self, request: str) -> str:
        print(request, file=self.memory, flush=True)
        if not (reply := self.memory.readline()).startswith("OK"):
            raise ConnectionError(f"QEMU ended at {request[:20]}")
        return reply[2:]

    def read(self, page: int) -> bytes:
        return base64.b64decode(self.access(f"b64read {page * PAGE} {PAGE}"))

    def write(self, page: int, data: bytes) -> None:
        self.access(f"b64write {page * PAGE} {PAGE} {base64.b64encode(data).decode()}")

    def kill(self) -> str:
        """Returns what it has said."""
        if self.process.returncode is None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.process.pid, signal.SIGKILL)
            self.process.wait()
        return self.process.stdout.read()
