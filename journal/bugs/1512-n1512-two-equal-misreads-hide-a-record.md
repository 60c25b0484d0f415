# N1512: A witness believes two equal misreads of its record log

Found by an independent tester (a model) of the fixes for misreading drives, on real processes.

## How it showed

As [X19](1019-x19-an-unreadable-record-log-counts-as-empty.md), but the block was intact, and read as zeros twice. The host served a page's earlier version with a clean status, in 6 of 7 runs.

## Cause

The fix for X20 believed two reads that agree. Nothing in the ring told a bad block from one that was torn, or never written.

## Open

A checksum in each sector of the ring, used or not, passed the tester's script and closed N1532 too. But four simulated suites then failed, probably because its extra writes at a first start shift their random stream. Time ran out before that was settled.

## Test

`LoggedRecord.IsMissedAfterARebootIfItReadsAsZerosEveryTime` is expected to fail.
