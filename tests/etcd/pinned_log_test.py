"""The page that etcd appends to stays in memory, so no append rests on a read from the drive."""

import ctypes
import mmap
import os
import unittest

from tests.etcd.member_disks import SOLE, MemberDiskTest
from tests.harness.processes import wait_until


class EndOfTheLog(MemberDiskTest):
    plan = SOLE

    def stays_cached(self, offset: int) -> bool:
        """It tries often, because the member's check of its disk reads the log too."""
        with self.log_file("etcd/0").open("rb") as log, mmap.mmap(log.fileno(), 0, access=mmap.ACCESS_COPY) as pages:
            address = ctypes.addressof(ctypes.c_char.from_buffer(pages, offset - offset % mmap.PAGESIZE))
            is_cached = ctypes.c_ubyte()
            for _ in range(200):
                os.fsync(log)
                os.posix_fadvise(log.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                self.assertEqual(ctypes.CDLL(None).mincore(ctypes.c_void_p(address), 1, ctypes.byref(is_cached)), 0)
                if not is_cached.value & 1:
                    return False
        return True

    def test_it_cannot_be_dropped_from_the_cache(self) -> None:
        def end_stays_cached() -> bool:
            self.put("etcd/0", "x" * 50_000)
            end = len(self.log_file("etcd/0").read_bytes().rstrip(b"\0"))
            if not 0 < end % mmap.PAGESIZE < mmap.PAGESIZE // 2:  # The next append might need no earlier byte.
                return False
            return wait_until(lambda: self.stays_cached(end - 1), "the end of the log to stay in the cache")

        self.era()
        for _ in range(2):
            wait_until(end_stays_cached, "a log that ends early in a page")


if __name__ == "__main__":
    unittest.main()
