# Why `pingpong` is worse than at 80f2025

## The problem

`pingpong` should be no worse than at 80f2025. It measured 1.27 times that build's stall, and 1.13 times its NVM bytes for each dirty byte. **The target is still missed, and nothing here was adopted.**
We suspected that storage drops copies too soon, and that the older build gained from being told of its guests' accesses. Neither guess held up.

Every figure is one run of `tierswap bench --json`, on one of two virtual machines of 8 cores, A and B. Unchanged code stalled between 1.2 and 4.6% on them, so stall says little here.
Its swap-ins and bytes varied by under 7%, and its faults from 46,000 to 66,000. A fault here is a swap-in that a guest waited for. No run had a wrong, lost or refused page.

## The profile

| | 393470f: A, B, A, B | 80f2025: A, B | The same with `accessed_bits = false` |
|---|---|---|---|
| Mean stall, % | 4.61, 1.21, 2.89, 2.17 | 1.80, 0.57 | 1.53, 0.59 |
| That of the slowest guests, % | 2.24, 0.81, 1.50, 1.10 | 0.24, 0.18 | 0.13, 0.06 |
| Swap-ins, thousands | 392, 389, 395, 380 | 310, 322 | 284, 293 |
| Faults, thousands | 66, 46, 57, 59 | 47, 43 | 35, 36 |
| Median fault from local NVM, µs | 92, 92, 103, 106 | 24, 19 | 26, 20 |
| Unchanged pages written for each changed one | 0.34, 0.36, 0.35, 0.34 | 0.12, 0.13 | 0.12, 0.13 |
| NVM bytes for each dirty byte | 2.35, 2.40, 2.47, 2.40 | 2.23, 2.19 | 2.13, 2.13 |

In consecutive runs the stall was 2.1 and 2.6 times the older build's, which is worse than the first measurement. Without its accessed bits that build is no worse, so they excuse nothing.

- **The bytes come mostly from the choice of victims.** Each guest goes round three sets of pages, and 1.9 of them fit. [LRFU](270-victims-by-lrfu.md) misses nearly every page of such a loop: the model gives 378,000 swap-ins for `naive` and 208,000 for the optimum. The older, [learning policy](040-choosing-victims.md) swapped in 18 to 27% fewer.
- **A third of the extra stall on B is in the slowest guests.** In the model they fault 7,150 times, nearly as often as with no prefetching, and 1,493 times if [region prefetching](271-three-prefetchers.md#regions) asks for less accuracy.
- **Minor faults are about a sixth of it,** taking 240,000 of them at the median wait of 5 µs.
- **A fault from local NVM takes four times as long,** which would be another quarter. We did not check that the two builds time the same span, and tried nothing against it.

## What we tried

The code is in ed5c5f6, where `TIERSWAP_TRIAL` names the switches. Swap-ins and faults are in thousands, and the last column is NVM bytes for each dirty byte.

| `pingpong` | Machine | Stall, % | Swap-ins | Faults | MiB written | Bytes |
|---|---|---|---|---|---|---|
| Unchanged, four runs | A, B | 1.2 to 4.6 | 380 to 395 | 46 to 66 | 2,313 to 2,469 | 2.35 to 2.47 |
| 80f2025 | A, B | 1.80, 0.57 | 310, 322 | 47, 43 | 2,010, 2,020 | 2.23, 2.19 |
| 1. A half-life of a tenth of a turnover (`recency`) | A | 3.26 | 373 | 58 | 2,379 | 2.35 |
| 2. No region prefetching (`no-regions`) | B | 2.32 | 374 | 94 | 2,361 | 2.26 |
| 3. No temporal prefetching (`no-temporal`) | A | 3.03 | 393 | 49 | 2,438 | 2.47 |
| 4. Regions need 15% accuracy, not 80% (`eager-regions`) | B | 1.71 | 389 | 36 | 2,477 | 2.48 |
| 5. Track no accesses (`no-tracking`) | B | 1.47 | 474 | 77 | 2,433 | 2.76 |
| 6. Free outdated copies first (`find-changes,keep-copies`) | A | 2.50 | 386 | 59 | 2,324 | 2.35 |
| 7. Keep a fixed third of the pages (`favour-third,favour-long`) | B | 1.52 | **302** | 34 | **1,889** | 2.25 |
| 7 and 4 | A, B | 1.65, 1.22 | 306, 300 | **27, 26** | 1,997, 1,977 | 2.36, 2.31 |
| 8. As 7, but only in a loop (add `favour-in-loops`) | A, B | 2.11, 2.35 | 364, 372 | 52, 53 | 2,242, 2,323 | 2.37, 2.40 |

Options 5 to 8 are changes of design. In 6, the scan compares each touched page with its fingerprint and frees the copies that are out of date, so that the cleaner can keep the others.
In 7, every third run of 64 pages is ranked as if it had been used four turnovers later. In 8, that holds only while 60% of a guest's arrivals are prefetches of pages that it used lately.
Options 1 to 7 ran before 8 was written, which slightly changed how 7 counts a page's first use.

| `squeezed` | Machine | Stall, % | Faults | MiB written | Bytes |
|---|---|---|---|---|---|
| Unchanged | A, B | 1.54, 2.28 | 54, 60 | 2,635, 2,625 | 2.71, 2.64 |
| 1 | A | 1.50 | 45 | 2,604 | 2.60 |
| 4 | B | 1.64 | 37 | 2,687 | 2.71 |
| 6 | A | 5.51 | 80 | 2,618 | 2.71 |
| 7 | A | 1.23 | 32 | 2,107 | 2.55 |
| 7 and 4 | B | 1.23 | 27 | 2,190 | 2.61 |
| 8 | A, B | 1.94, 2.77 | 52, 58 | 2,487, 2,626 | 2.64, 2.66 |

Options 2, 3 and 5 gained too little to be run there. We do not know whether the 5.51% is the option's doing or the machine's.
These two scenarios share one trace, and the share of a third was chosen to suit it. So we also ran others in the model, with `tierswap evaluate`:

| Thousands of faults, and GiB written | `pingpong` | `servers` | `shifting` | `steady` | `scanner` | `columns` | `hostile/drift` |
|---|---|---|---|---|---|---|---|
| Unchanged | 48, 2.0 | 300, 1.1 | 390, 1.5 | 232, 1.2 | 236, 4.3 | 88, 1.3 | 175, 1.3 |
| 4 | 36, 2.1 | 342, 1.5 | 449, 2.1 | 211, 1.3 | 216, 4.3 | | 66, 1.7 |
| 7 | 30, 1.6 | 392, 1.3 | 506, 1.8 | 274, 1.2 | 283, 3.3 | 164, 3.4 | 181, 1.2 |
| 8 | 39, 1.9 | 300, 1.1 | 390, 1.5 | 232, 1.2 | 240, 3.3 | 88, 1.3 | 177, 1.3 |

## What we would adopt

None of them as it stands. Option 7 confirms the cause: it writes less in all than 80f2025, with fewer faults. But it costs `servers` 31% more faults, and 4 costs it 14%, and real programs matter more than this made-up loop.
Even 7 misses the ratio, because a page that stays resident is not counted as dirty again, so the divisor falls too.

We would develop 8. In the model it adds at most 2% to any of these scenarios' faults, and saves `scanner` a quarter of its writes. On real processes it keeps little of 7's gain, so its test for a loop must improve.
It should also find the share to keep by measuring, as LIRS does. Before that, we would time a local fault in the same way in both builds, since no choice of victims can mend that part.
