# K87: Copying a small guest evicts a third of its pages

Found by developers (models), when unrelated changes shifted the random streams of simulated tests.

## How it showed

`Streaming.CopyingAGuestWritesAlmostNothingAndLeavesItsResidentPages` failed in 6 of 100 random streams. A guest with a limit of 96 pages lost up to 35, and a median of 26. The bound is under 32.

## Cause

The window for streamed pages could take a quarter of the limit, beside the eighth that is kept vacant. Each streamed page that stayed in a huge page displaced one more.

## Fix

The window takes an eighth at most.

## Test

That test now passes in 200 of 200 streams. The median is 14 pages. The worst is 31, in a run where 15 streamed pages stayed, so it can still fail, though seldom.

## Cost

A guest is copied in batches of down to half the size, if its limit is under both 128 MiB and an eighth of its RAM.

## Other checks near their limits

Neither these tests nor the product were changed.

| Test | Measured |
|---|---|
| `OverloadedPool.KeepsNineTenthsOfItsBestAtTenTimesWhatItsDisksTake` | 0.902 to 0.907 in 12 streams, for a bound of 0.9. The disks are always busy, and hosts demote 0.93 to 0.94 of the best. The rest probably makes room for their growing indexes |
| `StoringBorrower.GivesItsLoanBack` | It passed in 18 streams. The readers lend again and again, and had 802 to 982 frames from the eighth second on, for a bound of 819 |
| `PoolRollback.NewMembersThatHeardAHostOnceDoNotOutvoteThoseThatHeardItLast` | It passed in 96 of 96 streams |
