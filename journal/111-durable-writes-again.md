# Durable writes again: the lone writer is nearly level, and four times is out of the disk's reach

## The problem

Incompressible 4 KiB durable writes ran at 1.4 to 1.7 times the best peer at 8 x 16, and 0.6 to 0.8 at depth 1 ([081](081-how-long-a-commit-waits.md)).
Figures are from a quiet 32-core VM unless they say otherwise. The trials were switches in one build, which was not kept.

## The disk's floor

A bare C program, 0.4 s for each cell, with no client and no encryption. Each writer has a file of its own, and commits so many records and a frame. The disk has
one queue, a write cache and no FUA; a sync with nothing to write takes 60 µs.

| µs a commit | 1 record, twice | 64 | 4 writers of 16 | 4 of 32 | 8 of 16 |
|---|---|---|---|---|---|
| **Two buffered writes and a sync, as we do** | 165, 176 | 236 | 323 | 387 | 486 |
| The frame beside its data, in one write | 160, 136 | 227 | 324 | 360 | 417 |
| Starting the data early, with `sync_file_range` | 187, 134 | 230 | 346 | 388 | 508 |
| Two direct writes in turn, and a sync | 271, 195 | 265 | 480 | 503 | 650 |
| The two side by side | 179, 150 | 209 | 352 | 455 | 522 |
| One direct write with `RWF_DSYNC` | 152, 130 | 188 | 326 | 408 | 466 |

Of 128 writes in flight, about half are in commits while the rest are with the clients or the loops: four writers of 16. That is 198,000 pages a second with nothing else to
do, 3.3 times qemu-nbd, and 2.6 times what one thread of ours does. **Neither four times the peer nor three times one thread fits,** whichever way we write.

One write in place of two saves 0 to 14% of a full commit, and 12 to 15% on an 8-core VM. It would put frames in extents that the cleaner frees, so a restart would have to
scan data ([003](003-one-journal.md)). We did not build it. Nor two commits in flight: twice the commits of half the size are slower (4 of 16 against 1 of 64), and more than the last could be torn.

## 8 x 16

| Thousands a second; CPU µs each | 1 thread | 4 threads |
|---|---|---|
| Before [110](110-commits-beside-faults.md) | 71, 63; 16, 19 | 92, 93; 35, 37 |
| **After** | 77, 76, 76; 15 | 103, 98, 104; 32 |
| The next commit starts before the last one's writers go on | 76, 74; 16 | 108, 102, 108; 31 to 33 |
| A commit waits up to 150 µs while writes keep coming | | 103, 99; 27, 28 |
| The loop polls after every write | | 102, 109; 49, 45 |
| The writer always stays awake for 80 µs | | 105; 32 |
| The loop writes and syncs by itself | | 70, 67; 31, 34 |
| Direct I/O | | 79, 84; 35, 32 |
| No try at LZ4: the most that a guess at incompressible pages could save | 83, 87, 72; 13 to 16 | 106; 29 |

qemu-nbd did 59, 58 and 59 thousand at 64 to 66 µs. Two threads of ours did 102 and 102 at 21 µs, and eight did 81 and 89.
No trial is clearly beyond the spread of the runs, so none was kept. With four threads each loop is half idle: a write waits for two commits and four wake-ups.
With one the loop is full, and its profile is flat: the socket 31%, the cipher and other libraries 18%, the DRAM tier 10%, LZ4 7%. Sealing on another thread
could so gain a sixth at most, on paper, and a second shard gains a third.

## Depth 1

A lone write was the disk's time and three wake-ups: the loop, the writer, the loop again. nbdkit has one.

| A second, two runs | | CPU µs each |
|---|---|---|
| nbdkit | 3,801; 3,626 | 128, 134 |
| Before | 2,305; 2,618 | 241, 218 |
| A writer thread | 3,260; 2,815 | 161, 183 |
| And the loop polls for a client that sends one write at a time | 3,008; 3,060 | 424, 417 |
| **And the writer stays awake for 80 µs, while commits come that closely** | 4,082; 2,798 | 338, 463 |
| For 200 µs | 3,665; 3,953 | 440, 388 |
| The loop writes and syncs by itself | 4,004; 3,725 | 171, 177 |

On an 8-core VM, in three rounds, the chosen way did 0.99, 1.20 and 1.01 times nbdkit; 200 µs did 0.92, 1.22 and 1.06; the loop by itself 0.94, 1.31 and 0.94.
Later, with that machine busy, it did 0.80, 1.02 and 0.93.
Polling alone had shown no gain in 081, and shows none here. Both threads have to be awake.

Syncing on the loop is as fast for a third to a half of the CPU, but every other guest's fault would wait for the disk, for as long as the disk likes. We pay the CPU, and only
where cores are spare. A longer wait is steadier, but would also keep a core from the guests after every burst of evictions.
