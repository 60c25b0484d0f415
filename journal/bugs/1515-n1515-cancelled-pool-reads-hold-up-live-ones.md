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
Ten a second is what two drives give if each takes one read at a time, so the first 5 s may count pages that need no pool. That guess was wrong.

## The rest: both holders read each page

A trace of that script showed each drive at its full 20 reads a second throughout, and no read that the swap disk had cancelled. Yet the two nodes' queues grew to 500 reads for about 250 pages, and in the worst 3 s only 2 of 120 reads reached a caller.

Two timeouts of `PoolReader` sent a queued read to the other holder too. After a call's 5 s, the node no longer counted as being at work on it, and its backlog began anew. And as a trace in the simulator showed, after a search's 6 s the next one chose a holder afresh.
Now neither gives up a read at a node that has answered another with bytes in the last 5 s. The call is repeated at once, which keeps its place, and its age goes on counting. So a hedge still goes to a holder with far less backlog. A node that answers nothing is treated as before, and so is an eviction's check of a copy.

| In the simulator: 385 reads, of three drives that give 5 a second each | Answered in 30.8 s |
|---|---|
| Before | 371 |
| Only the call goes on | 296 |
| Only the search goes on | 371 |
| Both | 385, of which 369 in 25 s |

The first attempt was the second row: the call's timeout was taken for the only cause. `SlowPoolReads.AreAnsweredNearlyAtThePaceOfTheDrives` fails without either part.

On real processes, three runs of the script had 773, 842 and 895 answers from 10 s to 35 s, where the drives allow 1,000. Most of the shortfall lies between 10 s and 20 s, and was not traced. The swap disk's queue is unchanged, so local reads pass as before.

## Cost

A later read can still wait for up to 7 s and 16 cancelled reads. A device with a long latency and a deep queue gets at most 16 short reads from each thread.
Slow reads keep their buffers, so a client that takes no replies is held up sooner. A read for compaction or recovery can outlast its deadline by the length of a working node's queue. Pool drives that need over 2 s for each read still get reads that are cancelled.
