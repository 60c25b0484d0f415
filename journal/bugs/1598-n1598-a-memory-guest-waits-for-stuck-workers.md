# N1598: A memory guest waits for workers that a hung drive holds

Found by the developer who fixed [N1594](1594-n1594-reads-of-a-hung-drive-take-all-workers.md), in looking for the same mistake. **Open.**

## How it showed

A swap disk had 64 reads waiting for a hung drive. Beside it, QEMU could not copy the RAM of a paged guest that had swapped nothing out, in three runs of three. Beside one such read it could.

## Cause

Reads of the drive run on the workers, which all VMs share. A memory guest needs one to stream, to prefetch and to evict.

## The fix left to try

Give the work that may wait for the drive threads of its own. That was not tried.

## Test

`hung_drive_test.HungDrive.test_a_guest_is_copied_beside_those_reads` is expected to fail.
