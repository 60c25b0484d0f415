# 385 Heat against naive on every scenario

By the median of three runs, `heat` may stall 1.1 times as much as `naive` plus a tenth of a point, and write 1.25 times its NVM bytes. **Bold** marks a breach.

These are runs of `tierswap bench` with fixed limits and each policy in turn. Each row is one virtual machine of 8 cores, and such machines drift by a factor of two. No page was wrong, lost or refused.
`front-ends` and `seesaw` ran at `7e93662`. `burst`, `lopsided`, `wakers` and `tiers/` ran at `efb1a01`, before the last change to [the half-life](381-an-adaptive-half-life.md). The rest had that change, with a step of 0.125 in place of 0.15.

| | `heat`'s stall, % | `naive`'s stall, % | Ratio of the medians | The same for NVM bytes | For all swap-ins | Prefetches used |
|---|---|---|---|---|---|---|
| `servers` | 2.56, 2.68, 2.94 | 2.59, 3.64, 3.11 | 0.86 | 1.07 | 1.02 | 86% |
| `servers-scattered` | 2.39, 2.12, 2.77 | 3.99, 3.54, 2.77 | 0.68 | 1.02 | 1.03 | 85% |
| `servers-backup` | 3.01, 2.34, 2.27 | 4.53, 3.77, 4.41 | 0.53 | 0.93 | 1.03 | 94% |
| `shifting` | 2.48, 1.88, 1.90 | 4.67, 2.44, 2.29 | 0.78 | 1.04 | 1.04 | 87% |
| `steady` | 1.76, 1.46, 1.36 | 6.85, 4.03, 3.79 | 0.36 | 0.86 | 1.13 | 89% |
| `scanner` | 1.62, 2.75, 1.88 | 4.60, 5.67, 5.61 | 0.34 | 1.01 | 1.16 | 86% |
| `unseen` | 0.76, 0.40, 0.51 | 1.40, 1.84, 2.45 | 0.28 | 1.25 | 1.60 | 62% |
| `columns` | 3.31, 3.15, 3.26 | 5.06, 5.36, 5.37 | 0.61 | 0.94 | 1.25 | 89% |
| `pingpong` | 2.30, 2.18, 2.21 | 7.15, 8.09, 8.56 | 0.27 | 0.80 | 1.20 | 83% |
| `squeezed` | 1.47, 2.39, 1.13 | 7.44, 5.75, 5.74 | 0.26 | 0.93 | 1.16 | 82% |
| `packed` | 3.66, 1.22, 1.38 | 6.30, 4.39, 4.57 | 0.30 | 1.00 | 0.97 | 89% |
| `uneven` | 12.2, 10.2, 11.7 | 7.28, 10.7, 9.07 | **1.29** | 0.98 | 0.97 | |
| `faults` | 8.54, 7.90, 5.02 | 12.4, 12.4, 10.6 | 0.64 | 1.08 | 1.13 | 91% |
| `packed-faults` | 4.24, 5.04, 4.99 | 6.66, 9.18, 7.15 | 0.70 | 1.05 | 1.08 | 89% |
| `chaos` | 22.3, 25.7, 21.9 | 26.0, 25.3, 25.3 | 0.88 | 0.88 | 1.14 | 91% |
| `burst` | 28.0, 33.8, 36.2 | 40.9, 40.9, 37.6 | 0.83 | 0.99 | 1.18 | 66% |
| `surge`, with a smaller pool | 33.9, 40.1 | 41.7, 36.4 | 0.95 | 1.07 | 1.04 | 80% |
| `smoke` | 4.43, 4.08, 4.91 | 5.19, 5.77, 6.62 | 0.77 | 0.92 | 1.11 | 86% |
| `demo` | 1.32, 1.36, 1.24 | 1.85, 1.84, 1.90 | 0.71 | 0.76 | 1.12 | 63% |
| `hostile/decoys` | 16.1, 21.7, 17.1 | 26.6, 25.1, 21.5 | 0.68 | 0.67 | 1.21 | 81% |
| `hostile/drift` | 5.81, 3.74, 3.26 | 11.1, 7.53, 7.70 | 0.49 | 1.14 | 1.18 | 93% |
| `hostile/greedy` | 6.09, 4.24, 2.19 | 14.3, 9.76, 10.0 | 0.42 | 1.17 | 1.83 | 100% |
| `hostile/handover` | 8.52, 10.3, 8.12 | 10.6, 12.9, 12.0 | 0.71 | 0.97 | 1.00 | 88% |
| `hostile/front-ends` | 1.82, 1.94, 1.83 | 1.80, 1.81, 1.71 | 1.01 | 0.96 | 1.05 | 81% |
| `hostile/seesaw` | 6.56, 9.87, 3.39 | 8.10, 5.75, 2.40 | **1.14** | 0.74 | 0.92 | |
| `hostile/lopsided` | 6.33, 4.10, 7.50 | 20.6, 19.4, 18.1 | 0.33 | 1.11 | 1.18 | 95% |
| `hostile/wakers` | 4.89, 4.85, 5.98 | 4.68, 4.88, 5.84 | 1.00 | 0.86 | 0.94 | |
| `tiers/dram` | 12.9, 12.0, 11.6 | 15.4, 14.4, 14.2 | 0.83 | 0.00 | 0.96 | |
| `tiers/local` | 16.1, 20.8, 19.8 | 19.0, 17.3, 18.6 | 1.06 | 0.00 | 0.99 | |
| `tiers/local-busy` | 18.7, 19.4, 20.6 | 31.8, 40.9, 43.4 | 0.48 | 0.69 | 1.56 | 99% |
| `tiers/pool` | 46.5, 50.3, 50.9 | 47.4, 50.0, 51.3 | 1.01 | 0.01 | 1.00 | |
| `tiers/pool-busy` | 24.0, 24.6, 25.9 | 50.7, 48.6, 53.2 | 0.49 | **1.45** | 1.79 | 93% |

