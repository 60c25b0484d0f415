"""One thread of a memory guest, which notes each access before it begins and after it ends.

Every page has a lane for each thread, so threads race for pages, and yet each byte has one writer. Only a free
crosses lanes. A lane is a word, which `hammer` changes, and a body, which `store` fills with a stamp.
"""

import ctypes
import hashlib
import struct
import time
from ctypes import c_uint64

from tests.audit.stamps import GARBAGE, MARKER, PAGE, ZEROS

LANES, WORD = 4, 8
LANE = PAGE // LANES
BODY = LANE - WORD


def body(salt, value, page, lane):
    """Half of all pages do not compress. The salt sets one life's stamps apart from every other's."""
    if value == ZEROS:
        return bytes(BODY)
    head = struct.pack("<Q", value ^ salt)
    noise = hashlib.shake_128(head + struct.pack("<QQQ", salt, page, lane)).digest((BODY, BODY, 400, 24)[page % 4])
    return (head + (noise if len(noise) == BODY else (MARKER + noise) * 26))[:BODY]


def author(salt, data, page, lane):
    value = int.from_bytes(data[:8], "little") ^ salt if any(data[:8]) else ZEROS
    return value if data == body(salt, value, page, lane) else GARBAGE


class Lane:
    def __init__(self, life, number):
        self.life, self.number, self.memory, self.native = life, number, life.memory, life.native

    def _places(self, pages, offset=0):
        return (c_uint64 * len(pages))(*(self.memory.base + page * PAGE + self.number * LANE + offset for page in pages))

    def _begin(self, id, op, pages, **more):
        self.life.note("access", id=id, op=op, lane=self.number, pages=list(pages), **more)

    def _end(self, id, **more):
        self.life.count_frames()
        self.life.note("done", id=id, **more)

    def load(self, pages):
        id, places, data = next(self.life.ids), self._places(pages), ctypes.create_string_buffer(len(pages) * LANE)
        self._begin(id, "load", pages)
        self.native.gather(places, len(pages), LANE, data)
        lanes = list(struct.iter_unpack(f"<Q{BODY}s", data))
        self._end(id, words=[word for word, _ in lanes],
                  bodies=[author(self.life.salt, seen, page, self.number) for page, (_, seen) in zip(pages, lanes)])

    def store(self, pages, value=None):
        id, places = next(self.life.ids), self._places(pages, WORD)
        value = id if value is None else value
        data = b"".join(body(self.life.salt, value, page, self.number) for page in pages)
        self._begin(id, "store", pages, value=value)
        self.native.scatter(places, len(pages), BODY, data)
        self._end(id)

    def hammer(self, pages, seconds, freeing=None):
        """It may free a range first."""
        id, found, slips = next(self.life.ids), (c_uint64 * len(pages))(), (c_uint64 * len(pages))()
        arguments = self._places(pages), len(pages), seconds, id, found, slips
        if freeing:
            self._begin(-id, "free", freeing)
            self.memory.frees.free(freeing[0], len(freeing))
            freed = time.time()
            self.native.hammer(*arguments)
            self._end(-id, at=freed)
            self._begin(id, "hammer", pages, value=id, at=freed)
        else:
            self._begin(id, "hammer", pages, value=id)
            self.native.hammer(*arguments)
        self._end(id, words=list(found), slips=[[page, slip - 1] for page, slip in zip(pages, slips) if slip])
