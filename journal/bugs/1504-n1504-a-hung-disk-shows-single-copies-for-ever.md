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
