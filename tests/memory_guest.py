"""A memory guest written from the attach protocol alone, so that tests choose its every access."""

import ctypes
import fcntl
import mmap
import os
import platform
import socket
import struct
import threading
import time
import unittest

PAGE = 4096
SYS_USERFAULTFD = {"x86_64": 323, "aarch64": 282}[platform.machine()]
UFFDIO_API, UFFDIO_REGISTER = 0xC018AA3F, 0xC020AA00
FEATURES = 1 << 3 | 1 << 5 | 1 << 8 | 1 << 12  # Frees, shared memory, thread ids, protection.
MISSING, WRITE_PROTECT = 1, 2
VERDICT_BYTES = 512

libc = ctypes.CDLL(None, use_errno=True)


def sealed_memfd(size):
    fd = os.memfd_create("guest", os.MFD_ALLOW_SEALING | os.MFD_CLOEXEC)
    os.ftruncate(fd, size)
    fcntl.fcntl(fd, fcntl.F_ADD_SEALS, fcntl.F_SEAL_SHRINK | fcntl.F_SEAL_GROW | fcntl.F_SEAL_SEAL)
    return fd


class MemoryGuest:
    """Accesses go through ctypes, which lets other threads run while one waits in a fault."""

    def __init__(self, path, pages, resident):
        self.faults = libc.syscall(SYS_USERFAULTFD, os.O_NONBLOCK | os.O_CLOEXEC | 1)
        if self.faults < 0:
            raise unittest.SkipTest("userfaultfd is not allowed")
        self.path, self.pages, self.resident = path, pages, resident
        self.memory = sealed_memfd(pages * PAGE)
        self.notes = sealed_memfd(PAGE * (2 + (pages - 1) // (8 * PAGE)))
        fcntl.ioctl(self.faults, UFFDIO_API, struct.pack("3Q", 0xAA, FEATURES, 0))
        self._mappings = []
        self.address = self._map(MISSING | WRITE_PROTECT)
        self.free_window = self._map(MISSING)
        self.lock = os.open(path + ".lock", os.O_RDWR)
        fcntl.fcntl(self.lock, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0))
        self.admitted = False
        self.stopped = None  # The daemon's reason.
        self._closing = False
        self._link = socket.socket(socket.AF_UNIX)
        self._keeper = threading.Thread(target=self._stay_attached, daemon=True)
        self._keeper.start()

    def _map(self, mode):
        mapping = mmap.mmap(self.memory, self.pages * PAGE)
        mapping.madvise(mmap.MADV_DONTFORK)
        self._mappings.append(mapping)
        address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
        fcntl.ioctl(self.faults, UFFDIO_REGISTER, struct.pack("4Q", address, len(mapping), mode, 0))
        return address

    def _stay_attached(self):
        hello = struct.pack("8sQQII", b"tswpmem2", self.address, self.free_window, self.pages, self.resident)
        while not self._closing and self.stopped is None:
            try:
                self._link.connect(self.path)
                socket.send_fds(self._link, [hello], [self.memory, self.faults, self.notes])
                while verdict := self._link.recv(VERDICT_BYTES, socket.MSG_WAITALL):
                    if verdict[0] != 0:
                        self.stopped = verdict[1:].rstrip(b"\0").decode()
                        return
                    self.admitted = True
            except OSError:
                time.sleep(0.01)
            self._link.close()
            self._link = socket.socket(socket.AF_UNIX)

    def close(self):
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

    def free(self, page):
        assert libc.madvise(ctypes.c_void_p(self.free_window + page * PAGE), PAGE, mmap.MADV_REMOVE) == 0

    def unmap(self, first, count):
        assert libc.madvise(ctypes.c_void_p(self.address + first * PAGE), count * PAGE, mmap.MADV_DONTNEED) == 0

    def first_absent_page(self):
        return os.lseek(self.memory, 0, os.SEEK_HOLE) // PAGE

    def resident_pages(self):
        return os.fstat(self.memory).st_blocks * 512 // PAGE
