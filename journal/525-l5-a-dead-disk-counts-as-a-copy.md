# L5: A pool disk that hangs, or fails every read, counts as a copy

## How it showed

An outside review made one pool disk hang, or fail every read, while its daemon lived on. For a minute nothing was repaired and `status` was healthy. The loss of a second disk then cost pages.

## Cause

A heartbeat touches no disk, so the node stayed reachable and its copies counted. And the scrub took a block for mended once it had written it.

## Fix

`DiskWatch` probes the disk every second, and knows how long the oldest read and the commit have been open. While the disk has failed, the node answers as a starting one does: it serves what it can read, and nothing else.
That reuses what peers and hosts already do about a node that is down, and deletes nothing. `status` reports `POOL_DISK_FAILED`. A mended block is read back.

Stopping the daemon, as after a failed write, would be simpler. But a disk whose syncs hang may still be readable, and may have a last copy.

Without `nvm_direct`, the kernel's cache may answer a probe or a read-back. The failure is then seen at the first reads that reach the device.

## Test

`FailedDisk.*` has hung reads, hung syncs, failing reads, a disk that works again, and one that is only slow. `Scrubbing.ABlockThatStaysBadWhenRewrittenGetsAnotherCopy` has the read-back.
All but the slow one failed without the fix. The review's `hung_pool_disk_keeps_one_copy.py` now loses no page, with and without `eio`.

## Cost

One small read a second on each node, and one more for each mended block. Repair begins 20 s after a hang, or 13 s after reads began to fail.
The pool node's status has a new field.

## What failed

Marking the failed reads as those of a starting node, so that hosts wait. A recovering host then never offered `discard-pages` (`Recovery.ARecoveryWaitsForSegmentsThatNoNodeCanReadJustNow`). Reads are answered as before.

## Attack

Not attacked yet.
