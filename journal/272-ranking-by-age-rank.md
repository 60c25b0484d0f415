# 272 Ranking stored pages by the rank of their age

## The problem

On `servers`, faults from the pool were 14% of the faults and over a third of the stall. The ranking of [042](042-ranking-and-moving.md) learnt a rate for each doubling of age, and for each of seven histories.
Most of a guest's stored pages fall into one or two such classes, so it could not tell them apart.

## What we tried

These are the model's faults from the pool on `servers`. `naive` has 81,000.

| Ranking | Faults from the pool |
|---|---|
| A rate for each doubling of age | 58,500 |
| The VM's rate, times a risk that is learnt for each of 16 cohorts of equal size | 32,600 |
| The same, and a VM that has read nothing takes the host's rate | 24,300 |
| The third, with a risk that only falls with age and is not learnt | 35,700 |
| The third, looking ahead to older cohorts (`fd6f11c`) | 26,300 |

The host's rate matters while guests fill their memory. Before, the guest that had started first looked idlest, and lost nearly all of its pages to the pool.
Whether a page had been missed or prefetched before its swap-out made no difference, so seven histories became three.

Looking ahead costs faults here, and we first left it out. Then an idle VM's pages stayed local for three passes of a loop in another VM, because the loop's young pages are never read while they are young. With it they leave in one.

## Evidence belongs to a rank

In `fd6f11c` each cohort kept its own evidence. But a loop reads only its oldest cohort, which then disappears with all that it has shown, so the loop still looked colder than it was.
`e22c418` keeps the evidence by rank. That costs `servers` 1% of its stall, and cut the writes of one generated scenario with a loop from 354 to 258 MiB.

## The price of wear

A guest that rewrites its memory in order is served by prefetching from anywhere, so it went to the pool, where each of its writes cost three. On 5 of 40 generated scenarios, heat wrote over 1.25 times what `naive` did.

| Price | Scenarios over the limit | `servers`: stall in the model |
|---|---|---|
| A prefetch costs 0.05 of a fault | 5 | 0.915% |
| 0.2 | 2 | 0.927% |
| 0.5 | 1 | 0.957% |
| **0.05, and 0.5 more if the page is then changed or freed** | 2, and 1 with evidence by rank | 0.917% |

The one that remains writes 1.35 times as much, with a third of the stall.

## Promotion

An unchanged page keeps its copy in the pool, so a busy guest that mostly reads can miss the same pages there for ever. Three quick reads in a row are too rare to bring them back.
Promoting whenever pages of that kind were read six times as often as the host's average cut the worst guest of `steady` by 30%, but `columns` then wrote a quarter more.
We also require one read in 10 s. That keeps the gain (6.0% to 4.1% in the model) and leaves the writes of `columns` and `pingpong` as they were.

## The model no longer gives stall

It priced each fault by its tier, and said 0.7% for `columns`, which stalled about 3%. On 8 cores `naive` stalled 14% there, and the model said 1%. The difference is queueing, which a model without I/O cannot have. `evaluate` now prints only counts.
