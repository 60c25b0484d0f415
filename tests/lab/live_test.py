"""The benchmark of live programs, on a small SQLite database, and the client that checks its answers."""

import json
import socket
import socketserver
import tempfile
import threading
import unittest
from pathlib import Path

from tests.harness.processes import ROOT, TIERSWAP, run

PROGRAMS = Path(TIERSWAP).parent / "live"


class LiveBenchmarkTest(unittest.TestCase):
    def test_a_paged_program_faults_and_answers_right(self):
        self.check_paged("sqlite")

    def test_so_does_a_pointer_chase(self) -> None:
        self.check_paged("chase")

    def check_paged(self, program: str) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        done = run(ROOT / "lab/live/bench-live", "--tierswap", TIERSWAP, "--live-programs", PROGRAMS, f"--programs={program}", "--keys=10000",
                   "--turns=2", "--turn-s=0.2", "--dir", folder, "--json", folder / "rows.json", check=False)
        if done.returncode != 0 and "userfaultfd" in done.stderr:
            self.skipTest("this user may not page a hypervisor's memory")
        self.assertEqual(done.returncode, 0, done.stderr)
        rows = json.loads((folder / "rows.json").read_text())
        self.assertEqual([(row["server"], row["cores"]) for row in rows],
                         [("unpaged", "idle"), (TIERSWAP, "idle"), ("unpaged", "busy"), (TIERSWAP, "busy")])
        self.assertGreater(rows[1]["faults_per_s"] + rows[3]["faults_per_s"], 0)
        self.assertEqual([file.name for file in folder.iterdir()], ["rows.json"])


class LiveClientTest(unittest.TestCase):
    def errors_against(self, store):
        """Writes every key twice and reads it. The server keeps what `store` makes of the old value and the new."""
        values = {}

        class Handler(socketserver.StreamRequestHandler):
            def handle(self):
                while request := self.rfile.read(30):
                    key = request[18:28]
                    if b"SET" in request:
                        values[key] = store(values.get(key), self.rfile.read(1009))
                    self.wfile.write(b"+OK\r\n" if b"SET" in request else values[key])

        class Server(socketserver.ThreadingTCPServer):
            request_queue_size = socket.SOMAXCONN

            def handle_error(self, *_):
                """A client that has found a wrong answer resets its connections."""

        with Server(("127.0.0.1", 0), Handler) as server:
            threading.Thread(target=server.serve_forever).start()
            done = run(PROGRAMS / "live-client", server.server_address[1], 100, input="load load verify", check=False)
            server.shutdown()
        self.assertEqual(done.returncode != 0, done.stderr != "")
        return done.stderr

    def test_right_answers_pass(self):
        self.assertEqual(self.errors_against(lambda old, new: new), "")

    def test_a_stale_value_is_caught(self):
        self.assertIn("has version 1, after 2 was acknowledged", self.errors_against(lambda old, new: old or new))

    def test_one_changed_byte_is_caught(self):
        self.assertIn("damaged value", self.errors_against(lambda old, new: new[:900] + b"?" + new[901:]))
