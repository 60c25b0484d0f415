# N1504: A node whose disk hangs shows SINGLE_COPIES for ever

Found by an independent tester (a model) of the pool.

## How it showed

In a pool of three, pool/0's disk hung for good, and pool/1 was down for 14 s. Repair then gave every page two copies on the other nodes.
But pool/0 went on reporting single copies. So the runbook's wait for POOL_DISK_FAILED never ended, and `pool rm 0 --force` refused.

## Cause

Only the repair loop asked the peers who holds each segment, and it was waiting for the read of its first copy.

## Fix

While its disk hangs, a node asks about those segments from a second loop, which reads nothing. Only a copy without holes counts there, because of [N1503](1503-n1503-pool-rm-takes-copies-of-zeros-for-good.md).
So does one of a later generation, until the disk works again and repair can replace its own.

## Test

`HungRepair.NoticesThatThePartnerHasReturned` and `DoesNotCountWhatHasDiedSince` fail without the fix. `StillCountsWhatThePartnerHasLost` guards the other direction.

## Cost

Such a node passes over its segments once a second, and sends queries about those without a known partner.

## What failed

At first the second loop woke every second on every node. It now starts when the node turns a request away, which its peers' greetings cause twice a second.
The idle timer (commit 003431b0) shifted the simulator's random stream, and 13 scripted tests failed although no pool disk hangs in them. They pass without the timer, but that does not explain them:

- Nine of `HalfRefilledCopy`, whose set-up found a record's bytes on three disks.
- `PoolRollback.NewMembersThatHeardAHostOnceDoNotOutvoteThoseThatHeardItLast`, whose first write succeeded with only 11 of 24 seeds. The host then reached neither etcd nor a majority of its witnesses.
- `CurrentDiskOnABranch.KeepsEveryPageWhateverItReaches`, in which a write failed with seed 2, for a reason that was not found.
- `Misreads.InTheCacheKeepNoPageFromBeingDemoted` and `Streaming.CopyingAGuestWritesAlmostNothingAndLeavesItsResidentPages`, which just missed their limits: 31 pages for under 31, and 34 for under 32.

`HalfRefilledCopy` has since been traced: its set-up counted the bytes of a moved copy in freed space. It now passes with seeds 1 to 30.
In `CurrentDiskOnABranch`, each write that failed in 16 other random streams was to a page that had moved to the unreachable pool, and was rightly refused. `NewMembersThatHeard…` now passes in 48 of 48 streams, for a reason that was not found.
`Streaming.CopyingAGuest…` still misses its limit in 2 of 16, with 33 and 39 evicted pages. Unsplit huge pages explain only 6 and 11 of those. The rest probably make room for the stream's window of up to 48 frames.
