# N2084: A swap disk's copy fails if it comes in over 1,024 pieces

Suspected by an independent tester (a model) who read the code, and then reproduced with two real QEMUs.

## How it showed

A mirror passed its guest's writes on at once, as `virsh migrate --copy-storage-synchronous-writes` has it do. After 1,536 scattered writes during a slow first pass, the copy had failed with an I/O error.

## Cause

The target remembered at most 1,024 copied ranges, since it rewrote them all for each write.

## Fix

It remembers one for each 64 KiB of the disk, which is the mirror's unit. A write appends its range to the file, which is rewritten only once half of it is redundant. Its layout is unchanged.

## Test

`scattered_copy_test` failed before the fix.

## Cost

On paper, up to about 100 bytes of memory for each 64 KiB of a disk whose copy is that scattered.