`surge` had pool nodes of 2,400 MiB, to fit the disk, and time for only two rounds. `full-size`, `pool` and the storms need more than such a machine, and were not compared. The other hostile scenarios were left to an independent review.

## The three breaches

- **`uneven`.** Its guests write at random, and the two policies make the same faults to within 3%. The pairs gave 1.68, 0.95 and 1.29, and an earlier pair 1.04. We suspect the machine, and have not shown it.
- **`seesaw`.** Its runs varied threefold. But `heat` does take 18,000 faults from the pool there against 11,000, the model agrees, and an independent review also measured a breach. We have not found why the ranking does worse.
- **`tiers/pool-busy`.** Its writer stalls so much less under `heat` that it dirties over twice as many pages. For each dirty byte, `heat` writes 0.66 times what `naive` does. Only slowing that guest would meet the bound.

All swap-ins exceed 1.25 times `naive`'s on `greedy` and the two busy `tiers/` scenarios, for the same reason, and on `unseen`, where only 62% of the prefetches are used.

## Generated scenarios

`tierswap sim space --seeds 1..100` ran with each policy at `efb1a01`. In the geometric mean, `heat` had 0.86 of `naive`'s stall and 0.90 of its wear. It met both bounds on 95, and none was twice as bad.
Seeds 1 and 76 stalled 18.5% against 16.5% and 0.9% against 0.7%. Seeds 16, 24 and 38 wrote 1.30 to 1.46 times as much; in 16 and 38 the difference is cleaning.
Those guests have a pager of their own, so this tests only the ranking. We also ran the same 100 through `evaluate`, which covers victims and prefetching. On none did `heat` make over 1.25 times the swap-ins or the writes.

## Hot pages are found near

These are the three runs of `servers`. The stored pages were sampled once in each run, with `status`. They include swap-cache copies, and a page in DRAM is also counted where it is stored.

| | `heat`: stored pages | Faults | `naive`: stored pages | Faults |
|---|---|---|---|---|
| DRAM | 3% | 9 to 10% | 1% | 6 to 7% |
| Local NVM | 76 to 77% | 80 to 81% | 72 to 74% | 72 to 77% |
| The pool | 23 to 24% | 9 to 11% | 26 to 28% | 17 to 22% |

So under `heat` a page in DRAM is missed three times as often as a local one, and a local one 2.5 times as often as one in the pool.
But the busiest guests have as large a share in the pool as the quietest. Most pages are demoted while the guests first fill their memory, before their rates are known, and few move afterwards.
