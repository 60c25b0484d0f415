# Hostile and held-out workloads, judged

## The problem

Placement, storage and sharing were each tuned on scenarios that their authors knew. An independent review, which read none of their code or design notes,
wrote [six scenarios to hurt them](../workloads/hostile/README.md), and ran those and the three that are [held out](../workloads/held-out/README.md). No scenario was changed after its first run.

The bounds apply to medians of three runs. `heat` may stall 1.1 times as much as `naive` plus a tenth of a point, and write 1.25 times its NVM bytes.
No guest may stall half a point more with shared limits than with fixed ones. Nothing may be wrong, lost or refused.

## Method

Each row is one virtual machine of 8 cores, which ran `bench` with `--policy heat`, `--policy naive` and `--policy heat --limits shared` in turn. A cell lists every run in order, and **bold** marks a breach.
Stall is the mean over the guests. The last column is the largest rise, in points, of one guest's median stall from fixed to shared limits.

The machines were noisy: other tenants took up to 14% of their processor time where that was recorded, and the same run's stall varied by up to a factor of five.
Compare figures only within a row. Bytes are steadier, but a guest that stalls does less work, so a policy that stalls more also writes less.

## Verdict on e6cce7e

- **Nothing was wrong, lost or refused** in any of the 261 runs, no host exceeded its budget, and no wait lasted 0.3 s.
- **The held-out scenarios meet all the bounds.** `heat` stalls 0.67 to 0.74 times as much as `naive`, for the same NVM bytes.
- **`heat` breaks the bound on stall on `wakers`,** at 1.22 times `naive`'s. It did so on 1dc02dd too (1.15), and not on b801854 (0.99). The ranges overlap, so noise may be the cause.
  The guests that stall read uniformly at random, so there is nothing to learn, and `heat` swaps in 9% more pages than `naive`.
- **Sharing costs some guests more than half a point.** On `wakers` and `greedy` they are the lenders, which hardly stall with fixed limits, so that is not noise.
  On `decoys` and `handover` they are guests that stall about 10% anyway, and whose stall varies by more than half a point between equal runs, so these machines cannot settle it.
- **Targets that are missed:** on the held-out scenarios, mean stall is 1.2 to 1.8%, not 0.6%; shared limits give 0.8 times the stall of fixed ones, not 0.33; and 53 to 77% of prefetches are used, not 80% (47% on `decoys`).
  `held-out-scattered` has 0.70 times `naive`'s stall, not 0.6. With tiers 80% full, NVM takes 3.2 bytes for each dirty byte on `handover`, 5.0 on `lopsided` and 6.0 on `greedy`; the aim for such scenarios is 2.5.

| Scenario | Stall %: `heat` | `naive` | shared | Ratio | NVM MiB: `heat` | `naive` | shared | Ratio | Largest loss by sharing (guests over 0.5) |
|---|---|---|---|---|---|---|---|---|---|
| `decoys` | 7.82 8.89 7.97 | 13.80 10.02 10.91 | 7.72 8.62 7.45 | 0.73 | 1127 1107 1100 | 1772 1861 1835 | 1123 1103 1137 | 0.60 | **0.80 (3 of 16)** |
| `drift` | 3.01 3.01 3.52 | 8.00 12.07 7.76 | 2.86 2.52 2.49 | 0.38 | 1478 1484 1437 | 1423 1428 1472 | 1491 1425 1490 | 1.04 | 0.33 (0 of 16) |
| `lopsided` | 1.88 1.75 1.85 | 9.71 15.15 11.39 | 0.52 0.70 0.60 | 0.16 | 3809 4032 3879 | 3296 3622 3272 | 2617 2792 2543 | 1.18 | 0.01 (0 of 23) |
| `handover` | 4.91 4.86 5.66 | 7.42 7.18 9.77 | 4.98 4.90 6.48 | 0.66 | 2491 2440 2446 | 2524 2549 2439 | 2319 2329 2324 | 0.97 | **1.17 (9 of 28)** |
| `wakers` | 3.60 4.43 4.22 | 5.05 3.00 3.47 | 3.45 3.18 3.25 | **1.22** | 663 658 658 | 596 649 645 | 549 556 538 | 1.02 | **0.75 (4 of 16)** |
| `greedy` | 2.44 1.63 1.76 | 8.71 8.90 8.10 | 0.56 0.68 0.98 | 0.20 | 3037 3042 3091 | 2677 2662 2805 | 2063 2043 2032 | 1.14 | **0.75 (10 of 16)** |
| `held-out` | 1.23 1.55 1.24 | 1.67 1.51 1.73 | 0.98 1.03 1.21 | 0.74 | 560 538 602 | 597 557 554 | 464 465 483 | 1.01 | 0.49 (0 of 60) |
| `held-out-scattered` | 1.79 1.42 1.30 | 2.03 2.27 1.60 | 1.32 1.03 1.17 | 0.70 | 582 589 597 | 610 592 606 | 478 484 490 | 0.97 | 0.38 (0 of 60) |
| `held-out-backup` | 2.84 1.79 1.55 | 4.46 2.69 2.44 | 1.67 1.39 1.41 | 0.67 | 1126 1149 1044 | 1273 1176 1158 | 810 805 787 | 0.96 | 0.41 (0 of 60) |

