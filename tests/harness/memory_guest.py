"""A memory guest written from the attach protocol alone, so that tests choose its every access."""

import contextlib
import ctypes
import fcntl
import mmap
import os
import platform
import re
import socket
import struct
import threading
import time
import unittest
import weakref
from pathlib import Path

PAGE, HUGE_PAGE = 4096, 2 << 20
MAP_FIXED = 0x10
SYS_USERFAULTFD = {"x86_64": 323, "aarch64": 282}[platform.machine()]
UFFDIO_API, UFFDIO_REGISTER = 0xC018AA3F, 0xC020AA00
FEATURES = 1 << 5 | 1 << 8 | 1 << 12  # Shared memory, thread ids, protection.
MISSING, WRITE_PROTECT = 1, 2
NOTICE = struct.Struct("BBxxII500s")
ADMITTED, FREED, UNMAP = range(3)
UNREACHABLE = 6

libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_ssize_t
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]


def sealed_memfd(size):
    fd = os.memfd_create("guest", os.MFD_ALLOW_SEALING | os.MFD_CLOEXEC)
    os.ftruncate(fd, size)
    fcntl.fcntl(fd, fcntl.F_ADD_SEALS, fcntl.F_SEAL_SHRINK | fcntl.F_SEAL_GROW | fcntl.F_SEAL_SEAL)
    return fd


def map_aligned(fd: int, size: int) -> int:
    """Maps a file at an address that allows huge pages."""
    reserved = libc.mmap(None, size + HUGE_PAGE, 0, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1, 0)
    address = reserved + -reserved % HUGE_PAGE
    if reserved == -1 or libc.mmap(address, size, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED | MAP_FIXED, fd, 0) != address:
        raise OSError(ctypes.get_errno(), "cannot map the guest's memory")
    return address


def can_have_huge_pages() -> bool:
    return os.geteuid() == 0 and [int(part) for part in re.findall(r"\d+", platform.release())[:2]] >= [6, 6]


def mapped_huge(pid: int) -> int:
    """The bytes of shared memory that a process maps with huge pages."""
    return int(re.findall(r"ShmemPmdMapped:\s*(\d+)", Path(f"/proc/{pid}/smaps_rollup").read_text())[0]) * 1024


class Frees:
    """Asks one daemon after another to free a range, until one has answered. Any thread may call free()."""

    def __init__(self):
        self._turn, self._changed = threading.Lock(), threading.Condition()
        self._link = self._request = None

    def free(self, first, count):
        with self._turn, self._changed:
            self._request = struct.pack("II", first, count)
            self._send()
            self._changed.wait_for(lambda: self._request is None)

    def on_notice(self, kind, link):
        with self._changed:
            if kind == ADMITTED:
                self._link = link
                self._send()
            elif kind == FREED:
                self._request = None
                self._changed.notify()

    def on_hang_up(self):
        with self._changed:
            self._link = None

    def _send(self):
        if self._link and self._request:
            with contextlib.suppress(OSError):
                self._link.sendall(self._request)


class MemoryGuest:
    """Accesses go through ctypes, which lets other threads run while one waits in a fault."""

    def __init__(self, path, pages, resident, is_patient=False, memory=None):
        """A patient one tries again when the daemon says that it cannot take it for now, as the real library does."""
        self._is_patient = is_patient
        self.faults = libc.syscall(SYS_USERFAULTFD, os.O_NONBLOCK | os.O_CLOEXEC | 1)
        if self.faults < 0:
            raise unittest.SkipTest("userfaultfd is not allowed")
        self.path, self.pages, self.resident = path, pages, resident
        self.memory = memory or sealed_memfd(pages * PAGE)
        self.notes = sealed_memfd(PAGE * (3 + 2 * ((pages - 1) // (8 * PAGE))))
        fcntl.ioctl(self.faults, UFFDIO_API, struct.pack("3Q", 0xAA, FEATURES, 0))
        self.address = map_aligned(self.memory, pages * PAGE)
        weakref.finalize(self, libc.munmap, ctypes.c_void_p(self.address), ctypes.c_size_t(pages * PAGE)).atexit = False
        self.advise(0, pages, mmap.MADV_DONTFORK)
        fcntl.ioctl(self.faults, UFFDIO_REGISTER, struct.pack("4Q", self.address, pages * PAGE, MISSING | WRITE_PROTECT, 0))
        self._frees = Frees()
        self.lock = os.open(path + ".lock", os.O_RDWR)
        fcntl.fcntl(self.lock, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0))
        self.admitted = False
        self.stopped = None  # The daemon's reason.
        self._closing = False
        self._link = socket.socket(socket.AF_UNIX)
        self._keeper = threading.Thread(target=self._stay_attached, daemon=True)
        self._keeper.start()

    def _stay_attached(self):
        hello = struct.pack("8sQII", b"tswpmem4", self.address, self.pages, self.resident)
        while not self._closing and self.stopped is None:
            try:
                self._link.connect(self.path)
                socket.send_fds(self._link, [hello], [self.memory, self.faults, self.notes])
                while notice := self._link.recv(NOTICE.size, socket.MSG_WAITALL):
                    error, kind, first, count, text = NOTICE.unpack(notice)
                    if error == UNREACHABLE and self._is_patient:
                        time.sleep(0.01)
                        break
                    if error:
                        self.stopped = text.rstrip(b"\0").decode()
                        return
                    if kind == UNMAP:
                        self.unmap(first, count)
                    self._frees.on_notice(kind, self._link)
                    self.admitted = True
            except OSError:
                time.sleep(0.01)
            self._frees.on_hang_up()
            self._link.close()
            self._link = socket.socket(socket.AF_UNIX)

    def hang_up(self):
        """It attaches again by itself."""
        self._link.shutdown(socket.SHUT_RDWR)

    def close(self):
        if self._closing:
            return
        self._closing = True
        while self._keeper.is_alive():
            try:
                self._link.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass
            self._keeper.join(0.05)
        self._link.close()
        for fd in self.lock, self.faults, self.notes, self.memory:
            os.close(fd)

    def write(self, page, contents):
        ctypes.memmove(self.address + page * PAGE, contents, PAGE)

    def read(self, page):
        contents = ctypes.create_string_buffer(PAGE)
        ctypes.memmove(contents, self.address + page * PAGE, PAGE)
        return contents.raw

    def free(self, page, count=1):
        self._frees.free(page, count)

    def unmap(self, first, count):
        self.advise(first, count, mmap.MADV_DONTNEED)

    def advise(self, first: int, count: int, advice: int) -> None:
        assert libc.madvise(ctypes.c_void_p(self.address + first * PAGE), ctypes.c_size_t(count * PAGE), advice) == 0

    def first_absent_page(self):
        return os.lseek(self.memory, 0, os.SEEK_HOLE) // PAGE

    def resident_pages(self):
        return os.fstat(self.memory).st_blocks * 512 // PAGE
