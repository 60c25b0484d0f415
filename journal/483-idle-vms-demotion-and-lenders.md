# 483. Idle VMs, demotion and lenders

## Method

A throwaway program replayed one host of a scenario through the real pager, shard and pool in the simulator, in half a minute. It is in the commit "Try learnt rankings of victims".
On `servers` it counted 96,000 misses, 6,400 of them from the pool, and 406,000 minor faults. Processes had 88,000, 5,900 and 412,000.
Its stall rests on assumed prices, and all of its records are as small as zstd makes them. All figures are single runs. A small change moves the count from the pool by a third.

## An idle VM's pages stayed local

The audit's `lost_memory` timed out waiting for an idle guest's 460 pages to reach the pool. Printing each VM's warmth showed three causes.

- Each VM is credited with 8 faults, which never faded. For a small VM's well-compressed pages that was more warmth than a busy VM's had. Its rate now falls while it is idle.
  We first tried a second rate over two minutes as the prior. That was worse: it remembered the guest's start.
- Each batch looked at 32 random extents of 200, so the last page left after about 40 batches. Candidates now follow a low-discrepancy sequence.
- The last few small records stayed although their extents were chosen. A refill takes the largest first, and leaves the rest local. Pages far colder than the threshold now go first, and get a segment while the pool has room.

## Fewer faults from the pool: nothing kept

Each cell has the faults from the pool, and the MiB written after the warm-up.

| Guests warm quickly, so demotion is hasty | `servers` | `vms` |
|---|---|---|
| As shipped | 4,600; 338 | 3,100; 81 |
| 32 candidates in haste, and a steeper prior for age | 4,600; 330 | 2,500; 79 |
| And only the colder half of each extent | 4,500; 340 | 860; 112 |
| No haste, and the coldest 15% | 3,500; 317 | 1,650; 113 |
| The same with the steeper prior | 4,050; 327 | 860; 127 |

Choosing pages saves `vms` a tenth of its stall, for 40% more wear, and doubles what a storm must read. Judging pages by their VM's mean size, to leave larger gaps, wore as much.
The total with the warm-up is about the same, so this may be worth it where bursts are rare.

Exchanging warm pool pages for cold local ones was judged on paper only. All of a scenario's pool pages left within the last minute, so each return is ping-pong.
Its allowance of 3% would move 3,000 pages of `servers`, and save about 1,000 faults for 9% more wear.

Prepaging the DRAM tier's loans, for more guests, took the worst guest of `vms` from 3.0 to 1.7%. The mean stayed, and wear more than doubled.

## Shared limits

With 150 µs reads, the DRAM tier's size hardly matters to `servers`: with fixed limits 8, 92 and 128 MiB stalled 2.51, 2.47 and 2.54%. With shared ones, letting it borrow up to 371 MiB took 2.05 to 2.21%.

What limits sharing is the lenders' protection. Allowing 1% of harm in place of 0.2% took misses from 96,000 to 87,000, but breaks the bound of half a point for lenders.
Harm is a share of time, so slow reads halve what can be lent. The bound now follows a quarter of the median guest's stall, from 0.2 to 0.4%. A few greedy guests cannot raise a median.

## On processes

`servers` on an otherwise idle 32-core AMD VM, three runs of each in turn, before and after the changes here and in [478](478-how-few-misses-are-possible.md). No page was wrong, lost or refused.

| | Before | After |
|---|---|---|
| Mean stall, % | 3.09, 1.39, 1.64 | 1.47, 1.51, 1.68 |
| The VM's waits for its own host, s | 135, 10, 37 | 70, 4, 100 |
| Demand swap-ins, thousands | 185, 191, 185 | 178, 186, 182 |
| Of those, from the pool | 13.3, 20.0, 19.4 | 12.2, 15.9, 15.8 |
| Minor faults, thousands a second | 23.6, 24.5, 24.5 | 22.3, 22.0, 22.6 |
| Written, MiB | 539, 591, 554 | 575, 587, 573 |

No gain in stall shows, and in the quietest pair the later build stalled more. Only the minor faults lie wholly outside the earlier range.
