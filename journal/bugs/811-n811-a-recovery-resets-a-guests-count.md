# N811: A recovery makes a memory guest forget its swap-outs

Found by a reviewer who attacked another fix.

## How it showed

In a simulated run that swaps at random among copies of a host's disk, a guest was refused without cause. A script then showed worse.
A guest swaps out while its host reaches nobody, and the rollback marker is lost. The host runs on an empty disk, on which the guest rests, and then on a copy from before those swap-outs. That accepted the guest, and gave it **stale** pages.

## Cause

A recovered VM takes a guest's id and count of swap-outs with its next commit. The pager notes the claim at once, and until that commit the claim had a count of zero. So the only record of those swap-outs was overwritten.
That did no harm while a recovery made every earlier disk old, which it no longer does ([L4](524-l4-a-disk-that-comes-back.md)).

## Fix

Until that commit, the claim has the count that the guest came with.

## Test

`MemoryGuestsDisk.AGuestThatRestedOnAnEmptyDiskStillGetsNothingFromAnOldOne` reads stale data without the fix.

## Cost

None.

## What failed

Nothing.

## Attack

Run: two empty disks and a restart in between, each stopped at 12 moments from 20 µs to 41 ms after it began to serve, and then the old disk. The guest's count never fell, and the old disk refused it each time.
Read: a recovered disk that comes back after the guest has swapped out elsewhere, and an earlier copy of it. Nothing was found.
