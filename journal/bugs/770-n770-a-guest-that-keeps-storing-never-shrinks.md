# N770: A guest that keeps storing never gives a frame back

Found by a developer who followed up a suspicion of the outside review.

## How it showed

An outside review suspected it, and both of its scripts showed it here. On a host whose syncs took 50 ms, a guest stored to all of its pages in a tight loop. It stayed above a new `--max`, and a lender never got its entitlement back.

## Cause

A store to a victim cancels its eviction, and nothing bounded how often.

## Fix

A guest may cancel 256 evictions, and four more for each one that ends. Beyond that, while it owes frames or one of its faults awaits one, a store to a victim waits until that eviction has ended.

Such a wait lasts 5 s at most. If one lasts so long, because the tiers are full or the disk hangs, no store of that guest waits for the next minute.

## Test

`StoringBorrower.ShrinksToANewMaximum` and `GivesItsLoanBack` in the simulator, and `PagerTest.AGuestThatKeepsStoringGivesUpFramesThatAreAwaited` on the real kernel. They fail without the fix.
`StoringBorrower.RunsOnWhileNothingCanBeSaved` checks the bound on the wait. The review's two scripts pass.

## Cost

Such a guest's stores wait for a swap-out and a fault. Guests that cancel fewer than four in five of their evictions pay nothing. If a sync takes over 5 s, such a guest still keeps its frames.

## Attack

Run twice on the real kernel, with syncs of 50 ms: eight threads stored over 20 million times to 400 pages, and checked every seventh store and each page at the end. Four of them also freed pages. Meanwhile the limit was lowered twelve times, with four hang-ups and four crashes of the daemon. A breakpoint showed that stores were held. No store was lost, and no thread hung.

Read: a held store has not happened yet, and each end of an eviction, the 5 s limit and a new pager all wake it.
