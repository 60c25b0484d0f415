"""Reads and writes another process's memory as a debugger does, through pinned pages."""

import contextlib
import ctypes
import fcntl
import mmap
import os
import struct
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.harness.memory_guest import MISSING, PAGE, SYS_USERFAULTFD, UFFDIO_API, UFFDIO_REGISTER, libc

CALL_BYTES = 2 << 20  # Linux pins this much before it copies any.


class Debugger:
    """Offsets count from `address`, which by default is that of a QEMU's paged RAM."""

    def __init__(self, pid: int, address: int = 0) -> None:
        self._pid = pid
        maps = Path(f"/proc/{pid}/maps").read_text().splitlines()
        self._address = address or next(int(line.partition("-")[0], 16) for line in maps if "tierswap-guest" in line)

    def _transfer(self, call: str, buffer: ctypes.Array[ctypes.c_char], offset: int) -> None:
        for done in range(0, len(buffer), CALL_BYTES):
            size = min(CALL_BYTES, len(buffer) - done)
            ours, theirs = (struct.pack("PN", start + done, size) for start in (ctypes.addressof(buffer), self._address + offset))
            assert libc[call](self._pid, ours, ctypes.c_long(1), theirs, ctypes.c_long(1), ctypes.c_long(0)) == size, ctypes.get_errno()

    def write(self, offset: int, contents: bytes) -> None:
        self._transfer("process_vm_writev", ctypes.create_string_buffer(contents, len(contents)), offset)

    def count_wrong_pages(self, offset: int, expected: bytes) -> int:
        self._transfer("process_vm_readv", buffer := ctypes.create_string_buffer(len(expected)), offset)
        found = buffer.raw
        return sum(found[at:at + PAGE] != expected[at:at + PAGE] for at in range(0, len(expected), PAGE))

    @contextlib.contextmanager
    def writing_zeros(self, offset: int, size: int) -> Iterator[None]:
        """The write has pinned its target throughout the block, and stores after it. A userfaultfd holds up its source."""
        assert size <= CALL_BYTES
        source = (ctypes.c_char * size).from_buffer(mmap.mmap(-1, size, mmap.MAP_PRIVATE))
        with ThreadPoolExecutor() as thread, open(libc.syscall(SYS_USERFAULTFD, os.O_CLOEXEC), "rb", buffering=0) as gate:
            fcntl.ioctl(gate, UFFDIO_API, struct.pack("3Q", 0xAA, 0, 0))
            fcntl.ioctl(gate, UFFDIO_REGISTER, struct.pack("4Q", ctypes.addressof(source), size, MISSING, 0))
            written = thread.submit(self._transfer, "process_vm_writev", source, offset)
            gate.read(32)
            yield
        written.result()
