"""The API obeys the headers by which an HTTP/1.1 client steers its connection."""

import http.client
import json
import unittest
from contextlib import closing, suppress

from tests.harness.cluster import Cluster
from tests.harness.known_bugs import known_bug
from tests.vms.api_test import MIB, connect, exchange


class HttpHeaders(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(etcd_nodes=1, pool_nodes=0))

    def open_connection(self) -> http.client.HTTPSConnection:
        connection: http.client.HTTPSConnection = self.enterContext(closing(connect(self.cluster, "host/0", self.cluster.dir / "keys/scheduler")))
        connection.connect()
        return connection

    @known_bug("R10", "the body was never asked for")
    def test_a_client_that_expects_100_continue_gets_it(self) -> None:
        """A server may omit that answer once it has the body. So the body waits until a later connection has been served."""
        body, line = json.dumps({"name": "web", "size_bytes": MIB, "quota_bytes": MIB}).encode(), self.open_connection().sock
        line.sendall(b"POST /v1/vms HTTP/1.1\r\nHost: tierswap\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n" % len(body))
        self.assertEqual(exchange(self.open_connection(), "GET", "/")[0], 200)
        line.sendall(body)
        with line.makefile("rb") as answers:
            self.assertEqual(answers.readline().split()[1], b"100", "the body was never asked for")

    @known_bug("R10", "it answered a request after the last")
    def test_connection_close_ends_the_connection(self) -> None:
        line, later = self.open_connection().sock, b""
        line.sendall(b"GET / HTTP/1.1\r\nHost: tierswap\r\nConnection: close\r\n\r\n")
        with http.client.HTTPResponse(line) as answer:
            answer.begin()
            self.assertEqual(json.load(answer), {"versions": ["v1"]})
        with suppress(OSError):
            line.sendall(b"GET / HTTP/1.1\r\nHost: tierswap\r\n\r\n")
            later = line.recv(4096)
        self.assertEqual(later, b"", "it answered a request after the last")


if __name__ == "__main__":
    unittest.main()
