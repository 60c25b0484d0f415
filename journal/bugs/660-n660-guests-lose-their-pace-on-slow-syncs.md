# N660: Guests lose their pace on a disk with slow syncs

Found by a test that failed during other work.

## How it showed

Since W3 gave each commit a second sync, `Eviction.GuestsKeepTheirPaceOnADiskWithSlowSyncs` failed after unrelated changes: guests that offered 2,000 pages a second got 1,696 or 1,796.

## Cause

A guest's evictions started only when half of its greatest headroom was left. With swap-outs of up to 0.4 s, that half ran out before they ended.

## Fix

While swap-outs take 100 ms or more, evictions start once an eighth of it has been used. The same guests then get 1,998 pages a second.

## Test

`Eviction.GuestsHardlyWaitForFramesWhileSlowSwapOutsFitTheirHeadroom` asks for 1,920, which both figures above miss. The test that first showed it is unchanged, and passes.

## Cost

While swap-outs are that slow, a busy guest keeps up to an eighth of its frames vacant, where it kept about a twelfth.

## What failed

Nothing was built and discarded.

## Attack

Read only, and nothing was found. Its tests pass. The new test was not run without the fix.
