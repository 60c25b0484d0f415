# L5: A pool disk that hangs, or fails every read, counts as a copy

Found by the outside review.

## How it showed

An outside review made one pool disk hang, or fail every read, while its daemon lived on. For a minute nothing was repaired and `status` was healthy. The loss of a second disk then cost pages.

## Cause

A heartbeat touches no disk, so the node stayed reachable and its copies counted. And the scrub took a block for mended once it had written it.

## Fix

`DiskWatch` probes the disk every second, and knows how long the oldest read and the commit have been open. While the disk has failed, the node answers as a starting one does: it serves what it can read, and nothing else.
That reuses what peers and hosts already do about a node that is down, and deletes nothing. `status` reports `POOL_DISK_FAILED`. A mended block is read back.

Stopping the daemon, as after a failed write, would be simpler. But a disk whose syncs hang may still be readable, and may have a last copy.

## Test

`FailedDisk.*` has hung reads, hung syncs, failing reads, a disk that works again, and one that is only slow. `Scrubbing.ABlockThatStaysBadWhenRewrittenGetsAnotherCopy` has the read-back.
All but the slow one failed without the fix. The review's `hung_pool_disk_keeps_one_copy.py` now loses no page, with and without `eio`.

## Cost

One small read a second on each node, and one more for each mended block. Repair begins 20 s after a hang, or 13 s after reads began to fail.
The pool node's status has a new field.

## What failed

Marking the failed reads as those of a starting node, so that hosts wait. A recovering host then never offered `discard-pages` (`Recovery.ARecoveryWaitsForSegmentsThatNoNodeCanReadJustNow`). Reads are answered as before.

## Attack

Three attacks broke it, and are mended. Each test failed before.

- **The kernel's cache answered the probe.** On ext4 over a loop device that had lost all of its sectors, an idle node stayed healthy. The probe now reads with direct I/O where the file system has it (`MountTest.test_a_dead_pool_disk_is_noticed_although_the_kernel_has_its_file_in_memory`).
- **A disk whose reads each take 10 to 20 s was never replaced,** since each fault ended before the peers had waited their 10 s. Such a fault now lasts until a probe succeeds in time (`FailedDisk.OneWhoseReadsAllEndTooLateIsReplaced`).
- **Nor was one that failed for 9 s of every 10.5.** A disk that fails again within a minute now counts only once it has worked for 15 s, and takes no writes meanwhile (`FailedDisk.OneThatKeepsFailingAndRecoveringIsReplaced`).

A hung sync on an idle node was run too. It is not noticed until the node must write, but its copies can be read, and it passes them on when its partner dies (`FailedDisk.AnIdleOneWhoseSyncsHangStillGivesItsLastCopies`).

Without `nvm_direct` the cache still answered the scrub, and the read-back of a mended block. That is mended as [N761](761-n761-the-cache-hides-a-bad-block.md).

On a node with fewer than eight segments the probe also tries unused space, for which a file system may answer without the device. Such a node may then seem healthy, but the scrub finds its segments unreadable, and they get other copies.
