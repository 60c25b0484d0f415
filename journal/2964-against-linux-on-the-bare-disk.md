# 2964. Against Linux on the bare disk

## The figures

One host of `servers` for 25 measured seconds, at ad88c5e7, on processes on the quiet machine, one run each. The target is a ratio of 0.5.

| Limits | tierswap: mean; worst, % | Linux | Ratio | Our misses from DRAM; local; the pool, thousands | Linux's waits, thousands |
|---|---|---|---|---|---|
| Fixed | 2.58; 5.1 | 2.53; 6.9 | 1.02 | 6.2; 46.0; 6.8 | 111 |
| Shared | 2.42; 4.7 | 2.15; 5.5 | 1.13 | 12.0; 39.0; 5.7 | 84 |

The median swap-in took 50 µs from the DRAM tier, 170 to 180 from the disk and 520 to 550 from the pool.

| Points of stall, shared limits | Local reads | Pool reads | Delivery, installing and waking | Minor faults | Decompressing | The rest |
|---|---|---|---|---|---|---|
| Bare disk | 0.71 | 0.58 | 0.58 | 0.16 | 0.12 | 0.27 |
| With the usual 10 µs | 0.17 | 0.28 | 0.45 | 0.14 | 0.12 | 0.21 |

We wait half to two thirds as often as Linux, and each wait is longer. **Half of Linux's stall is 1.08%, and we would stall 1.13% if no read took any time** (paper). So no choice of tiers reaches the target: it needs fewer misses too.

## A larger DRAM tier lost

The tier bids for memory with what its hits save, and takes its coldest pages to save a fifth of what its average one does ([2663](2663-the-dram-tiers-share.md)). On the bare disk it served only 11 and 21% of the misses, so we expected it to be too small.
These are **simulated**, with reads of 150 µs. Each cell has the mean stall in %, thousands of misses, and the MiB written.

| Its coldest pages save | `servers`, fixed | `servers`, shared | `vms-flash`, shared, 80 µs |
|---|---|---|---|
| **A fifth** | 2.20; 93; 214 | 1.91; 86; 190 | 0.64; 33; 283 |
| A half | 2.25; 122; 382 | 1.90; 105; 323 | 0.68; 38; 408 |
| As much | 2.31; 136; 369 | 1.90; 105; 307 | 0.74; 44; 527 |

The frames that it takes cause as much stall as its hits save, and far more writes. Nothing changed.

## Why a prototype stalled a quarter less

A prototype that tracked threads' accessed bits, with other changes, gave `servers` 1.05 to 1.17% and `vms` 0.52 to 0.64%. [2691](2691-trims-of-a-miss-that-lost.md) tried only its trims of the miss path, and they gave nothing.
The rest accounts for most of it, **on paper.** Minor faults, and slow faults that the pager never got, are 0.17 of the 1.37 points of `servers`, and 23% of the stall of `vms`. The prototype removed nine tenths of them, and its fourfold scans saved 4 and 9% of the misses.
That makes 1.24% of 1.45, and 0.57% of 0.79. We did not run its parts apart.
It would help only guests that are threads, so it was not built. [Idle page tracking](2690-tracking-by-accessed-bits.md) gives the same to KVM's guests, where the kernel has it.
