# Fuzzing the parsers

Each `*_fuzz.cc` lies beside what it attacks. `make fuzz` runs them all under ASan and UBSan, and `make test` replays the
inputs kept in `tests/corpus/`; `KEEP=1 make fuzz` renews those.

## Getting past the first check

Random bytes stop at a checksum, or never form a request that names a segment which exists. So the harnesses
help. Those for frames and records make a real one and damage it. The superblock's adds a right checksum. The pool node's fills
each field of a request by reflection, mostly with numbers below 4, so that messages meet each other; one message in sixteen is raw bytes.
It sends them to three simulated nodes, and then restarts one from its disk.

## Two minutes each, on a busy machine

| Fuzzer | Inputs tried | Found |
|---|---|---|
| trace | 9,519,374 | |
| record, packed page, summary | 5,309,001 | |
| nbd | 4,039,537 | |
| superblock | 1,362,849 | |
| attach | 668,713 | |
| scenario | 76,469 | both of the below, before this run |
| frame | 55,008 | |
| config | 20,446 | likewise |
| pool_node | 3,950 | |

Both findings were in toml++ 3.3, within the first minutes. It asserts on some malformed keys and values. And a letter such as U+0389 outside quotes
reaches `__builtin_unreachable` in its test for white space, which in an optimised build is undefined behaviour. `base/toml.h` gets round both.

One alarm was the harness's mistake. It expected an adopted memory to be all holes, and the fuzzer sent the notes' memfd as the memory too. Such a
guest harms only itself.

## What is thin

The pool node's fuzzer builds a cluster for each input, and so tries about 30 a second. Nothing fuzzes a pool node's replies as a host reads them, or a journal entry that is wrong under a right checksum.
