"""Holds a migration up at a chosen point."""

import contextlib
import select
import socket
import threading

from tests.harness.processes import PATIENCE_S


class Relay:
    """Carries a migration's stream from the socket `source`, which it makes, to the socket `target`."""

    LOADED = b"\0\1\0\4\0\0\0\0"  # QEMU's MIG_RP_MSG_SHUT, without an error.

    def __init__(self, source, target):
        self._paths = source, target
        source.unlink(missing_ok=True)
        self._listener = socket.create_server(str(self._paths[0]), family=socket.AF_UNIX)
        self._listener.settimeout(PATIENCE_S)
        self._paths[0].chmod(0o777)
        self._from = self._to = self._listener
        self.forwarded = 0

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for each in self._listener, self._from, self._to:
            each.close()

    def connect(self, meanwhile=lambda: None):
        self._from, self._to = self._listener.accept()[0], socket.socket(socket.AF_UNIX)
        meanwhile()
        self._to.connect(str(self._paths[1]))

    def forward(self, size):
        """Returns early if the source pauses. Returns whether the target has said that it has loaded everything, which is held back."""
        while size > 0 and (ready := select.select([self._to, self._from], [], [], 0.2)[0]):
            if ready[0] is self._to and self._to.recv(1 << 16, socket.MSG_PEEK).endswith(self.LOADED):
                return True
            data = ready[0].recv(1 << 16)
            assert data, "the migration has ended too soon"
            (self._from if ready[0] is self._to else self._to).sendall(data)
            size, self.forwarded = size - len(data), self.forwarded + len(data)

    def release(self):
        def pump(reader, writer):
            with contextlib.suppress(OSError):
                while data := reader.recv(1 << 16):
                    writer.sendall(data)
            with contextlib.suppress(OSError):
                writer.shutdown(socket.SHUT_RDWR)

        for ends in (self._from, self._to), (self._to, self._from):
            threading.Thread(target=pump, args=ends, daemon=True).start()
