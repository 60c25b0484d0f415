# N961: A run on an empty folder records a VM as memory, and so makes the real disk old

Found by the independent check of the promises.

## How it showed

In seed 73302, and then in a script. A VM gets its first memory guest, and the daemon ends before etcd or the pool has heard of that. It runs on an empty folder with no client, and then gets its own disk back. That disk counts as old, and about 1,400 of 3,000 pages were errors. It breaks P92.

## Cause

The VM's lock file shows that it is memory. The run on the empty folder records that, and the record counts as its first change.

## Fix

The record counts as a change only if a guest attaches, and not if it comes from the lock file. Nor do the frees that follow it, which now know that the VM is memory before that record is committed.
The other ways to a first change that nobody has asked for are [N745](745-n745-a-host-makes-its-first-change-by-itself.md).

## Test

`wrong_disk_test.ReturningDisk.test_so_it_does_if_only_the_lock_file_knew_that_a_vm_is_memory` fails without the fix. Seed 73302 has not been replayed.

## Cost

None.

## What failed

On paper: never counting that record. A guest can take a swap disk whose pages seem lost, and the real disk would then come back with a disk's pages in a VM that is memory.

## Attack

Run by an independent tester: the test fails on the programs from before the fix, and passes with it. Seed 73302 passes now, in one run. Four random runs started a host 85 times on an empty folder and 58 times on a copy of its disk, between memory guests and with varying reach. Its own disk never counted as old.
Read: the callers of `note_change`. Nothing was found.
