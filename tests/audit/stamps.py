"""What is written: every sector names its write and its place, and the rest of it follows from those."""

import hashlib
import itertools
import secrets
import struct

SECTOR, PER_PAGE, PAGE = 512, 8, 4096
MARKER = b"audit-plaintext:"
ZEROS, GARBAGE = 0, -1
DENSE = 1 << 63  # In a write's id: no byte of it repeats, so that it takes a whole page on NVM.


def new_id(kind):
    """`kind` says how the write is to compress: dense (not at all), sparse (to an eighth) or mixed."""
    return secrets.randbits(62) + 1 | {"dense": DENSE, "sparse": 3, "mixed": 0}[kind]


def mask(sector):
    return int.from_bytes(hashlib.shake_128(b"%d" % sector).digest(8), "little")


def fill(write, sector):
    """A write's id also chooses how well it compresses. Half of all writes hardly do."""
    if write & DENSE:
        return struct.pack("<Q", write ^ mask(sector)) + hashlib.shake_128(struct.pack("<QQ", write, sector)).digest(SECTOR - 8)
    head = MARKER + struct.pack("<QQ", write, sector)
    noise = (480, 480, 240, 24)[write % 4]
    return head + hashlib.shake_128(head).digest(noise) * (480 // noise)


def contents(write, first, count):
    return b"".join(fill(write, sector) for sector in range(first, first + count))


def author(data, sector):
    if data == bytes(SECTOR):
        return ZEROS
    write = int.from_bytes(data[16:24], "little") if data.startswith(MARKER) else int.from_bytes(data[:8], "little") ^ mask(sector)
    return write if data == fill(write, sector) else GARBAGE


def authors(data, first):
    """Who wrote each sector of the data, as runs of [write, sectors]."""
    each = (author(data[at:at + SECTOR], first + at // SECTOR) for at in range(0, len(data), SECTOR))
    return [[write, len(list(run))] for write, run in itertools.groupby(each)]
