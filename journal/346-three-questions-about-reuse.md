# Three questions about reuse in place

[240](240-reusing-space-in-place.md) left these open.

## Is a log better in a storm?

We ran `surge`, whose local NVM is full within a few seconds, on the last commit with a log and on the next. They ran in turn on 8 cores, with four pool nodes.

| | Mean stall, % | Swapped out, MiB | Swap-outs' p99, ms | NVM bytes for each dirty byte |
|---|---|---|---|---|
| The log, 66a0b44 | 54.5, 51.6, 49.9 | 3,254, 3,787, 4,074 | 39, 37, 34 | 1.87, 1.94, 1.99 |
| In place, 6139715 | 54.3, 55.0, 54.8 | 3,300, 3,164, 3,192 | 49, 50, 50 | 1.85, 1.83, 1.86 |

A little. By the medians, reuse in place swaps out 16% less and writes 5% less for each byte. It does not collapse, because a demoter that falls behind empties whole extents. We keep it, since on full tiers it writes a quarter of what the log does.

## Are small gaps too slow with direct I/O?

One host of `servers` at 2x, with `nvm_direct`, had once stuck at 6,300 swap-outs a second. Since a commit's writes start together (54016ad), it does the 7,700 that its guests ask for.
What remains is the number of writes: about 5,000 a second of 2.8 KiB each, which keep a virtual disk committing for 65 to 77% of the time, and slow its reads.

| Single runs, on 8 noisy cores | Writes a second | Swap-outs' p50 and p99, ms | Stall | Bytes for each dirty byte |
|---|---|---|---|---|
| **The smallest gap that fits. Kept** | 5,300 | 7.9, 37 | 12.7% | 1.23 |
| The largest gap, until it is full | 3,400 | 5.0, 130 | 12.0% | 1.88 |
| Always evacuate an extent, as a log does | 2,700 | 3.3, 79 | 10.3% | 2.48 |

The unchanged code stalled 6 to 17% over five runs, so neither gain is beyond the noise, and both cost wear. Most of this stall is reads. These runs also led to [345](345-a-loop-that-starved-its-own-queue.md).

## Why does `uneven` stall 10%?

We suspected waits for room, or guests that run the same trace in step. It is neither. Waits for frames and slow local reads together were under 1% of the daemon's share of the waiting, and staggering the guests changed nothing.

Each guest faults 315 times a second at random, twice Kestrel's rate, and no prefetcher can hide any of it. With six such guests on 8 cores, which leaves cores idle, the stall was still 8.7%:

| Share of the stall | |
|---|---|
| 46% | The 29% of faults that go to the pool, at about 400 µs |
| 15% | The other faults, inside the daemon |
| 39% | Outside the daemon: about 90 µs for each fault to wake two threads on idle virtual cores, and the minor faults of access tracking |

With all 25 guests on those cores, the last part grows to two thirds, since guests then wait for a core. Storage can change only the first part, and the busy host's disk is already kept 93% full of pages. On 32 quiet cores the stall is now 7.3%.
