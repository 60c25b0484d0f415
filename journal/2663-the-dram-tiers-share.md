# 2663 The DRAM tier's share

## The problem

The DRAM tier is worth nothing beside a drive that reads in 10 µs, and pays at 200 µs. We meant to size it from the drive's measured latency.

It turned out to be sized so already. It times its hits and the reads of each tier, and bids for memory with what its hits save. But it took its coldest pages to save half as much as its average one, and kept memory that guests would use better. Its hits are mostly on pages that have just been evicted, which a few more frames would have kept.

## The options

Figures are **simulated**, as in [journal 2662](2662-prepaging-only-for-lasting-misses.md): mean stall in % with fixed limits, and in brackets with shared ones. Only the figures of one row may be compared.

| Its coldest pages save | A half | A fifth | A tenth |
|---|---|---|---|
| `servers`, 10 µs | 1.27 | 1.27 | |
| `servers`, 80 µs | 1.78 (1.59) | | 1.74 (1.59) |
| `servers`, 200 µs | 2.49 (2.11) | | 2.49 (2.24) |
| `vms`, 10 µs | 0.66 | 0.64 | |
| `vms`, 80 µs | 0.93 (0.80) | | 0.77 (0.75) |
| `vms`, 200 µs | 1.14 (1.00) | 1.09 | 1.01 (0.97) |
| `vms-flash`, 80 µs | 1.49 | 1.39 | 1.36 |

With a half and shared limits, the tier of `servers` keeps 8, 96 and 128 MiB at the three latencies. With a tenth it keeps only 19 MiB at 200 µs, and stall rises by 6%.

We chose a fifth. This simulation's tier is known to keep more than the real one on whole VMs, so the real gain is probably smaller. A rule in terms of latency alone would ignore how well pages compress, and was not built.
