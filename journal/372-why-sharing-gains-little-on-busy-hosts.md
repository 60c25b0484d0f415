# 372 Why sharing gains little when every guest is busy

## The problem

Shared limits are to give a third of the stall of fixed ones. They gave 0.42 on `steady`, and over 0.9 on `servers` and `shifting`.

## The profile

One host of each, on 8 cores, before the changes below. Counts are in thousands.

| | Waits in guests | Demand swap-ins from DRAM, local NVM and the pool |
|---|---|---|
| `steady`, fixed | 490 | 5, 50, 6 |
| `steady`, shared | 242 | 1, 9, 5 |
| `servers`, fixed | 564 | 13, 89, 7 |
| `servers`, shared | 504 | 11, 77, 11 |
| `shifting`, fixed | 752 | 10, 103, 12 |
| `shifting`, shared | 762 | 8, 91, 14 |

On `steady`, sharing removes three quarters of the swap-ins. What is left is minor faults and faults from the pool, about a third of the stall each on the model.
On `servers` it removes a tenth of them, and moves some to the pool, where each costs about five times as much. With fixed limits the DRAM tier has already lent all but a tenth of its memory.

## What we tried

Mean stall with shared limits on [the model](371-what-lenders-lose.md), against the row's own starting point. Fixed limits stall 0.76% on `steady`, 1.28% on `servers` and 1.35% on `shifting`, and shared ones began at 0.31, 1.15 and 1.25%.

| Approach | `steady` | `servers` | `shifting` |
|---|---|---|---|
| **Lend more freely** | | | |
| No protection for lenders, four times the pace, and moves at 1.3 times the gain | 0.96 | 0.96 | 1.09 |
| Twice the pace | 1.12 | 0.99 | 1.02 |
| Count a miss from the pool at its whole cost | 1.03 | 1.01 | 1.01 |
| **Size the DRAM tier otherwise** | | | |
| It keeps half of its memory | 1.01 | 1.07 | 1.05 |
| Its gain counts four times as much | 1.03 | 1.21 | 1.13 |
| It may lend everything | 1.00 | 1.00 | 1.02 |
| **Fill loans sooner** | | | |
| Prepage 32 pages for each miss, not 8 | 0.90 | 1.04 | 1.01 |
| 64, for more guests | 0.91 | 1.15 | 1.12 |
| **Keep a quarter as many frames vacant** | 1.00 | 0.94 | 0.99 |
| **Change when guests are scanned** | | | |
| For evictions, not for arrivals | 0.80 | 1.23 | 1.45 |
| Not after 256 arrivals without an eviction | 0.94 | 1.22 | 1.27 |
| The same, but only once the guest has evicted at all. **We kept this,** at 512 | 0.85 | 1.00 | 1.02 |

Scanning is there to choose victims, so a guest that grows into a loan pays for minor faults that it has no use for. The first two ways of stopping that also stopped the scans of a guest that was filling its memory for the first time,
which then had no ranking for its first evictions.

Vacant frames are 0.6% of the budget on `servers`. On real processes, a quarter of the margin for bursts gave 0.57 and 0.57% against 0.59 and 0.60%, in turn. It helps fixed limits as much, is nothing to a guest of 16 GiB,
and that margin is what keeps a burst from waiting for frames, so we left it.

## The conclusion

No controller reaches the aim on `servers`. With no regard for lenders at all, ours gets to 0.87 of the stall of fixed limits on the model, and [the best fixed division with hindsight](280-dividing-a-hosts-memory.md) to 0.70.
Its programs' misses fall about linearly with memory, and none of them is idle. Real processes gain even less than the model, since its prices do not rise with the further swapping that lending causes.
[The measurements](689-figures-before-the-fixes.md#measurements) show no gain there that is larger than the noise.

## What is left

- With direct I/O, local NVM takes 190 µs here, and the DRAM tier then keeps most of its memory. It counts the whole time that a hit saves, while a guest's miss counts for at most 150 µs. We have not tried another bound on such a disk.
- On `servers`, guests wait five times as often as under Linux, which reads accessed bits and so needs no minor faults.
