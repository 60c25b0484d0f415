"""An object store on LevelDB, whose block cache holds most of the data: 90% gets, 7% puts and 3% short scans."""
import itertools
import random

import plyvel

OBJECTS, SETTLE = 150_000, 250_000
WORDS = open("/usr/share/dict/words", "rb").read().split()
random.seed(1)


def skewed(count, shift=0):
    return (shift - int(count ** random.random())) * 7919 % count


TEXT = b" ".join(WORDS[skewed(len(WORDS))] for _ in range(100_000))


def value():
    start = random.randrange(len(TEXT) - 1500)
    return random.randbytes(64) + TEXT[start:start + random.randint(200, 1500)]


# Compression makes LevelDB keep blocks in its cache, where it would otherwise map its files.
db = plyvel.DB("objects", create_if_missing=True, lru_cache_size=96 << 20, bloom_filter_bits=10, compression="snappy")
for number in range(OBJECTS):
    db.put(b"object/%08d" % number, value())
for request in itertools.count():
    if request == SETTLE:
        open("settled", "w").close()
    key, kind = b"object/%08d" % skewed(OBJECTS, request // 100), random.randrange(100)
    if kind < 7:
        db.put(key, value())
    elif kind < 10:
        with db.iterator(start=key) as rows:
            list(itertools.islice(rows, 20))
    else:
        db.get(key)
