# N719: A running daemon vouches for a disk that is gone

Found by an independent tester of the fix for N954.

## How it showed

A migration's target lost its disk under the running daemon: its folder was deleted less than a second before the end, or its file was zeroed. `virsh migrate` succeeded and ended the source, in four runs of four (P64).

## Cause

The check of a migration took an answer from the daemon for proof that the disk is there. The daemon answered from memory, and looks for its file only once a second.

## Fix

Before it answers that check, the daemon reads a superblock from the device, and looks whether its file still exists.

Every commit writes the superblocks again, so they alone prove too little. Each start therefore puts a mark into the sector after each of the three, within a write that it made anyway, and the check needs one superblock with its mark. Commits, checkpoints and the cleaner do not write those sectors, so the check races with none of them, and no single bad block fails it.
A commit that mends an unreadable block writes all three blocks whole, and keeps the marks. A new disk that has only the marks, after a power loss in its first start, is still blank.

A mark also has the superblock's generation at that start, so a copy of the host's own file from an earlier run has the wrong one. And the superblock must count the daemon's last commit as durable, which exposes a copy from this run until the next commit.

## What is still open

In both cases the migration succeeds, and the guest is left as if its host had lost the disk a moment later: pages are errors, and none is wrong.

- **A copy of the host's own file from the same run,** written over it while the daemon runs, once the daemon has committed again. A migration's target commits often, so that is the usual course for such a copy.
- **A loss in the last 50 ms** before libvirt accepts a paused guest. [No fix can cover](954-n954-a-migration-onto-a-lost-disk.md#a-loss-after-the-last-check) the time after the last check, but that check could be later than it is.

## Test

`launch_test.LookAtTheDiskTest`, for the zeroed file. Its `test_also_after_a_later_commit` fails without the marks. Four tests in `src/journal/damage_test.cc` cover later checkpoints, one bad block, another node's disk, and the torn first start. The tester's script for the zeroed file passes. The deleted folder has only the tester's script, which keeps the source unless the folder goes after the last check.

`RunningJournal.AnEarlierCopyOfItsDiskIsNotStillThere` and `NorIsOneFromAnEarlierRunAfterACommit` fail without the two later checks, and `ItsOwnDiskIsStillThereAtEachMomentOfACommit` covers the other side.
`NorIsOneFromThisRunAfterACommit` and `LookAtTheDiskTest.test_a_loss_just_before_libvirt_accepts_a_paused_guest_ends_the_target` show what is open, and are expected to fail. In the second a script stands for QEMU.

## Cost

One read of the device for each check, some of them within the guest's downtime. Not measured.
The marks add to the disk format, and cost no further write. A host whose three marks are gone takes no migration until its daemon is restarted.

## What failed

The first fix read only a superblock. A file that was zeroed while the daemon still committed got those back, and passed.
On paper: reading the start of the journal's log. The next checkpoint moves that to bytes that were written after the loss.

For the copy from the same run, the count of durable commits was built, and stays. It fails at the next commit, which writes all that it looks at.
On paper: a mark that changes as the daemon runs. Whatever writes it also writes it onto the copy, unless it reads the old one first, which is a read before every commit, and still misses a copy that arrives in between.

For the last 50 ms, on paper: one more check when QEMU answers that libvirt has accepted the guest. That answer comes up to 50 ms after libvirt has gone on to end the source, and libvirt's step itself makes no event at which QEMU could be stopped.
So the check would kill the only guest that is left, even one with nothing swapped out. Checking more often stops QEMU for most of the time in which libvirt needs it.

The check still reads no page. It misses damage that spares a mark, and a blanked disk on which a later commit also meets an unreadable block.

## Attack

With real processes, the daemon did not vouch for a file that was deleted or cut to nothing. It answered each of 400 checks rightly while its disk was full and busy.

**Found:** it still vouched for a file that was overwritten with random bytes, since it asked only that a superblock's sector is not all zeros. That is mended: the superblock must pass its checksum.
And the script with the deleted folder still ended the source of a paused domain in four runs of five. With 0.15 s between the deletion and the end of the migration it kept the source in five of five. That fits the 50 ms between [two checks](954-n954-a-migration-onto-a-lost-disk.md), so the last one can be that much older than the target's last word.

Another tester confirmed that a file that is random, deleted or cut short now fails the check, and that 400 checks under load pass. **Found:** the daemon vouched for a file that had been overwritten with that of another cluster's host, in two runs of two, since it did not compare the superblock's label.
That is mended: a mark has a checksum of the label.

The marks were attacked with real processes, and nothing new was found. Nine wrong or damaged files were each refused at the start, and left unchanged. A disk that grew three times kept all three marks and passed 120 checks between writes, and one without marks got them at its next start.
A file that was zeroed, or overwritten with another host's, failed the check even after a later commit. An earlier copy of the host's own file passed. The tests of migrations with paged RAM pass; those under libvirt were not run.

The checks for an earlier copy were attacked for false alarms. About 10,000 checks of a good disk all passed, amid writes, kills and reboots of a real host. That they expose a copy was only read.
