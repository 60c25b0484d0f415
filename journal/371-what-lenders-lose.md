# 371 What lenders lose, and how they get their pages back

## The problem

No guest is to stall over half a point more than with its fixed limit. Lenders on `hostile/wakers` and `hostile/greedy` lost up to 1.4 points, although the balancer held the harm that it saw to 0.2%.

The counts showed why. On `greedy`, all guests together waited 266,000 times, and only 7,000 of those waits were swap-ins. The rest were minor faults of about 7 µs. A victim that has been used lately is spared, and each spared page earns two scans,
so one eviction can unmap ten pages. On `wakers`, a resting lender had all of its pages unmapped that way, and paid for each when it woke.

## What we tried

We wrote the throwaway model of [journal 280](280-dividing-a-hosts-memory.md) again, now with minor faults. It is exact, but any small change moves its figures by a few percent.

| On the model | Result |
|---|---|
| Halve the harm that is allowed | Journal 280 found that it takes away the gain on `servers` |
| Return the whole entitlement at the first harm, and prepage it | Lenders on `wakers` still lost 0.65, now mostly in minor faults. It also fired on noise: `steady` swapped in 23% more |
| Recall 32 pages for each miss of a burst, and charge a guessed 40 µs for each | Lenders lost at most 0.32, but then lent almost nothing |
| Spare fewer of a lender's victims | No change |
| **Recall, and count the minor faults that scans really find** | Lenders on `wakers` lose at most 0.38. Nothing is guessed, so a guest whose unmapped pages are never touched goes on lending |
| **Pass frames on as borrowers vacate them, not a round later** | 3 to 4% less stall on `shifting` and `wakers` |
| **Allow 5 ms of excess harm, not 20** | The worst loss on `greedy` fell from 0.50 to 0.38, at no cost elsewhere |

A scan finds a page mapped because it has just arrived or because of a minor fault. So the minor faults are the mapped pages less the arrivals, and that needs no table.

We had guessed that the misses were the main cost, and built the recall first. Alone it changed nothing.

## Guests that lose without lending

Fixed limits also lend the DRAM tier. Among equal guests that read at random, more memory does not lower the gain, so whoever seemed slightly ahead got every loan. The others lost their hits in the tier, and up to 1.5 points on the model.

| A borrower's gain is divided by | Worst guest on `wakers` | Largest loss on `decoys` | `servers` | `steady` at 2.2x |
|---|---|---|---|---|
| Nothing | 11.7% | 1.51 | 1.15% | 0.55% |
| **Its limit over its entitlement** | **9.6%** | **1.68** | **1.17%** | **0.57%** |
| The square of that | 10.1% | 0.47 | 1.18% | 0.63% |

The square also adds 5% to the stall of `decoys` with fixed limits, since its best division gives one guest enough to fit. We kept the lower stall. So on `decoys` a different guest may win in each run.

## On real processes

One 8-core machine, in points of stall above fixed limits. The first two rows give each run's worst lender.

| | `wakers` | `greedy` |
|---|---|---|
| Before, two runs, one on each side of the next row's | 0.89, 0.94 | Not recorded, 1.38 |
| With recall and minor faults counted, two runs | 0.55, 0.48 | 0.54, 0.40 |
| At `c8687e3`, on a slower machine: the largest rise in a guest's median of three | 0.54 | 0.53 |

So the losses have about halved, and now lie at the aim, not safely under it. On that last machine, `handover`'s largest loss was 0.63, for one guest of 28. That of `decoys` was 3.6, where its mean stall varied from 12 to 21% between equal runs.
The daemon still cannot see a guest's waits for a core.
