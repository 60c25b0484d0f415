# N1515: Cancelled reads of slow pool disks hold up the live ones

Found by an independent tester (a model) of the fix for Y22, on real processes.

## How it showed

Each read of both pool disks took 200 ms. Of 3,000 swap-ins about 215 were answered, and then none for over 20 s. In the run that waited, answers resumed after 48 s.

## Cause

From reading the code: a swap disk cancels a read after 2 s and admits the next. But `SegmentReadQueue` has already given each to the device, so later reads wait behind all that nobody wants any more.

## Fix

A connection's thread gives the device 16 reads at a time, and queues the rest. One that no host has asked for in the last 7 s is answered with `unreachable` when its turn comes, so it counts as no damage. A host that still wants it asks again after 5 s, and keeps its place.
The reads of the node's own loop, which include the scrub's and repair's, are never dropped.

## Test

`CancelledPoolReads.DoNotHoldUpALaterOne` failed without the fix.

## Cost

A later read can still wait for up to 7 s and 16 cancelled reads. A device with a long latency and a deep queue gets at most 16 short reads from each thread.
