# N632: A recovery deletes pool pages of the disk that comes back

Found by the independent check of the promises.

## How it showed

The campaign's `disk-returns`, seed 1, read one page as an error although the host had taken its disk back ([L4](524-l4-a-disk-that-comes-back.md)). The history shows an overwrite of that page which was unanswered when the host was killed.

The simulator shows that case, and a worse one. If the host is stopped in the middle of a compaction, the pages that it has just moved are lost. Before L4's fix those pool pages survived.

## Cause

A disk can point into a segment that the newest catalog shows as empty, or does not list yet. The run in between deleted such segments, and its catalogs declared them dead.

## Fix

Until its first change is recorded, a recovered host deletes only segments that the catalog which it went by had declared dead, and its own catalogs keep that horizon. That holds in a full pool too.
Making gaps for a refill counts as a change.

## Test

`ReturningDisk.HasThePagesWhoseOverwriteWasStillWaiting` and `HasThePagesThatACompactionHadJustMoved` fail without the fix, the latter only with a reboot. `RecoveredHost.DeletesWhatItSparedOnceItHasChangedSomething` shows that the room comes back.
No scripted test has the pool run short of room meanwhile. Seed 1 of `disk-returns` now passes, with 27 returns. A seed does not repeat the timing, so that alone proves little.

## Cost

A recovered host that changes nothing keeps its garbage in the pool, including the pages of a memory guest that has exited. The pool repairs and moves those like any others.
After an operator's order to discard pages it spares nothing, unless it is restarted before it has deleted them.

## What failed

A first version deleted nothing at all, and so kept the long dead segments of a pool node's old disk. `Recovery.ADeletedSegmentOnAReturningDiskStaysDead` showed that.
The second still kept what an operator had told it to discard, which `UnprovablePagesTest` showed.

## Attack

Run: [the random swaps of disks](524-l4-a-disk-that-comes-back.md#attack), with frees and unanswered overwrites before the first swap, and nothing changed afterwards. The disk that came back had every page. The pool was never full in those runs.
