# 270 Choosing victims by LRFU

## The problem

The first policy on [the sweep of page tables](261-learning-of-accesses.md) was the aging algorithm (`39f8479`). Its only clock was the sweep, so it could not tell when in a round a page had been missed,
and any change to the sweep's pace also changed how fast it forgot. We wanted to sweep less for guests that gain little from it.

All figures here are from the model. Where they are stall, they come from its earlier fixed prices for a fault, and serve only to compare rows.

## Aging or LRFU

| Stall | `servers` | `steady` | `columns` | `pingpong` |
|---|---|---|---|---|
| Aging, 2 bytes a page | 1.15% | 0.78% | 0.86% | 0.73% |
| **LRFU, 4 bytes a page** (`fd6f11c`) | 1.11% | 0.78% | 0.91% | 0.79% |

That is a draw. We kept LRFU because its clock counts arrivals, which allows the next change. The half-life hardly matters on `servers`: 1, 3 and 6 turnovers are within 1% of each other.
A guest of that scenario turns over less than once in a run, so the scenario says little about frequency.

## How much to scan for a prefetch

A scan costs minor faults and is repaid only by misses that it saves. A guest whose pages mostly come by prefetch has few to save.

| Pages scanned for each prefetch | `steady`: minor faults | `pingpong`: faults | `pingpong`: prefetches used | `columns`: written |
|---|---|---|---|---|
| 2, as for a miss | 1,045,000 | 54,000 | 66% | 1.6 GiB |
| **1** | 837,000 | 31,000 | 98% | 1.6 GiB |
| 1, with the later changes | 906,000 | 37,000 | 95% | 1.3 GiB |
| 0.5, with the later changes | 659,000 | 34,000 | 99% | 2.7 GiB |

Below one, pages must leave before they have been scanned, and the choice among those is blind. Two other ideas did not help. Charging the scan for each touched page that it found moved the stall of `servers` and `steady` by under 4%, and made `pingpong`
worse at the higher rate. Refunding a scan for each page that the guest frees changed nothing, even for `compile`.

We had believed that minor faults were nearly all of `compile`'s stall in `steady`. In a run on 8 cores its guests waited 383,000 times, for a median of 2.9 µs, which comes to about a ninth of their stall. The rest was in the few waits of a millisecond or more.

## What a prefetch says about a page

A prefetched page is cheap to fetch again, so it should leave early. But an earlier policy stalled 63% on `columns` by evicting and prefetching an array that fits, and our first version had the same fault in a milder form.
It showed as a cliff: with 1.4 scans for each prefetch in place of 1, prefetches doubled.

| A prefetch counts as a use | `servers`: stall | `columns`: prefetches, at 1 and at 1.4 scans |
|---|---|---|
| Never | 0.906% | 427,000 and 817,000 |
| Always | 0.956% | 348,000 and 288,000 |
| If the last use was within one turnover | 0.906% | 374,000 and 659,000 |
| **If it was within two** (`e22c418`) | 0.915% | 276,000 and 246,000 |

The first two rows have a half-life of three turnovers, and the others of one. The rule is the idea of Linux's refault distance.

## The pinned fault rates

The tests pin each policy's faults on nine traces. The old pins came from accessed bits, which no real guest has. We raised three of heat's bounds, and an independent review accepted that.
`compile` then faulted about twice as often as it had with the bits (1,125 times a second against a bound of 600), and now faults 755 times. The old policy without the bits faulted 1,669 times.
`redis` faults 1,409 times against a former bound of 1,400, and `clang` is within its former bound again.
