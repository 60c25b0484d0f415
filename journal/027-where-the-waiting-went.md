# Most of the stall was not the fault path

## The problem

With a polling handler a fault from DRAM took 20 µs in the daemon, yet the mean wait in a guest was several times that.
We timed every callback and every fault by kind, for 20 s of half of `steady` (one host, quiet 8-core VM):

| Faults | A second | In the daemon, ms a second | p50, µs |
|---|---|---|---|
| From the pool | 328 | 94 | 230 |
| From local NVM | 719 | 36 | 40 |
| From DRAM | 1,471 | 32 | 20 |
| On a page being prefetched | 86 | 3 | 27 |
| First touches | 187 | 3 | 14 |
| Waiting for a frame | under 1 | 0.2 | 274 |

The loop was busy 46% of the time, mostly with work that no guest was waiting for. And half of the run's stall fell in its
first seconds, because filling the guests took so long that their first, coldest misses came after the warm-up.

## What we changed

| Finding | Change |
|---|---|
| While guests fill, 20,000 faults a second hit pages that were about to be prefetched, and 12 installs a second were ahead of the guest | A fault brings along up to 32 pages that are ready or are zeros |
| Prefetches were started inside the fault, and 64 victims were encrypted in one callback | Both go a few pages a turn, with a look for faults in between |
| A free of many pages held the loop for up to 17 ms | It is punched on a thread of its own; only that guest waits |
| `malloc` and `free` were a quarter of the loop's time while guests fill | jemalloc |
| Each freed extent woke every swap-out that waited for room | Each wakes the next, while room is left |
| Each swap-out had a timer to see whether the pool had gone | One timer for each guest |

The first two changes and the last were in place for the comparison in 026. The other three together took mean stall from
1.07% to 0.66% on the same machine, and the wait's p50 / p99 from 60 / 708 µs to 46 / 434 µs.
Two runs on another gave 0.49% and 0.62%. We did not measure them apart.

## Headroom

Vacant frames follow the largest recent burst of faults and prefetches, forgotten over 3 s. We first followed the rate
of the last 30 ms, which a slow guest that faults in bursts defeats; we changed that by reasoning, not by measurement.

A wrong guess: that headroom could also size the number of evictions in flight. Thirty guests filling at once then queued
tens of thousands of swap-outs, whose timers alone kept the loop from serving any. Each guest now has 64 at most, or 128 when those
seem stuck.

## A fix that broke the tail

Waking one waiter at a time let newcomers take the room first, and sent the waiter to the back again. Only `burst` showed it.
One run each; the machine was about a third slower for the last two.

| | Swap-out p99.9 / longest | Stall of the floods | Of the `redis` bystanders |
|---|---|---|---|
| Newcomers first, 128 victims a guest | 2.9 s / 4.3 s | 56% | 2.9% |
| In order of asking, 64 victims | 194 ms / 516 ms | 68% | 7.3% |
| And headroom that grows while swap-outs are slow | 145 ms / 174 ms | 63% | 3.6% |

That still misses 50 ms, and the floods take over twice their unstalled time. We believe that they wait for the mover to make room.

## What is left

In the table above, an eighth of the faults go to the pool and make half of the waiting. We let pool nodes poll too: a swap-in from the
pool went from 122 to 103 µs, the mean wait stayed at 61 µs, and it cost 0.9 cores more, so they do not. Each prefetched pool page is still a
request of its own; reading neighbours together has not been tried.
