# L1: A short NVM file is padded with zeros and used

Found by the outside review.

## How it showed

A host started on an unfinished copy of its file, such as the runbook's own `ddrescue` copy, and served from it. The intact original then counted as old.
A smaller file of another node was enlarged before it was refused, and that node no longer started.

## Cause

A host's file was grown to the configured size when it was opened, before anything had read the superblock.

## Fix

A file is opened as it is, and grows with the first write, which comes after the journal and the evidence have accepted it. A file that is shorter than its superblock says is refused, and so is a short one
without a superblock. `ddrescue` can reach the full length long before it has finished, so a file that another process has open for writing is refused too; a read lease shows that.
The mount note moves to another disk only once the node serves from it. The runbook now stops the service, and copies under another name.

## Test

`wrong_disk_test.WrongFile` (four tests) and `mount_test`'s `test_a_disk_with_a_refused_file_does_not_take_the_real_ones_place`. All fail without the fix.
The review's three scripts pass.

## Cost

A file that was made at one size and never used must be deleted before `nvm` is raised. A node does not start while a tool holds its file open for writing.

## What failed

The first fix missed a copy of full length that was given up with holes in it. It cannot be told from a finished copy of a disk with bad blocks, so the host serves from it, and the original then counted as old although no guest had written.
Now every start says "unchanged since", as a recovery does ([524](524-l4-a-disk-that-comes-back.md)), so the original stays current. Until its first change, a host takes no page out of the pool ([N922](922-n922-a-copy-takes-pages-back.md)).
`test_a_copy_that_was_abandoned_with_holes_does_not_make_the_original_old` and `UnevenHosts.ARestartedHostTakesPagesBackOnlyAfterItsFirstChange` fail without that.

## Attack

Against the fix for a copy with holes, [the random swaps of disks](524-l4-a-disk-that-comes-back.md#attack) were run with intact copies, and found [N810](810-n810-two-copies-differ-in-an-unanswered-write.md). Copies with holes were only read: nothing is committed before the commit that says "unchanged since".
Run against the first fix: that copy, and the review's three scripts.
The case in `mount_test` had not been run without the fix. It fails there: the daemon accepts the empty file and keeps running.
