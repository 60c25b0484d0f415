# N2401: An old disk that passes for current costs a guest every page

Found by two independent testers (models), on real processes.

## How it showed

A host was cut off, and returned on a copy of its disk without its rollback marker. No other node had heard of the last swap-outs. All of a running guest's pages were freed, and it was stopped. In one script 824 untouched pages were current. In the other all 256 were, half of them in the pool.

## Cause

The guest's claim counted more swap-outs than the disk, so it was refused, and its pager freed the VM. That rule dates from before guests checked versions.

## Fix

A guest that has all its versions offers its claim again without the count. It still does so only once it needs a page or a swap-out, so that the right disk can come back while it rests. A guest of 0.1.0 that lacks versions is refused as before.

## What failed

With only that, the resting guest counted as refused. Beside only two witnesses, its pager's first free of a stale copy passed the VM to a guest that does not exist, and 384 of 384 current pages went (simulated). Now only a free of the whole VM does that to a VM's own guest.

A guest that had begun after the copy still got a new claim there, so the right disk refused it, and lost all 79 of its pages (simulated, by a tester). A signed guest that counts on no swap-out now keeps its id once the VM is empty.

## Test

Both tests of `OldDiskThatPassesForCurrent` fail without the fix, and the second with only its first part. `PageVersions.AGuestKeepsItsClaimThroughADiskFromBeforeItBegan` has the last case.

## Cost

None.
