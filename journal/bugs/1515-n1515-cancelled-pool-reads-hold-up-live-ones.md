# N1515: Cancelled reads of slow pool disks hold up the live ones

Found by an independent tester (a model) of the fix for Y22, on real processes.

## How it showed

Each read of both pool disks took 200 ms. Of 3,000 swap-ins about 215 were answered, and then none for over 20 s. In the run that waited, answers resumed after 48 s.

## Cause

From reading the code: a swap disk cancels a read after 2 s and admits the next. But `SegmentReadQueue` has already given each to the device, so later reads wait behind all that nobody wants any more.

## Open

No fix was tried, for lack of time. One is to give the device a bounded number of reads, and to drop a queued one whose callers have all timed out. A dropped read must not count as a damaged copy.

## Test

`CancelledPoolReads.DoNotHoldUpALaterOne` is expected to fail.
