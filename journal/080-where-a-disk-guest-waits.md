# Where a swap-disk guest waits

## The problem

`steady --guests nbd` should stall half as much as on the better peer. All runs here are of one host with its 30 guests and no added latency, for 25 s after
the warm-up, on an 8-core VM. Its speed drifts: one build gave from 1.3% to 3.2% within forty minutes. In its one run, on 32 cores with both hosts,
qemu-nbd's median wait was 290 µs, so nbdkit is the peer to beat.

We stamped 110,000 reads in the guest and in the daemon, with the first two changes below in place:

| µs | Mean | p50 | p90 |
|---|---|---|---|
| From the guest's call until the daemon starts on it | 24 | 11 | 46 |
| In the daemon | 36 | 6 | 126 |
| From the daemon's send until the guest runs | 39 | 32 | 62 |

The last is the guest's core waking up, which no server can shorten. Most of the second is the one read in eight that goes to the pool.
nbdkit has every page in the kernel's cache, and its whole mean wait was about 110 µs. Half of that leaves next to nothing for queues or the pool.

## What we tried

- **A lone read's reply goes at once.** It used to wait for the end of the turn, behind every write that was queued to be compressed.
- **Prefetches start one a turn**, not a window in one callback.
- **Fewer commits** ([081](081-how-long-a-commit-waits.md)) changed the wear and not the stall.
- **A better ranking** ([082](082-wear-with-swap-disks.md)) saved a tenth of the waits for the pool in simulation, and none that we could see here.
- **Fetching a pool page's neighbours**, in simulation only. The aligned 8 cut those waits from 20,582 to 16,673 for 53,595 more reads
  from the pool, and 32 to 14,231 for 206,624 more. Not kept.

## The result

In the order in which they ran:

| | Mean stall | Wait p50 / p99, µs | Pool swap-in p99, µs |
|---|---|---|---|
| After | 1.68% | 56 / 649 | 1,410 |
| nbdkit | 1.80% | 87 / 251 | |
| Before | 1.44% | 53 / 434 | 631 |
| After | 1.11% | 42 / 335 | 772 |
| nbdkit | 1.79% | 69 / 200 | |
| Before | 1.30% | 49 / 387 | 501 |
| After | 1.13% | 42 / 345 | 818 |

The target is **missed**: 0.62 to 0.93 of nbdkit's stall, whose tail is also shorter. The changes are worth about a seventh, if the last four runs are to be trusted.
The slowest pool reads got slower, and we do not know why; the two builds also differ by changes to the pool's grants and rebalancing.
