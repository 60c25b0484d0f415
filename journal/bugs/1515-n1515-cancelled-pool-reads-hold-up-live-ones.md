# N1515: Cancelled reads of slow pool disks hold up the live ones

Found by an independent tester (a model) of the fix for Y22, on real processes.

## How it showed

Each read of both pool disks took 200 ms. Of 3,000 swap-ins about 215 were answered, and then none for over 20 s. In the run that waited, answers resumed after 48 s.

## Cause

From reading the code: a swap disk cancels a read after 2 s and admits the next. But `SegmentReadQueue` has already given each to the device, so later reads wait behind all that nobody wants any more.

## Fix

A connection's thread gives the device 16 reads at a time, and queues the rest. One that no host has asked for in the last 7 s is answered with `unreachable` when its turn comes, so it counts as no damage. A host that still wants it asks again after 5 s, and keeps its place.
The reads of the node's own loop, which include the scrub's and repair's, are never dropped.

That was not enough: a second tester (a model) saw the first script fail as before, since the drive still served only cancelled reads. So a swap disk now cancels no read while the pages of other slow ones keep arriving. Meanwhile it parks new reads of pool pages without beginning them, so that writes and local reads still pass.

## Test

`CancelledPoolReads.DoNotHoldUpALaterOne` failed without the fix, and `NbdExportTest.NorIsOneThatQueuesForASlowDevice` without its second part.

The tester's script sends all 3,000 requests before it takes any reply, and now times out while it sends. With a second thread to take the replies, 1,719 were answered in 60 s, and at least 12 in every 5 s. Release 0.2.0 answered 226 and then none for 20 s.

A script that takes its replies was run three times on a busy machine. Two runs had 307 and 290 answers in the first 5 s, and 246 and 229 from 10 s to 35 s, which is below the fifth of that pace which it demands. The third passed. Release 0.3.0 had 19 to 30 in those 25 s.
Ten a second is what two drives give if each takes one read at a time, so the first 5 s may count pages that need no pool. That is a guess, and was not traced.

## Cost

A later read can still wait for up to 7 s and 16 cancelled reads. A device with a long latency and a deep queue gets at most 16 short reads from each thread.
Slow reads keep their buffers, so a client that takes no replies is held up sooner. Pool drives that need over 2 s for each read still get reads that are cancelled.
