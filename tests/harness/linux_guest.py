"""An unmodified Debian kernel under QEMU, driven over its serial console. See guest/."""

import contextlib
import json
import os
import socket
import subprocess
import threading
from pathlib import Path

from tests.harness.processes import PATIENCE_S, ROOT, TIERSWAP, run, wait_until

FILES = Path(TIERSWAP).parent / "guest"
# QEMU 7.2's emulation can crash if one processor runs while another sets up PCI devices. So guest/init starts the second.
# Debian 13's kernel would bring plugged memory online by itself.
KERNEL_OPTIONS = "console=ttyS0 loglevel=4 panic=-1 no_timer_check maxcpus=1 memhp_default_state=offline"
TROUBLE = ("WRONG", "Kernel panic", "Out of memory", "I/O error", "segfault", "Oops", "BUG: Bad")
EMULATION = ("-accel", "tcg")  # It runs anywhere.
KVM = ("-accel", "kvm", "-cpu", "host")
LAST_WORDS_S = 10


def make_guest():
    if os.access(FILES.parent, os.W_OK):  # The machines of tests/kernels cannot change the build.
        run("make", "-s", "-C", ROOT, "guest", f"BUILD={FILES.parent}")


def qemu_command(ram_mib, accelerator=EMULATION):
    make_guest()
    return ["qemu-system-x86_64", *accelerator, "-smp", "2", "-m", str(ram_mib), "-nodefaults",
            "-display", "none", "-serial", "stdio", "-no-reboot", "-kernel", FILES / "vmlinuz",
            "-initrd", FILES / "initrd", "-append", KERNEL_OPTIONS]


class Console:
    """The guest's shell, over two text streams."""

    def __init__(self, output, keyboard):
        self._keyboard = keyboard
        self._lines = []
        self._seen = 0
        self._reader = threading.Thread(target=self._read_console, args=[output])
        self._reader.start()

    def _read_console(self, output):
        for line in output:
            self._lines.append(line.strip())

    def _console(self):
        return "\n".join(self._lines[-60:])

    def type(self, line):
        print(line, file=self._keyboard, flush=True)

    def expect(self, text, patience_s=3 * PATIENCE_S):
        """Returns the next line with this text in it."""

        def next_match():
            ended = not self._reader.is_alive()
            while self._seen < len(self._lines):
                line = self._lines[self._seen]
                self._seen += 1
                assert not any(sign in line for sign in TROUBLE), self._console()
                if text in line:
                    return line
            assert not ended, f"QEMU ended before '{text}':\n{self._console()}"

        return wait_until(next_match, lambda: f"'{text}':\n{self._console()}", patience_s)

    def shell(self, command, patience_s=3 * PATIENCE_S):
        self.type(f"{command}; echo status $?")
        assert self.expect("status ", patience_s).endswith("status 0"), self._console()


class LinuxGuest(Console):
    """Use it in a `with` block. `launcher` goes before QEMU's command line, and `options` after."""

    def __init__(self, scratch, ram_mib, options, launcher=(), pass_fds=(), accelerator=EMULATION):
        self._monitor = scratch / "monitor"
        self._argv = [*launcher, *qemu_command(ram_mib, accelerator), *options, "-qmp", f"unix:{self._monitor},server=on,wait=off"]
        self._pass_fds = pass_fds

    def __enter__(self):
        self._process = subprocess.Popen(list(map(str, self._argv)), stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                         stderr=subprocess.STDOUT, text=True, errors="replace", pass_fds=self._pass_fds)
        super().__init__(self._process.stdout, self._process.stdin)
        return self

    def __exit__(self, *_):
        self._process.terminate()
        try:
            self._process.wait(5)
        except subprocess.TimeoutExpired:  # A QEMU that waits for a page does not hear SIGTERM.
            os.kill(self.pid(), 9)
        self._reader.join()
        self._process.__exit__(None, None, None)

    def power_off(self):
        """Returns the exit status."""
        self.type("poweroff -f")
        return self._process.wait(PATIENCE_S)

    def terminate(self):
        """Returns the exit status."""
        self._process.terminate()
        return self._process.wait(PATIENCE_S)

    def ask(self, *requests):
        """Sends (command, arguments, descriptors...) over one monitor connection, and returns the last reply."""
        with socket.socket(socket.AF_UNIX) as connection, connection.makefile() as stream:
            wait_until(lambda: connection.connect_ex(str(self._monitor)) == 0, lambda: f"the monitor. {self._fate()}")
            for command, arguments, *descriptors in ("qmp_capabilities", {}), *requests:
                try:
                    socket.send_fds(connection, [json.dumps({"execute": command, "arguments": arguments}).encode()], descriptors)
                    reply = next(reply for reply in map(json.loads, stream) if reply.keys() & {"return", "error"})
                except (ConnectionError, StopIteration) as error:
                    raise AssertionError(f"The monitor closed at {command}: {error!r}. {self._fate()}") from None
            return reply

    def _fate(self) -> str:
        """For a failure's message. A QEMU that is ending gets a moment for its last words."""
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._process.wait(LAST_WORDS_S)
            self._reader.join(LAST_WORDS_S)
        return f"QEMU's exit status is {self._process.returncode}, and its console ends with:\n{self._console()}"

    def monitor(self, command, **arguments):
        reply = self.ask((command, arguments))
        assert "return" in reply, reply
        return reply["return"]

    def refusal(self, command, **arguments):
        """Returns the message of a monitor command that must fail."""
        reply = self.ask((command, arguments))
        assert "error" in reply, reply
        return reply["error"]["desc"]

    def pid(self):
        """QEMU's own, behind any launcher."""
        ours = self._process.pid
        children = Path(f"/proc/{ours}/task/{ours}/children").read_text().split()
        return int(children[0]) if children else ours
