"""Memory that a host daemon pages, attached as src/attach/README.md describes."""

import ctypes
import fcntl
import mmap
import os
import platform
import shutil
import socket
import struct
import subprocess
import tempfile
import time
from ctypes import c_double, c_uint64, c_void_p
from pathlib import Path

from tests.audit.stamps import PAGE
from tests.harness.memory_guest import ADMITTED, NOTICE, UNMAP, Frees, map_aligned

MEMFD = "audit-memory"

libc = ctypes.CDLL(None, use_errno=True)


def compile_accesses():
    with tempfile.NamedTemporaryFile(suffix=".so") as library:
        subprocess.run([shutil.which("clang++-19") or "c++", "-O2", "-shared", "-fPIC", "-o", library.name,
                        Path(__file__).with_name("touch.cc")], check=True)
        native = ctypes.CDLL(library.name)
    native.gather.argtypes = native.scatter.argtypes = [c_void_p, c_uint64, c_uint64, c_void_p]
    native.hammer.argtypes = [c_void_p, c_uint64, c_double, c_uint64, c_void_p, c_void_p]
    return native


def userfaultfd():
    """For faults in user mode only, which needs no privilege. Negative if even that is forbidden."""
    return libc.syscall({"x86_64": 323, "aarch64": 282}[platform.machine()], os.O_CLOEXEC | os.O_NONBLOCK | 1)


def can_page():
    if (fd := userfaultfd()) >= 0:
        os.close(fd)
    return fd >= 0


def shared(name, pages):
    fd = os.memfd_create(name, os.MFD_CLOEXEC | os.MFD_ALLOW_SEALING)
    os.truncate(fd, pages * PAGE)
    fcntl.fcntl(fd, fcntl.F_ADD_SEALS, fcntl.F_SEAL_GROW | fcntl.F_SEAL_SHRINK | fcntl.F_SEAL_SEAL)
    return fd


class Memory:
    """It lasts as long as its process: closing the userfaultfd would turn every absent page into zeros."""

    def __init__(self, path, pages, limit, unmaps):
        """Unless it `unmaps` pages when the daemon asks, all of them seem to be in use, and any may be evicted."""
        bitmap_pages = -(-pages // (8 * PAGE))
        self.path, self.pages, self.descriptors = path, pages, [shared(MEMFD, pages), userfaultfd(), shared("notes", 1 + 2 * bitmap_pages)]
        self.base, self.unmaps, self.frees = map_aligned(self.descriptors[0], pages * PAGE), unmaps, Frees()
        self.hello = b"tswpmem4" + struct.pack("=QII", self.base, pages, limit)
        fcntl.ioctl(self.descriptors[1], 0xC018AA3F, struct.pack("=QQQ", 0xAA, 0x1120, 0))  # UFFDIO_API
        fcntl.ioctl(self.descriptors[1], 0xC020AA00, struct.pack("=QQQQ", self.base, pages * PAGE, 3, 0))  # UFFDIO_REGISTER

    def try_lock(self):
        try:
            self.lock = open(self.path + ".lock", "r+b")
            fcntl.fcntl(self.lock, fcntl.F_OFD_SETLK, struct.pack("hhqqq", fcntl.F_WRLCK, 0, 0, 0, 0))
            return True
        except (FileNotFoundError, BlockingIOError):
            return False

    def verdicts(self):
        """Attaches to one daemon after another. Yields None for each that accepts, and a message from one that does not."""
        while True:
            with socket.socket(socket.AF_UNIX) as line:
                try:
                    line.connect(self.path)
                    socket.send_fds(line, [self.hello], self.descriptors)
                    while notice := line.recv(NOTICE.size, socket.MSG_WAITALL):
                        error, kind, first, count, text = NOTICE.unpack(notice)
                        if error:
                            yield text.partition(b"\0")[0].decode()
                            continue
                        self.frees.on_notice(kind, line)
                        if kind == ADMITTED:
                            yield None
                        elif kind == UNMAP and self.unmaps:
                            self.unmap(range(first, first + count))
                except OSError:
                    time.sleep(0.02)
                self.frees.on_hang_up()

    def unmap(self, pages):
        """It changes no contents, so the history need not mention it."""
        if libc.madvise(c_void_p(self.base + pages[0] * PAGE), c_uint64(len(pages) * PAGE), mmap.MADV_DONTNEED) != 0:
            raise OSError("MADV_DONTNEED failed")

    def pin(self, page: int, seconds: float) -> None:
        """Holds a reference to the page, if it is present, as a direct write from it does."""
        ends = os.pipe()
        libc.vmsplice(ends[1], struct.pack("=QQ", self.base + page * PAGE, 1), c_uint64(1), 0)
        time.sleep(seconds)
        for end in ends:
            os.close(end)

    def frames(self):
        return os.fstat(self.descriptors[0]).st_blocks // 8

    def resident(self):
        present = ctypes.create_string_buffer(self.pages)
        libc.mincore(c_void_p(self.base), c_uint64(self.pages * PAGE), present)
        return [page for page, flags in enumerate(present.raw) if flags & 1]
