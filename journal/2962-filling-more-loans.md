# 2962. Filling more loans

## The problem

Only a guest that missed 0.4% of its memory a second had its loans filled, and only with shared limits ([2662](2662-prepaging-only-for-lasting-misses.md)). Most busy guests of `vms` miss less, and so had used little of what they could borrow after a minute.
Those limits were set while unused prepaged pages pushed out warm ones, which [they no longer do](2960-the-rank-of-a-prepaged-page.md).

## Options

These figures are **simulated**, for one host. Each cell has the mean stall in %, and the MiB written after the warm-up. *Long* is `servers` on [traces ten times as long](2965-a-steady-state.md), from second 120 to 240. All rows have the change of 2960, and all but the first prepage from a gain of 3e-7, not 1e-6.

| Full pace from; averaged over; times the median gain | `vms` | Its second seed | `vms-flash` | `vms-waking` | Long |
|---|---|---|---|---|---|
| 0.4%; 15 s; 4, as before | 0.49; 139 | 0.60; 137 | 0.74; 250 | 0.95; 556 | 1.05; 577 |
| 0.4%; 15 s; 2 | 0.49; 131 | 0.59; 137 | 0.71; 212 | 0.94; 570 | 1.05; 606 |
| 0.2%; 15 s; 2 | 0.38; 105 | 0.45; 112 | 0.66; 317 | 0.91; 704 | 1.09; 787 |
| 0.2%; 30 s; 2 | 0.41; 109 | 0.49; 105 | 0.65; 309 | 0.92; 669 | 1.05; 743 |
| **0.2%; 30 s; 3** | 0.42; 115 | 0.51; 126 | 0.64; 283 | 0.88; 604 | 1.05; 634 |
| 0.2%; 30 s; 4 | 0.43; 125 | 0.52; 119 | 0.66; 310 | 0.89; 639 | 1.07; 631 |

Halving the rate and doubling the time leaves a short burst as it was, so a waking guest is not prepaged sooner. Part of the moving falls into the warm-up, whose writes rise by up to 4%.

With fixed limits, only the DRAM tier lends. Prepaging those loans used to waste two pages in three.

| Fixed limits: mean; worst guest | `servers` | `vms` | `vms-flash` |
|---|---|---|---|
| Not prepaged | 1.27; 2.3 | 0.64; 2.0 | 1.45; 8.0 |
| **Prepaged** | 1.29; 2.3 | 0.52; 1.0 | 1.16; 2.9 |

## What lost

- **Prepaging for every guest that gains,** at 16 pages a miss: `vms` 0.42 and `vms-waking` 0.81, but they wrote 405 and 1,158 MiB. Noise in the gains moves the same frames to and fro.
- **Evidence that lasts 20 s in place of 4:** `vms` went from 0.57 to 0.67, and `shifting` from 1.26 to 1.59, before 2960. Refault distances are relative to the limit, so old evidence overshoots.
- **Judging a lender by its gain over 30 s, if that is more:** `vms` 0.50 against 0.41, and `shifting` 1.37 against 1.10.
- **Prepaging only for a guest whose gain over 30 s is four times the lower quartile's:** `vms` 0.60, and `shifting` 1.52.
- **A lender bears 0.3% in place of 0.2%:** at most 3% less stall, which is not worth its promise.

## What is left

**The guests of `servers` gain nothing from this,** in a short run or a long one, and write up to a tenth more. Their gains lie too close together. What would help them is to let lenders lose more.
On the second seed of `vms`, one guest stalls 0.9 points more than it did with fixed limits before these changes, and it was 0.6. That compares it with a run in which it may have had a loan of the DRAM tier.

## Scenarios that were not tuned on

**Simulated,** once, after the choice, with shared limits. *After* has the changes of 2960, of this page and of [2963](2963-exchanging-pages-with-the-pool.md). Each cell has the mean stall in %, the worst guest's, and the largest loss of a guest against fixed limits.

| | Before | After | MiB written |
|---|---|---|---|
| `held-out` | 0.94; 2.1; 0.55 | 0.88; 1.8; 0.36 | 189 to 188 |
| `held-out-vms` | 0.61; 1.5; 0.25 | 0.50; 1.1; 0.23 | 132 to 142 |
| `held-out-vms-flash` | 1.10; 2.6; 0.41 | 0.83; 2.3; 0.40 | 434 to 449 |
| `unseen` | 0.36; 1.2; 0.13 | 0.37; 1.1; 0.09 | 33 to 32 |
| `steady` | 0.33; 1.3; 0.21 | 0.27; 1.3; 0.21 | 553 to 615 |
| `wakers` | 5.8; 16; 0.31 | 5.3; 15; 0.27 | 236 to 237 |
| `greedy` | 0.54; 3.0; 0.21 | 0.57; 3.0; 0.21 | 1,050 to 1,204 |
| `seesaw` | 8.8; 58; 0.35 | 8.3; 55; 0.33 | 1,261 to 1,254 |

## On processes

These are single runs on the quiet machine, with shared limits. The two of a pair ran at the same time, on 16 cores each. **They are of a trial build,** which had the third row of the first table, and [a change to demotion that was not kept](2961-choosing-pages-in-a-short-burst.md).

| | Stall: mean; worst, % | Without pool reads | Misses, thousands | MiB written | Median lateness of wake-ups, µs |
|---|---|---|---|---|---|
| `vms` at ad88c5e7 | 0.82; 2.2 | 0.56 | 42.6 | 120 | 94 |
| `vms`, the trial | 0.57; 1.7 | 0.47 | 31.8 | 79 | 94 |
| `vms-waking`, the trial with the old pace | 0.43; 1.1 | 0.30 | 33.0 | 68 | 100 |
| `vms-waking`, the trial | 0.50; 1.6 | 0.32 | 34.5 | 46 | 102 |

So a quarter of the misses of `vms` go, where the simulation said two fifths. On `vms-waking` the quicker pace gains nothing, and does not bring back the wear of [2662](2662-prepaging-only-for-lasting-misses.md).

On processes these gains did not show, and `vms` with fixed limits was worse: see [3140](3140-the-storm-and-the-everyday-after-the-reserve.md).

Timed alone, it is level or better, and it stays: see [3400](3400-the-figures-of-0-4-0.md).
