"""A memory guest written from the attach protocol alone, so that tests choose its every access."""

import contextlib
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
FEATURES = 1 << 5 | 1 << 8 | 1 << 12  # Shared memory, thread ids, protection.
MISSING, WRITE_PROTECT = 1, 2
NOTICE = struct.Struct("BBxxII500s")
ADMITTED, FREED, UNMAP = range(3)
UNREACHABLE = 6

libc = ctypes.CDLL(None, use_errno=True)


def sealed_memfd(size):
    fd = os.memfd_create("guest", os.MFD_ALLOW_SEALING | os.MFD_CLOEXEC)
    os.ftruncate(fd, size)
    fcntl.fcntl(fd, fcntl.F_ADD_SEALS, fcntl.F_SEAL_SHRINK | fcntl.F_SEAL_GROW | fcntl.F_SEAL_SEAL)
    return fd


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

    def __init__(self, path, pages, resident, is_patient=False):
        """A patient one tries again when the daemon says that it cannot take it for now, as the real library does."""
        self._is_patient = is_patient
        self.faults = libc.syscall(SYS_USERFAULTFD, os.O_NONBLOCK | os.O_CLOEXEC | 1)
        if self.faults < 0:
            raise unittest.SkipTest("userfaultfd is not allowed")
        self.path, self.pages, self.resident = path, pages, resident
        self.memory = sealed_memfd(pages * PAGE)
        self.notes = sealed_memfd(PAGE * (3 + 2 * ((pages - 1) // (8 * PAGE))))
        fcntl.ioctl(self.faults, UFFDIO_API, struct.pack("3Q", 0xAA, FEATURES, 0))
        self._mapping = mmap.mmap(self.memory, pages * PAGE)
        self._mapping.madvise(mmap.MADV_DONTFORK)
        self.address = ctypes.addressof(ctypes.c_char.from_buffer(self._mapping))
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

    def free(self, page):
        self._frees.free(page, 1)

    def unmap(self, first, count):
        assert libc.madvise(ctypes.c_void_p(self.address + first * PAGE), count * PAGE, mmap.MADV_DONTNEED) == 0

    def first_absent_page(self):
        return os.lseek(self.memory, 0, os.SEEK_HOLE) // PAGE

    def resident_pages(self):
        return os.fstat(self.memory).st_blocks * 512 // PAGE
