# N1598: A memory guest waits for workers that a hung drive holds

Found by the developer who fixed [N1594](1594-n1594-reads-of-a-hung-drive-take-all-workers.md), in looking for the same mistake.

## How it showed

A swap disk had 64 reads waiting for a hung drive. Beside it, QEMU could not copy the RAM of a paged guest that had swapped nothing out, in three runs of three. Beside one such read it could.

## Cause

Reads of the drive run on the workers, which all VMs share. A memory guest needs one to stream, to prefetch and to evict.

## Fix

If jobs wait and no worker has begun one for a second, the loop doubles its workers, up to 512. A worker ends when the usual number of others are idle. So whatever holds the workers up, other work goes on.

## Test

`HungDrive.test_a_guest_is_copied_beside_those_reads` was the expected failure.

## Cost

A loop whose workers are all busy sets one timer a second.

## What failed

The first added threads ended as soon as no job waited. Each later job then waited a second or two again, and the test still failed.

On paper: separate threads for work that may wait for the drive. An eviction's job both compresses and reads, so each job would have to be split.
