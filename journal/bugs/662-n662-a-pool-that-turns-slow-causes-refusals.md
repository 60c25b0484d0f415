# N662: A pool that turns slow causes refusals

Found by a reviewer who attacked another fix.

## How it showed

In the simulator every pool disk began to take 0.8 to 1.6 s for a sync, while 50 writers overwrote a swap disk. In 6 of 12 seeds writes to pool pages were refused, although every node answered.
With slower syncs, writes to local pages were refused too, as "every reachable tier is full". Those came with L13's fix: they went away when a demotion was made not to wait for its catalog.

## Cause

A catalog is given up as soon as it is later than usual, and each such timeout about doubles the next. From 20 ms that takes ten attempts and over 10 s. All of them counted as failures.
So a write's timeout ran out, a demotion was cancelled after a second, and none began meanwhile.

## Fix

An attempt that was cut short before the longest timeout ends no wait for a catalog, and blocks no demotion, as long as both of its nodes answer pings and have not declared their disks failed.

A catalog that took over 10 s still counted as a failure. With syncs of 1.2 to 2.4 s that happened in 3 of 12 seeds, and writes were then refused. It ended with the fix of [N623](623-n623-slower-syncs-still-stop-a-start.md).

## Test

`Departure.APoolThatTurnsSlowCausesNoRefusal`. Without the fix, four of its six seeds had refusals.
`Departure.NorDoesOneThatNeedsLongerThanAnyTimeoutForACatalog` has syncs of 4 to 8 s, and has refusals without the fix of N623.

## Cost

If every pair of pool nodes has a hanging disk, a change to a pool page is refused only once those nodes say so, or an attempt has lasted 10 s. That can be later than a short `write_timeout_s`.

## What failed

A longer timeout for demotions alone changed little, since new ones were still blocked.

## Attack

In a script, one node of a catalog's pair hangs and the other takes 4 s for a sync, in pools of four and five (`ThirdRecord.AHungNodeAndASlowOneHoldUpNoOverwriteThatTwoOthersCanTake`). No overwrite was refused, and the longest of 240 took 1.2 s. Demotions beside a hung disk were not tried.
