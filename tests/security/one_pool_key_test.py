"""A thief has pool/0's key, and sends the other pool nodes what only a host may say."""

import collections
import ctypes
import os
import socket
import ssl
import struct
import unittest

from tests.harness.cluster import Cluster
from tests.harness.nbd_client import PAGE, NbdClient
from tests.harness.processes import RECOVERY_S, is_running, wait_until

HIGH = 1 << 62
PAGES = 4096


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def field(number, value):
    """One field of a message in src/format/messages.proto."""
    return varint(number << 3) + varint(value) if isinstance(value, int) else varint(number << 3 | 2) + varint(len(value)) + value


def fields(message):
    """The values of each field, by its number."""
    found, rest = collections.defaultdict(list), iter(message)

    def number(byte):
        return byte if byte < 128 else byte & 127 | number(next(rest)) << 7

    for first in rest:
        key = number(first)
        size = {1: 8, 5: 4}.get(key & 7) or number(next(rest))
        found[key >> 3].append(size if key & 7 == 0 else bytes(next(rest) for _ in range(size)))
    return found


def checksum(data):
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    xxh3.restype = ctypes.c_uint64
    return xxh3(data, ctypes.c_size_t(len(data)))


HIGH_SERIAL = field(1, HIGH) + field(2, 1)


class OnePoolKey(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(Cluster(pool_nodes=3, etcd_nodes=1, host_dram="1MiB", host_nvm="8MiB"))
        self.contents = bytearray(os.urandom(PAGES * PAGE))
        self.uri = self.cluster.add_vm("vm")
        with NbdClient(self.uri) as disk:
            self.assertEqual(disk.write(0, self.contents), 0)
        self.host = self.cluster.nodes["host/0"]["pid"]

    def send(self, number, request):
        config = self.cluster.config("pool/0")
        context = ssl.create_default_context(cafile=config.with_name("ca.crt"))
        context.check_hostname = False
        context.load_cert_chain(config.with_suffix(".crt"), config.with_suffix(".key"))
        context.set_alpn_protocols(["tierswap/6"])
        address = self.cluster.nodes[f"pool/{number}"]["addresses"][0].split(":")
        message = field(1, 1) + request
        with context.wrap_socket(socket.create_connection(address, RECOVERY_S)) as line, line.makefile("rb") as replies:
            line.sendall(struct.pack(">I", len(message)) + message)
            reply = fields(b"")
            while reply[1] != [1]:  # A long request is acknowledged while it arrives.
                reply = fields(replies.read(struct.unpack(">I", replies.read(4))[0]))
        return reply

    def catalog(self):
        """The longest of host/0's catalogs that the two other nodes have."""
        def fetch():
            updates = [update for number in (1, 2) for copy in self.send(number, field(761, field(1, b"")))[761] for update in fields(copy)[3]]
            return max((catalog for update in updates for catalog in fields(update)[2] if fields(catalog)[2]), key=len, default=None)
        wait_until(fetch, "a catalog that lists a segment")
        return fetch()

    def hand_over(self, catalog):
        for number in 1, 2:
            reply = self.send(number, field(760, field(1, field(1, HIGH_SERIAL)) + field(2, field(2, catalog))))
            self.assertIn(b"takes no such request", reply[3][0])

    def assert_host_unharmed(self):
        with NbdClient(self.uri) as disk:
            for _ in range(3):
                self.assertTrue(disk.read(0, len(self.contents)) == self.contents, "wrong bytes, or an error")
                self.assertEqual(disk.write(0, self.contents), 0, "a write is refused")
        self.assertTrue(is_running(self.host), "the host has stopped")

    def test_it_cannot_fence_a_host(self):
        for number in 1, 2:
            for heartbeat_read_or_put in field(20, b""), field(12, b""), field(11, b""):
                self.send(number, field(3, HIGH) + heartbeat_read_or_put)
        self.assert_host_unharmed()

    def test_it_cannot_forge_a_catalog(self):
        self.hand_over(field(1, HIGH_SERIAL) + field(3, HIGH_SERIAL))
        self.assert_host_unharmed()

    def test_it_cannot_replay_a_catalog(self):
        old = self.catalog()
        with NbdClient(self.uri) as disk:
            for offset in range(0, 1024 * PAGE, 32 * PAGE):
                self.contents[offset:offset + PAGE] = os.urandom(PAGE)
                self.assertEqual(disk.write(offset, self.contents[offset:offset + PAGE]), 0)
        self.hand_over(old + field(1, HIGH_SERIAL))
        self.assert_host_unharmed()

    def test_it_cannot_overwrite_segments(self):
        for segment in map(fields, fields(self.catalog())[2]):
            zeros = bytes(segment[2][0])
            copy = field(1, segment[1][0]) + field(2, zeros) + b"\x19" + struct.pack("<Q", checksum(zeros)) + field(8, HIGH_SERIAL)
            for number in 1, 2:
                self.send(number, field(21, copy))
        self.assert_host_unharmed()


if __name__ == "__main__":
    unittest.main()
