"""What the tests of damaged, old and empty disks do to etcd's members."""

import hashlib
import signal
from pathlib import Path

from tests.etcd.era_test import EraTest
from tests.harness.processes import PATIENCE_S, is_running, run, wait_until

SOLE = {"hosts": 0, "pool_nodes": 0, "etcd_nodes": 1}


def flip_a_bit(file: Path, text: bytes) -> None:
    """In the last byte of each copy of that text. A database has stale copies in its free pages."""
    contents = file.read_bytes()
    at = contents.index(text)
    with file.open("r+b") as disk:
        while at >= 0:
            disk.seek(at + len(text) - 1)
            disk.write(bytes([text[-1] ^ 1]))
            at = contents.find(text, at + 1)


class MemberDiskTest(EraTest):
    def data(self, member: str) -> Path:
        return self.cluster.node(member).data

    def log_file(self, member: str) -> Path:
        return max(self.data(member).glob("member/wal/*.wal"))

    def database(self, member: str) -> Path:
        return self.data(member) / "member/snap/db"

    def first_start(self, member: str) -> Path:
        return self.cluster.node(member).configured_path("first_start")

    def stop(self, *members: str) -> None:
        """Their databases then have all that they have applied."""
        for member in members:
            self.cluster.signal(member, signal.SIGTERM)
            self.wait_for_exit(member)

    def wait_for_exit(self, member: str) -> None:
        node = self.cluster.node(member)
        wait_until(lambda: not is_running(node.pid), f"{member} to stop")
        node.wait_for_supervisor(node.configured_path("runtime"))

    def boot(self, *members: str) -> None:
        for member in members:
            self.cluster.forget_uptime(member)
        self.cluster.restart(*members)

    def wait_for_line(self, member: str, text: str) -> None:
        wait_until(lambda: text in self.cluster.node(member).log.read_text(), self.cluster.logs)

    def assert_answers(self, member: str, value: str) -> None:
        """Its very first answer counts, even if that is that there is no such key."""
        self.assertEqual(wait_until(lambda: (found := self.get(member)) is not None and [found], self.cluster.logs), [value])

    def assert_refuses(self, member: str, reason: str, *words: str) -> None:
        def files() -> dict[Path, bytes]:
            return {file: hashlib.sha256(file.read_bytes()).digest() for file in self.data(member).rglob("*") if file.is_file()}

        before = files()
        refused = run(*self.cluster.nodes[member]["argv"], *words, check=False, timeout=PATIENCE_S)
        self.assertNotEqual(refused.returncode, 0)
        self.assertIn(reason, refused.stderr)
        self.assertEqual(files(), before)