## Earlier rounds, and what they changed

- **`drift` found a real fault.** `heat` swapped in 1.49 times as many pages as `naive`, and wrote 1.3 to 1.4 times the bytes. The cause was the region prefetcher, mended by 073f223.
  That change was tuned on `drift`, which is therefore no longer unseen. The held-out scenarios still are.
- **Lenders lost up to 1.3 points on `wakers` and 0.9 on `greedy`.** 28dcc54 and 1dc02dd protect them sooner. 1dc02dd also kept guests that had just started from lending, which e16fbf8 mended; its shared figures are too high for that reason.
- **Two runs were not enough.** After two runs `handover` seemed to break the bound on bytes, and after three it did not.

On 1dc02dd, where each held-out scenario ran on two machines:

| Scenario | Stall %: `heat` | `naive` | shared | Ratio | NVM MiB: `heat` | `naive` | shared | Ratio | Largest loss by sharing (guests over 0.5) |
|---|---|---|---|---|---|---|---|---|---|
| `decoys` | 9.18 10.64 7.53 | 17.77 12.44 22.07 | 14.48 9.38 9.26 | 0.52 | 1145 1122 1163 | 1664 1808 1530 | 1294 1161 1137 | 0.69 | **4.72 (8 of 16)** |
| `drift` | 5.52 4.67 2.58 | 20.45 11.49 11.32 | 11.84 2.60 2.34 | 0.41 | 1814 1722 1867 | 1192 1372 1395 | 1430 1750 1645 | **1.32** | 0.33 (0 of 16) |
| `lopsided` | 10.33 2.18 3.86 | 28.58 24.44 14.94 | 5.31 1.34 1.01 | 0.16 | 2704 3886 3838 | 2236 2554 3590 | 2164 2429 2728 | **1.50** | 0.04 (0 of 23) |
| `handover` | 7.18 10.21 7.03 | 10.37 8.58 10.02 | 6.50 6.02 5.36 | 0.72 | 2448 2439 2471 | 2559 2532 2599 | 2323 2319 2367 | 0.96 | 0.35 (0 of 28) |
| `wakers` | 4.16 3.91 3.42 | 5.03 3.41 3.07 | 5.74 3.22 3.64 | **1.15** | 655 647 674 | 622 640 650 | 508 578 569 | 1.02 | **0.72 (6 of 16)** |
| `greedy` | 2.07 2.31 2.21 | 11.13 9.62 8.94 | 1.46 0.80 0.69 | 0.23 | 3145 3080 3151 | 2028 2394 2560 | 2550 2134 2020 | **1.31** | **0.62 (8 of 16)** |
| `held-out` | 1.41 1.60 1.34 | 1.80 1.78 2.61 | 1.14 1.10 1.21 | 0.78 | 644 655 640 | 592 569 591 | 625 627 649 | 1.09 | 0.12 (0 of 60) |
| `held-out` | 1.33 1.45 1.62 | 1.75 1.76 2.51 | 1.09 1.50 1.28 | 0.82 | 702 623 642 | 614 566 597 | 604 631 652 | 1.08 | 0.14 (0 of 60) |
| `held-out-scattered` | 1.91 1.69 2.72 | 2.29 2.87 2.51 | 1.56 1.81 1.67 | 0.76 | 599 622 569 | 574 610 571 | 611 585 566 | 1.04 | 0.28 (0 of 60) |
| `held-out-scattered` | 1.62 1.50 1.70 | 2.48 2.58 2.36 | 1.44 2.15 1.92 | 0.65 | 582 566 603 | 602 592 583 | 573 596 555 | 0.98 | **1.02 (11 of 60)** |
| `held-out-backup` | 2.26 1.88 2.37 | 3.60 3.85 2.98 | 2.25 2.35 1.74 | 0.63 | 1190 1252 1189 | 1216 1227 1175 | 1202 1181 1179 | 0.98 | **0.94 (3 of 60)** |
| `held-out-backup` | 2.32 2.30 3.63 | 3.76 4.63 3.60 | 2.11 2.29 2.79 | 0.62 | 1284 1288 1202 | 1195 1131 1088 | 1225 1215 1108 | 1.14 | **0.59 (1 of 60)** |

