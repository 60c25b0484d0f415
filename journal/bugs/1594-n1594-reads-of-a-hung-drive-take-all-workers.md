# N1594: One swap disk's reads of a hung drive take all workers

Found by an independent tester (a model) of the pager.

## How it showed

The host's drive stalled while one swap disk had 64 reads under way. Another disk's reads of its pool pages then got no answer.

## Cause

A disk with several requests gives them to the workers, which all VMs share. Each worker was inside a read of the drive.

## Fix

A disk's own thread takes back a batch that no worker has begun within 250 to 500 ms. It then does every batch itself, until the workers have caught up.

This covers swap disks only. A memory guest's faults have a thread of their own, but its evictions, prefetches and streaming still need a worker: see [N1598](1598-n1598-a-memory-guest-waits-for-stuck-workers.md).

## Test

`hung_drive_test.HungDrive.test_a_disk_has_more_stuck_reads_than_there_are_workers`. Without the fix the neighbour gets no answer.

## Cost

A busy disk sets four timers a second. That was not measured.

## What failed

On paper: a limit on each VM's workers. A few VMs would still take them all.
