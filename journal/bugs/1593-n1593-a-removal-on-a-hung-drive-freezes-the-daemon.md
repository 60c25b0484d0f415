# N1593: A removal on a hung drive freezes the daemon

Found by an independent tester (a model) of the pager.

## How it showed

As [N1592](1592-n1592-a-guests-end-on-a-hung-drive-freezes-the-daemon.md), after `vm rm --force` of a swap disk that waited for the drive.

## Cause

The shard's loop joined the VM's thread, which was inside a read of the drive.

## Fix

A removal waits for the threads of both front ends without blocking the loop. A stuck disk's clients [stay connected meanwhile](1599-n1599-a-waiting-removal-is-half-visible.md).

## Test

`hung_drive_test.HungDrive.test_a_stuck_disk_is_removed`. Without the fix the neighbour gets no answer.

## Cost

None. The removal ends only when the drive answers, and later changes to that host wait behind it. A shard that closes its VMs by itself, and not for a removal, still waits for their threads on its loop.
