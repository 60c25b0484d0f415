# N623: Slower syncs still stop a start

Found by a reviewer who attacked another fix.

## How it showed

In a variant of [C8](568-c8-a-slow-pool-stops-a-start.md). Two of three pool nodes take 4 s for each sync, and all machines reboot. After ten minutes the nodes had not confirmed their disks, and the host did not serve.
With 4.5 s, a host that reboots alone never gets its first catalog onto two nodes. Nothing is lost, and the host serves once the disks are quick again.

## Cause

A call may wait for two commits of two syncs each, but a call between nodes and the write of a catalog got a fixed 10 s.

## Fix

A pool node tells its callers to go on waiting, in the way that it does for a slow link ([C7](567-c7-a-slow-link-is-taken-for-dead.md)), while a slow commit of its own is under way, or while it has waited a second for a peer's commit.
It stops saying so once its disk counts as failed, which a sync of 10 s does. So a call to a hung disk ends about as soon as before.

## Test

`HostStart.SlowerSyncsOnlyDelayAStartAfterThePoolHasRebootedToo` failed without the fix. It now also covers a host that has lost its disk. The tests of hung disks pass unchanged.

## Cost

A call to a slow node lasts as long as that node needs, up to 15 minutes. Uploads and catalogs are still tried on other nodes when they are later than usual, but a repair's copy is not.

## What failed

Nothing.

## Attack

In a script, one node of a catalog's pair hangs and the other takes 4 s for a sync, in pools of four and five (`ThirdRecord.AHungNodeAndASlowOneHoldUpNoOverwriteThatTwoOthersCanTake`). No overwrite was refused, and the longest of 240 took 1.2 s.
Only read: two nodes that tell each other to wait do not keep each other's calls open, since each call ends with its own commit.
