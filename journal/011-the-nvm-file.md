# The NVM file: inline reads, and a commit as one io_uring chain

The chain has since given way to a thread ([110](110-commits-beside-faults.md)).

## The problem

A fault must never wait for a sync, and a swap-out is as slow as a commit, which is usually one run of data and
one of journal. All figures are p50 in µs, on ext4 on a shared VM's virtual disk, with no added latency. Runs
differ by 30%; where there are two figures they are two runs.

## Reads

A cached read done on the loop with `RWF_NOWAIT` takes 2.8 µs (p99 4.4), timer included, and cannot block.
Anything else goes to a queue. Direct reads take 66-93 µs through io_uring and 154-198 µs through threads, so threads are only
the fallback, for containers that forbid io_uring.

## How the file is written out decides what later commits cost

The page cache keeps the file in folios as large as the writes that first filled it.

| Written out in | Time for 256 MiB | Commit of 4.5 KiB | Of 64 KiB | Of 512 KiB |
|---|---|---|---|---|
| 4 KiB | 0.42 s, 0.37 s | 232, 336 | 282, 399 | 827, 944 |
| 16 KiB | 0.22 s, 0.20 s | 315, 288 | 385, 339 | 790, 666 |
| **64 KiB** | 0.13 s, 0.16 s | 248, 348 | 297, 354 | 555, 586 |
| 2 MiB | 0.94 s, 0.94 s | 367, 354 | 350, 384 | 498, 582 |

We had guessed that small folios would win clearly on small commits, and started with 16 KiB. That difference is
within the noise; the one on large commits is not.

## Ways to commit two small runs

A bare C program, alternating the ways, twice 1,000 commits each:

| Way | Waiter asleep | Waiter polling |
|---|---|---|
| `pwrite` twice and `fdatasync`, blocking (the floor; 160 for one run, 65 with nothing dirty) | 180, 177 | |
| **One linked chain: write, write, sync** | 295, 294 | 223, 219 |
| `pwrite` on the loop, the sync through the ring | | 228, 224 |
| The same, and `sync_file_range` on the loop to start the disk early | 243, 237 | 200, 194 |
| Direct writes side by side, then the sync through the ring | | 255, 249 |

Two wake-ups, of the kernel's worker and then of the loop, are 115 of the chain's 295 µs. Starting the writes on the
loop hides the first, but a buffered write can block (on a page that is not cached, or on the file system's journal), and
then every fault waits. We keep the chain. Polling while a commit is out would save 70 µs.

A thread of our own doing the blocking calls was no different from the chain (242-313 against 232-367).
