"""A drive whose reads and writes a test controls: a file that a FUSE server holds, with a loop device over it. It needs root."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import multiprocessing
import os
import select
import signal
import stat
import struct
import tempfile
import unittest
from collections.abc import Callable, Iterator
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.processes import PATIENCE_S, run, wait_until

needs_drives = unittest.skipUnless(all(os.access(node, os.W_OK) for node in ("/dev/fuse", "/dev/loop-control")), "needs FUSE and loop devices")

# From the kernel's headers.
GETATTR, SETATTR, OPEN, READ, WRITE, STATFS, RELEASE, FSYNC, INIT = 3, 4, 14, 15, 16, 17, 18, 20, 26
WITHOUT_ANSWER = {2, 36, 42}
BIG_WRITES, ASYNC_DIO, FOPEN_DIRECT_IO = 1 << 5, 1 << 15, 1
REQUEST, ANSWER, TRANSFER = struct.Struct("=4xIQ24x"), struct.Struct("=IiQ"), struct.Struct("=8xQI20x")
CLONE_NEWNS, MS_REC, MS_PRIVATE, PR_SET_PDEATHSIG = 1 << 17, 1 << 14, 1 << 18, 1
LOOP_CONFIGURE, LOOP_CTL_GET_FREE, LO_FLAGS_AUTOCLEAR, LO_FLAGS_DIRECT_IO = 0x4C0A, 0x4C82, 4, 16
MAX_WRITE = 128 << 10


class Drive(contextlib.ExitStack):
    """The server is a fork, with mounts of its own. A subclass may override read(), and must keep what steers that in shared memory."""

    def __init__(self, size: int) -> None:
        super().__init__()
        self.contents = mmap.mmap(-1, size)
        self._holds_new, self._holds_old, self._held = (multiprocessing.RawValue("i") for _ in range(3))

    def __enter__(self) -> "Drive":
        point, is_mounted = self.enter_context(tempfile.NamedTemporaryFile()).name, multiprocessing.Event()
        server = multiprocessing.get_context("fork").Process(target=lambda: self._serve(self._mount(point), is_mounted.set))
        server.start()
        self.callback(server.join)
        self.callback(server.kill)
        assert is_mounted.wait(PATIENCE_S), "cannot mount FUSE"
        self.file = Path(f"/proc/{server.pid}/root{point}")
        return self

    def attach(self, sector_size: int = 512) -> str:
        """Returns a block device, which goes away with its last user."""
        with open(self.file, "r+b") as file, open("/dev/loop-control") as control:
            # losetup would resolve the path, and so leave the server's mounts.
            config = struct.pack("=II52xI240x", file.fileno(), sector_size, LO_FLAGS_AUTOCLEAR | LO_FLAGS_DIRECT_IO)
            while True:
                with open(f"/dev/loop{fcntl.ioctl(control, LOOP_CTL_GET_FREE)}", "r+b") as device:
                    try:
                        fcntl.ioctl(device, LOOP_CONFIGURE, config)
                        return self.enter_context(open(device.name, "rb")).name  # A node takes no blank device that has a writer.
                    except OSError as error:
                        if error.errno != errno.EBUSY:
                            raise

    def give_to(self, cluster: Cluster, name: str, sector_size: int = 512) -> str:
        """Stops the node, and moves its NVM to this drive as docs/deployment.md says. Returns the device."""
        device, node = self.attach(sector_size), cluster.node(name)
        cluster.kill(name)
        node.configure(nvm_device=device)
        run("dd", f"if={node.data}/nvm0", f"of={device}", "bs=1M", "conv=fsync")
        (node.data / "nvm0").unlink()
        return device

    @contextlib.contextmanager
    def holding_writes(self) -> Iterator[None]:
        """The first writes that the block causes stay in flight until finish_writes(). Later ones pass them."""
        self._holds_new.value = self._holds_old.value = True
        yield
        wait_until(lambda: self._held.value, "a write to reach the drive")
        self._holds_new.value = False

    def finish_writes(self) -> None:
        self._holds_new.value = self._holds_old.value = False
        wait_until(lambda: not self._held.value, "the writes to end")

    def read(self, offset: int, length: int) -> bytes:
        """May raise OSError."""
        return self.contents[offset:offset + length]

    @staticmethod
    def _mount(point: str) -> int:
        libc, fuse = ctypes.CDLL(None), os.open("/dev/fuse", os.O_RDWR)
        libc.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
        assert libc.unshare(CLONE_NEWNS) == 0 and libc.mount(None, b"/", None, MS_REC | MS_PRIVATE, None) == 0
        assert libc.mount(b"tierswap", point.encode(), b"fuse", 0, b"fd=%d,rootmode=%o,user_id=0,group_id=0" % (fuse, stat.S_IFREG)) == 0
        return fuse

    def _serve(self, fuse: int, announce: Callable[[], None]) -> None:
        announce()
        held = []
        while True:
            if select.select([fuse], [], [], 0.02)[0]:
                request = os.read(fuse, 2 * MAX_WRITE)
                held.append(request) if self._holds_new.value and REQUEST.unpack_from(request)[0] == WRITE else self._answer(fuse, request)
            while held and not self._holds_old.value:
                self._answer(fuse, held.pop(0))
            self._held.value = len(held)

    def _answer(self, fuse: int, request: bytes) -> None:
        operation, number = REQUEST.unpack_from(request)
        try:
            error, body = 0, self._carry_out(operation, request[REQUEST.size:])
        except OSError as failure:
            error, body = failure.errno, b""
        if operation not in WITHOUT_ANSWER:
            with contextlib.suppress(FileNotFoundError):  # The caller has gone.
                os.write(fuse, ANSWER.pack(ANSWER.size + len(body), -error, number) + body)

    def _carry_out(self, operation: int, body: bytes) -> bytes:
        if operation == READ:
            return self.read(*TRANSFER.unpack_from(body))
        if operation == WRITE:
            offset, length = TRANSFER.unpack_from(body)
            self.contents[offset:offset + length] = body[TRANSFER.size:]
            return struct.pack("=I4x", length)
        if operation == INIT:
            return struct.pack("=II4xIHHI40x", 7, 31, BIG_WRITES | ASYNC_DIO, 1000, 1000, MAX_WRITE)
        if operation in (GETATTR, SETATTR):
            return struct.pack("=16xQQQ36xII20x", 1, len(self.contents), len(self.contents) // 512, stat.S_IFREG | 0o600, 1)
        if operation == OPEN:
            return struct.pack("=8xI4x", FOPEN_DIRECT_IO)
        if operation == STATFS:
            return bytes(80)
        if operation in (RELEASE, FSYNC):
            return b""
        raise OSError(errno.ENOSYS, "not needed")
