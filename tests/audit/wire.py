"""A small NBD client: the fixed-newstyle handshake, simple replies, and pipelined requests."""

import socket
import struct
from urllib.parse import parse_qs, urlparse

COMMANDS = {"read": 0, "write": 1, "zero": 1, "trim": 4}
PATIENCE_S = 90


def export_name(uri):
    return urlparse(uri).path.lstrip("/")


class Wire:
    """One connection. Raises TimeoutError if the server is silent, and another OSError if it hangs up."""

    def __init__(self, uri):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(PATIENCE_S)
        try:
            self.socket.connect(parse_qs(urlparse(uri).query)["socket"][0])
            self.size = self._negotiate(export_name(uri).encode())
        except OSError:
            self.socket.close()
            raise

    def _negotiate(self, name):
        if self.take(18)[:16] != b"NBDMAGICIHAVEOPT":
            raise ValueError("not an NBD greeting")
        self.socket.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(name)) + name)
        return struct.unpack(">QH", self.take(10))[0]

    def send(self, op, cookie, offset, length, payload=b""):
        self.socket.sendall(struct.pack(">IHHQQI", 0x25609513, 0, COMMANDS[op], cookie, offset, length) + payload)

    def next_reply(self):
        """Returns the cookie and the error. A good read's data is to be taken next."""
        magic, error, cookie = struct.unpack(">IIQ", self.take(16))
        if magic != 0x67446698:
            raise ValueError("not an NBD reply")
        return cookie, error

    def take(self, length):
        data = bytearray()
        while len(data) < length:
            piece = self.socket.recv(length - len(data))
            if not piece:
                raise ConnectionResetError("the server hung up")
            data += piece
        return bytes(data)
