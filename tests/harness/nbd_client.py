"""A bare NBD client, which will also say what no well-behaved one would."""

import re
import socket
import struct
from urllib.parse import unquote, urlparse

from tests.harness.processes import PATIENCE_S

READ, WRITE, DISCONNECT, FLUSH, TRIM, WRITE_ZEROES = 0, 1, 2, 3, 4, 6
PAGE = 4096
REPLY = struct.Struct(">IIQ")  # The magic number, the error and the cookie.
REPLY_MAGIC = 0x67446698


def export_name(uri):
    return urlparse(uri).path.lstrip("/")


def connect(uri, patience_s=PATIENCE_S):
    """Returns a socket on which nothing has been said yet."""
    raw = socket.socket(socket.AF_UNIX)
    raw.settimeout(patience_s)
    try:
        raw.connect(unquote(re.search("socket=([^&#]*)", uri)[1]))
    except OSError:
        raw.close()
        raise
    return raw


def header(command, offset, length, cookie=0, flags=0):
    return struct.pack(">IHHQQI", 0x25609513, flags, command, cookie, offset, length)


class NbdClient:
    """One connection. Raises TimeoutError if the server is silent, and another OSError if it hangs up."""

    def __init__(self, uri, patience_s=PATIENCE_S, export=b""):
        self.socket = connect(uri, patience_s)
        try:
            if self.receive(18)[:16] != b"NBDMAGICIHAVEOPT":
                raise ValueError("not an NBD greeting")
            self.socket.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(export)) + export)
            self.size, _ = struct.unpack(">QH", self.receive(10))
        except OSError:
            self.socket.close()
            raise

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.socket.close()

    def receive(self, length):
        data = bytearray()
        while len(data) < length:
            more = self.socket.recv(length - len(data))
            if not more:
                raise ConnectionResetError("the server hung up")
            data += more
        return bytes(data)

    def send(self, command, offset, length, data=b"", cookie=0, flags=0):
        self.socket.sendall(header(command, offset, length, cookie, flags) + data)

    def next_reply(self):
        """Returns the cookie, and the errno or 0. A good read's data is to be received next."""
        magic, error, cookie = REPLY.unpack(self.receive(REPLY.size))
        if magic != REPLY_MAGIC:
            raise ValueError("not an NBD reply")
        return cookie, error

    def reply(self):
        return self.next_reply()[1]

    def ask(self, command, offset, length, data=b"", flags=0):
        self.send(command, offset, length, data, flags=flags)
        return self.reply()

    def write(self, offset, data):
        return self.ask(WRITE, offset, len(data), data)

    def read(self, offset, length):
        if error := self.ask(READ, offset, length):
            raise OSError(error, "the read failed")
        return self.receive(length)
