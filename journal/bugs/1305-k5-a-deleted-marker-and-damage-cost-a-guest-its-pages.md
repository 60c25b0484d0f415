# K5: A deleted marker and one bad bit cost a running guest all of its pages

Found by an independent tester (a model) of the promises: see [journal 485](../485-an-outside-check-after-the-work-on-speed.md).

## How it showed

A daemon was killed within 50 ms of a swap-out, one bit of that commit went bad, and the rollback marker was deleted. The guest was stopped, and its 2,000 intact pages were freed.

## Cause

Until its seal, only the marker proved that such a commit had been synced. Without it the damage passed for a tear, the commit was dropped, and the disk no longer matched the guest's claim.

## Fix

A commit with a memory guest's swap-out is sealed before it is acknowledged, as in 0.1.0.

## Test

`tests/memory/damaged_swap_out_test.py` fails at c7a19e5d.

## Cost

A second sync for each such commit, for which any swap disk's write in the same commit waits too. Its effect on stall was not measured with this change.

## What failed

On paper: keeping an unsealed commit with bad data if only memory guests wrote it. A real tear would then turn an acknowledged version into an error, and a commit that has lost its frames would still be dropped.
