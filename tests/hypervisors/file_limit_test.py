"""A paged QEMU that has used up its open files still reads the disks that it has, as a stock one does."""

import unittest

from tests.harness.bare_guests import BareGuestTest
from tests.harness.idle_qemu import QEMU, IdleQemu

LIMIT = 128


class FirstReadAtTheLimit(BareGuestTest):
    def read_with(self, aio: str) -> None:
        self.start_cluster()
        self.cluster.add_vm("web", size="32MiB")
        (disk := self.cluster.scratch / "disk").write_bytes(b"\x5a" * 65536)
        limited = "sh", "-c", f'ulimit -n {LIMIT}; exec "$@"', "-"
        qemu = self.enterContext(IdleQemu(self.cluster, [*self.launcher("web", 16), *limited, QEMU, "-M", "none", "-m", 32]))
        qemu.monitor("blockdev-add", driver="file", filename=str(disk), aio=aio, cache={"direct": True}, **{"node-name": "disk"})
        sink = {"type": "file", "data": {"out": "/dev/null"}}
        replies = (qemu.ask("chardev-add", id=f"sink{number}", backend=sink) for number in range(LIMIT))
        self.assertIn("Too many open files", next(reply["error"]["desc"] for reply in replies if "error" in reply))

        # qemu-io prints on the stream that the monitor has here.
        assert qemu.process.stdout
        print('{"execute": "human-monitor-command", "arguments": {"command-line": "qemu-io disk \\"read -P 0x5a 0 4k\\""}}{"execute": "quit"}',
              file=qemu.process.stdin, flush=True)
        said = qemu.process.stdout.read()
        self.assertIn("read 4096/4096 bytes", said)
        self.assertNotIn("failed", said)

    def test_io_uring(self) -> None:
        self.read_with("io_uring")

    def test_native_aio(self) -> None:
        self.read_with("native")


if __name__ == "__main__":
    unittest.main()
