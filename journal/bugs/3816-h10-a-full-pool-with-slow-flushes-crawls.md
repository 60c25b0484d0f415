# H10: A full pool with slow flushes takes few writes

An independent tester (a model) found it.

## How it showed, and why

In a full pool whose flushes take 170 ms, writes fell from 550 a second to under 65, and some waited for 10 to 30 s.

The tester's suspicion was right. Before a refill may use a segment's gaps, the witnesses must have the host's head, and it waited only 300 ms for that. In simulation 131 of 148 refills gave up there. Their segments were then skipped for 2 s, and the pool refused the new ones that were sent instead.

## Fix

Beyond its deadline, `Ledger::record_in_pool` waits for as long as a majority of the witnesses responds, as the wait for a catalog already did. Releases use it too.

Simulated, with 256 writers and four seeds. The simulator stretches each sync by up to as much again.

| A sync, ms | Writes a second, before; after | Longest wait, s, before; after |
|---|---|---|
| 115 | 272 to 294; 348 to 357 | 2.1 to 2.7; 1.4 to 1.7 |
| 170 | 79 to 99; 186 to 199 | 6.7 to 13.6; 2.7 to 2.9 |
| 300 | 6 to 15; 103 to 119 | 22 to 31; 4.4 to 4.7 |

## Test

`RefilledPool.TakesWritesWhenASyncIsLaterThanARefillsTimeout`. The tester left no script, and it was not repeated on processes.

## Cost

If half of a host's witnesses answer pings while their drives hang, a refill now waits until their records time out, which is 30 s at most.

A full pool is still slower than one with room, which takes 354 writes a second in the last row. A refill's steps wait for about ten syncs in series.
