"""A QEMU with no guest to speak of, driven over a monitor on its standard streams."""

import json
import os
import subprocess
from pathlib import Path
from typing import Any, Sequence

from tests.harness.cluster import Cluster
from tests.harness.processes import PATIENCE_S, TIERSWAP, run

EMULATOR = Path(TIERSWAP).with_name("tierswap-qemu")
QEMU = "qemu-system-x86_64"


def is_qemu_10() -> bool:
    return " version 10." in run(QEMU, "--version").stdout


class IdleQemu:
    """Use it in a `with` block. `command` is QEMU or its launcher, with any options. `variables` lack the prefix TIERSWAP_."""

    def __init__(self, cluster: Cluster, command: Sequence[object], host: int = 0, **variables: str) -> None:
        settings = {f"TIERSWAP_{name}": value for name, value in variables.items()}
        self.process = subprocess.Popen([*map(str, command), "-S", "-nodefaults", "-display", "none", "-qmp", "stdio"], text=True,
                                        env={**os.environ, "TIERSWAP_SOCKETS": str(cluster.dir / f"run/host{host}"), **settings},
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        self._is_greeted = False

    def __enter__(self) -> "IdleQemu":
        return self

    def __exit__(self, *_: object) -> None:
        self.process.kill()
        self.process.__exit__(None, None, None)

    def ask(self, command: str, **arguments: Any) -> dict[str, Any]:
        assert self.process.stdout
        if not self._is_greeted:
            self._is_greeted = True
            self.ask("qmp_capabilities")
        print(json.dumps({"execute": command, "arguments": arguments}), file=self.process.stdin, flush=True)
        for line in self.process.stdout:
            reply: dict[str, Any] = json.loads(line)
            if reply.keys() & {"return", "error"}:
                return reply
        raise AssertionError(f"QEMU ended at {command}: {self.process.communicate()[1]}")

    def monitor(self, command: str, **arguments: Any) -> Any:
        reply = self.ask(command, **arguments)
        assert "return" in reply, reply
        return reply["return"]

    def pid(self) -> int:
        """QEMU's own, behind `tierswap run`."""
        ours = self.process.pid
        return int(Path(f"/proc/{ours}/task/{ours}/children").read_text().partition(" ")[0] or ours)

    def paged_bytes(self) -> int:
        """Waits until QEMU is up."""
        self.monitor("query-status")
        lines = [line for line in Path(f"/proc/{self.pid()}/maps").read_text().splitlines() if "tierswap-guest" in line]
        return sum(int(end, 16) - int(first, 16) for first, end in (line.split()[0].split("-") for line in lines))

    def quit(self) -> str:
        """Returns its standard error."""
        self.monitor("quit")
        return self.process.communicate(timeout=PATIENCE_S)[1]

    def refusal(self, patience_s: float = PATIENCE_S) -> str:
        """Returns the standard error of a start that must fail."""
        said = self.process.communicate('{"execute": "qmp_capabilities"}{"execute": "quit"}', patience_s)[1]
        assert self.process.returncode != 0, "QEMU has started"
        return said
