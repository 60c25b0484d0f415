# L2: On XFS, another empty disk in the same slot is accepted

Found by the outside review.

## How it showed

A host rebooted with two XFS disks in each other's place. It recovered on the empty one, and the real one then counted as old.

## Cause

The mount note held `f_fsid`, which on XFS is the device's number.

## Fix

Where `f_fsid` equals the device's number, the note holds a checksum of the file system's UUID. A file system that gives no UUID either is never taken for the noted one
while it has no NVM file.

## Test

`mount_test`'s `test_another_xfs_disk_in_the_same_slot_is_refused_and_an_emptied_one_is_not` fails without the fix. It needs root and a loop device. The review's script passes.

## Cost

On a file system with neither an id nor a UUID, an emptied disk needs an operator to delete the note.

## What failed

Nothing.

## Attack

The review's script was run again. The comparison was read, and nothing was found. A block-level clone has the same UUID, so one whose data folder was emptied passes for the emptied disk, and the host recovers on it.
Since [L4](524-l4-a-disk-that-comes-back.md) that costs no page, if the real disk is back before a guest changes one. `test_a_start_on_an_emptied_clone_of_the_disk_costs_no_page` shows that, and fails on the build that was reviewed.
After such a change the real disk is old, as after any start on an emptied folder. No byte tells the two apart.