On b801854, where the held-out scenarios ran once on each of two machines, so that their rows are not medians:

| Scenario | Stall %: `heat` | `naive` | shared | Ratio | NVM MiB: `heat` | `naive` | shared | Ratio | Largest loss by sharing (guests over 0.5) |
|---|---|---|---|---|---|---|---|---|---|
| `decoys` | 12.41 11.34 11.34 | 17.60 32.73 13.86 | 12.10 13.09 10.31 | 0.64 | 1145 1105 1227 | 1663 1307 1779 | 1134 1053 1113 | 0.69 | **2.64 (8 of 16)** |
| `drift` | 3.10 2.75 7.90 | 10.13 12.43 11.51 | 2.88 3.79 3.35 | 0.27 | 1899 1862 1658 | 1288 1357 1375 | 1672 1653 1777 | **1.37** | **3.32 (6 of 16)** |
| `lopsided` | 4.88 18.93 7.97 | 17.85 32.78 17.15 | 0.56 1.84 1.72 | 0.45 | 2995 2415 3878 | 3322 2005 3491 | 3425 1797 1627 | 0.90 | -0.16 (0 of 23) |
| `handover` | 6.06 7.09 6.15 | 7.89 7.98 10.65 | 6.78 6.70 5.69 | 0.77 | 3362 3179 3163 | 2574 2921 2811 | 2809 3001 2419 | 1.13 | **1.45 (8 of 28)** |
| `wakers` | 3.72 3.11 4.44 | 3.74 3.76 3.61 | 2.99 2.96 3.42 | 0.99 | 665 681 640 | 642 631 644 | 597 576 563 | 1.04 | **1.33 (10 of 16)** |
| `greedy` | 2.05 2.26 2.27 | 9.54 8.63 11.41 | 0.95 1.25 0.53 | 0.24 | 3028 3040 3126 | 2424 2675 2010 | 1895 1910 1944 | **1.25** | **0.88 (11 of 16)** |
| `held-out` | 1.33 | 1.98 | 1.51 | 0.67 | 661 | 581 | 554 | 1.14 | **1.21 (15 of 60)** |
| `held-out` | 1.59 | 1.73 | 1.21 | 0.92 | 671 | 583 | 580 | 1.15 | **0.54 (2 of 60)** |
| `held-out-scattered` | 2.07 | 2.00 | 1.39 | 1.03 | 596 | 597 | 491 | 1.00 | 0.39 (0 of 60) |
| `held-out-scattered` | 1.51 | 1.65 | 1.09 | 0.91 | 622 | 619 | 519 | 1.00 | 0.28 (0 of 60) |
| `held-out-backup` | 1.97 | 5.68 | 2.50 | 0.35 | 1359 | 1086 | 870 | **1.25** | **1.92 (37 of 60)** |
| `held-out-backup` | 2.60 | 3.22 | 2.19 | 0.81 | 1225 | 1313 | 866 | 0.93 | **1.01 (16 of 60)** |
