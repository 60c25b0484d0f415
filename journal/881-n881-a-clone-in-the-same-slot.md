# N881: A clone in its disk's slot takes pages back

Found by a tester who attacked the fix for [N942](942-n942-a-restarted-host-keeps-its-neighbour-out.md), which caused it.

## How it showed

With real processes. A host's device was cloned, and the clone took its place without a reboot. No client reached that host, but a neighbour filled the pool.
When the original came back, it counted as old, and 2,164 of 3,072 pages were errors. No read was wrong. It breaks P92, as [N922](922-n922-a-copy-takes-pages-back.md) did. Before the fix for N942 every page came back.

## Cause

A clone has the original's inodes and times, and in the same slot it gets the same device number. So the rollback marker took its file for the one that had made the last change, and the host took pages back onto it.

## Fix

The hash also covers the kernel's `diskseq`, which is new for each disk that is attached. A file without one has no hash, unless it is in memory, where nothing can clone it.

## Test

`mount_test.SwappedDiskTest` loses pages without the fix. It swaps the images of a loop device. The tester's script passes with it.

## Cost

A host whose own disk is detached and attached again starts as after a reboot: it takes no page back before its first change.
So does every restart before Linux 5.15, and on a file system such as btrfs, whose files name no block device.
The kernel sees no other disk if a clone is written over this one in place, or is swapped in beneath a mapped device. That counts as a backup that is put back, whose cost N942 records. A reboot with the swap avoids it.

## What failed

On paper: the mount's id. A service with mounts of its own gets a new one at each start, so N942 would return.

## Attack

Not attacked by anybody else. A partition and a file without a count were only read.
