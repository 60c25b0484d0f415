# 280 Dividing a host's memory among its guests

## The problem

Each guest had a limit that an operator set. Idle guests kept memory that their neighbours were faulting for, and the DRAM tier kept compressed pages that a guest could have held ready to use.
With the same memory divided by hand, stall had fallen to between a half and a seventh. But that division had also made one idle guest stall 25%, so it needs a controller, and one that protects lenders.

## Two controllers

Both move frames from the guest that gains least to the one that gains most. They differ in what they call a gain.

- **Refault distance.** The stall that the *next* frame would save, from how soon evicted pages come back.
- **Average gain.** A guest's stall for each page that it holds. Making that equal gives the host about one eviction age, as the kernel's global LRU does. It is in `6303e95`, and `f527f2c` removed it.

The first versions were compared on one host of `servers`, for 25 s on noisy 8-core machines, in single runs:

| | Faults | From the pool | Mean stall | Worst guest |
|---|---|---|---|---|
| Fixed limits, nothing lent | 112,000 | | | |
| Fixed limits, and the DRAM tier lent | 73,000 | | | |
| Shared, by refault distance | 71,000 | 11,000 | 1.69 to 1.72% | 4.2% |
| Shared, by average gain | 84,000 | 7,000 | 1.46% | 2.2% |

Average gain had more faults but less stall, since it left the DRAM tier more, and that saved faults from the pool. Real runs were too noisy to go further. So we wrote a throwaway model: the guests of `evaluate` in lock step,
with the real policy, meter and balancer, and a price of 55, 80 or 350 µs for a fault from each tier. It is exact and takes seconds. It is not in the repository. These are its mean stalls for one host, with the code as it is now:

| | `servers` | `steady` | `shifting` |
|---|---|---|---|
| Nothing lent | 1.53% | 0.93% | 1.95% |
| The DRAM tier lent (`--limits fixed`) | 1.18% | 0.70% | 1.40% |
| Shared, by average gain | 1.29% | 0.45% | 1.40% |
| Shared, by refault distance, without prepaging | 1.13% | 0.40% | 1.52% |
| **Shared, by refault distance** | **1.14%** | **0.32%** | **1.28%** |
| The best division that never changes, searched for with hindsight | 0.83% | 0.14% | 1.38% |

Refault distance wins each time. An average says nothing of the next frame: it makes a guest's frames look cheap beside the DRAM tier's, so the tier keeps memory that is worth more uncompressed.
[The measurements on real processes](689-figures-before-the-fixes.md#measurements) are beside the description.

**The target of a third of the stall is out of reach on `servers`.** Its programs' misses fall about linearly with memory, and its busiest guests are only six times as busy as its quietest. Even with hindsight, and with no
regard for lenders, a fixed division leaves 0.70 of the stall of fixed limits. Most of what can be had comes from lending the DRAM tier, which fixed limits do too.

## What we changed, in order

The figures in this section are the model's stall against that with nothing lent. Each was taken before the later changes.

**Gain is a rate for each absent page.** At first it was the stall of the last four seconds for each frame of distance. That falls to zero once a guest has what it needs, so the guest looked like the cheapest lender, lost the frames,
and got them back. Dividing by the time that pages were absent mends that. Evidence now also fades with every 200 misses or so, which lets a busy guest's gain change within a few rounds.
With prepaging, `shifting` went from 0.63 to 0.58, and `steady` from 0.36 to 0.32. We also tried remembering the gain at which a guest had borrowed, as a floor under its loss. It made `shifting` worse, 0.63 against 0.58.

**A miss costs at most 150 µs in the gain.** With its full cost, memory went to whichever guest had lately been unlucky in the pool: 0.77 on `servers` against 0.71. One price for all misses gave 0.73, and a worse worst guest.

**Prepaging.** A receiver filled its new frames only by faulting, so on `shifting` a busy guest's turn was over before it had grown, and sharing gained nothing.

| Granted frames are filled | `servers` | `steady` | `shifting` |
|---|---|---|---|
| Only by faults | 0.74 | 0.39 | 0.86 |
| At once, with the pages that left last | 0.81 | 0.27 | 0.63 |
| At eight pages for each miss | 0.75 | 0.30 | 0.60 |
| The same, choosing by the ranking's warmth | 0.78 | 0.30 | 0.76 |
| After the policy had changed: only by faults | 0.66 | 0.39 | 0.81 |
| At eight pages for each miss | 0.75 | 0.32 | 0.66 |
| **The same, only for a guest far above the median gain** | **0.67** | **0.34** | **0.63** |

We had guessed that prepaging could only help. But faults pick a guest's hottest absent pages, and prepaging takes average ones, so near a balance it does harm. It also moves many pages: on `shifting`, nearly twice the evictions.

## Protecting lenders

The target is that no guest stalls over half a point more than with its fixed limit. A lender's *harm* is its stall on misses within its entitlement's reach, and above 0.2% it gets frames back first.

At first harm was forgotten within seconds. An independent review then ran guests that are busy for 2 s in every 12, beside greedy neighbours. They lost 1.3 points, since they lent their working sets again after every burst.

| The model's worst loss, in points | Bursts | Slow working sets | Stall on `servers` |
|---|---|---|---|
| Harm is forgotten; lending goes at 4% a second | 1.81 | 0.50 | 1.06% |
| Harm is remembered until it averages 0.2% | 0.76 | 0.40 | 1.14% |
| **The same, and lending goes at 2% a second** | **0.45** | **0.36** | **1.14%** |

That gave up about two thirds of what sharing had gained on `servers`, and we chose the promise over the mean. On real processes on a busy machine those lenders still lose 0.6 to 0.9 points.
The daemon sees only about a third of it. The rest is minor faults, since a guest that evicts is also scanned, and probably waits for a core. Halving the bound on harm hardly helped them (0.83% against 0.90%),
and in the model it took away all of the gain on `servers`. So this target is missed.

Remembering harm also brought a fault that the model did not show. A lender's first touches counted as harm, so a slow warm-up protected every guest for minutes. On an 8-core machine, `steady` went from 0.67% to 2.15%, and at 2.2x from 1.6% to 8.5%.
First touches now give a lender its claim, but are not remembered.

## Spare memory

The estimate takes each guest's stall to grow exponentially as it loses frames, from its present stall and gain. At first it promised up to three times too much, because the meter sees only about 65% of a guest's stall.
Allowing for that, on the model of `servers` it reports 19%, 13% and 4% of the budget at 1.3x, 1.4x and 1.5x, where stall really reaches 1% with about 17%, 11% and 5% less memory.
That factor was fitted to these same runs. On `steady` at 2.2x it reports 10%, and at least 15% is there.

## What is left

- A lender's cost should include its minor faults.
- Nothing tells a resting working set from unwanted memory. A slow scan of idle guests, paced by time, would let the host take the pages that have really been unused for longest.
- Every scenario here runs for about a minute with guests of about 100 MiB. The steps are in proportion to the entitlement, but the times have not been tried on guests of 16 GiB.
