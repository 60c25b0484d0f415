# N810: Two copies of a disk both count as current, and differ in a write

Found by a reviewer who attacked another fix.

## How it showed

In a simulated run that swaps at random among copies of a host's disk, against the second fix of [L4](524-l4-a-disk-that-comes-back.md).
A disk commits a write that is never answered or recorded. The host reboots on a copy that lacks only that write, and serves. Then the original comes back, and serves too.
A page that a guest had read or freed on the copy now held the unanswered write. With the copy back once more, the page was **stale** again. That breaks P11, and undoes an acknowledged free: freeing a page that is free makes no commit.

## Cause

Since every start says "unchanged since", a run on the copy no longer made the original old. A disk that is ahead of the last recorded change passed, although guests had meanwhile seen the pages without its last commits.
That is harmless after a run on an empty disk, which has no page that was being changed.

## Fix

A host that runs unchanged on a disk which it has not recovered puts its counter into its record in etcd and into its manifest, as *shown*. After a reboot it does both before it serves, and a recovery passes the counter on.
A disk that is not past that counter, and has another last change, waits for an operator. Nothing is deleted. The operator brings the other copy back, or gives `trust-disk`, and then the other copy waits.

## Test

Both tests of `ReturningDiskWithAnUnansweredWrite` read stale data without the fix. The first also restores etcd, and puts a run on an empty disk in between. The random swaps found no stale page with the fix.

## Cost

One field in a host's record and one in its manifest. A reboot waits for one more commit in the pool.
A disk waits for that order if the host has meanwhile run on a copy that lacks its last unrecorded commits, which is one from its last second. It does so even if those commits changed no page, since its counter does not say.

## What failed

Counting such a disk as old was considered. That deletes its local pages, and the copy may be gone by then.

Two narrow cases were left. The first has since been scripted and is no bug, and the second is fixed: see [N891](891-n891-an-unanswered-write-still-appears-late.md). A restart with the rollback marker waits for no other node, so it may serve before *shown* is stored, or without hearing of it.
And if a pool node that the run on the copy did not hear had recorded the unanswered write, that counts as a later change. Both take a copy that lacks only commits which were never acknowledged.

## Attack

Scripts showed two holes, which are [N891](891-n891-an-unanswered-write-still-appears-late.md): the second case under "What failed", and a copy of a recovered disk.
Run without a finding: a second power cut at about 40 moments of a reboot, with six seeds, never made the host's own disk wait. Read: a full pool does not refuse the manifest that a reboot now awaits. The restart with the rollback marker was scripted later, and held.
