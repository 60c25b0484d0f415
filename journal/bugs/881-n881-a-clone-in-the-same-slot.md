# N881: A clone in its disk's slot takes pages back

Found by a tester who attacked the fix for [N942](942-n942-a-restarted-host-keeps-its-neighbour-out.md), which caused it.

## How it showed

With real processes. A host's device was cloned, and the clone took its place without a reboot. No client reached that host, but a neighbour filled the pool.
When the original came back, it counted as old, and 2,164 of 3,072 pages were errors. No read was wrong. It breaks P92, as [N922](922-n922-a-copy-takes-pages-back.md) did. Before the fix for N942 every page came back.

## Cause

A clone has the original's inodes and times, and in the same slot it gets the same device number. So the rollback marker took its file for the one that had made the last change, and the host took pages back onto it.

## Fix

The fix for N942 is undone. No host takes a page back between its start and its first change.

## Test

`mount_test.SwappedDiskTest` loses pages with the fix for N942 in place. It swaps the images of a loop device.

## Cost

N942 is open again.

## What failed

The hash was first made to cover the kernel's `diskseq`, which is new for each disk that is attached, and the test passed. But the kernel sees no other disk if a clone is written over this one in place, or is swapped in beneath a mapped device.
On paper: the mount's id. A service with mounts of its own gets a new one at each start.

## Attack

A second tester compared the files that the fix had touched with their earlier state, and found nothing of it left. The code is as it was before the fix for N942, and on that code the tester's scene lost no page.
