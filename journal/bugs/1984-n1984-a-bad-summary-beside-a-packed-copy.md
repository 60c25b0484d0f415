# N1984: A whole copy's last block is not mended from a packed one

Found by an independent tester (a model) of the pool's fixes, on real processes, with the pages' host down. It came with the fix for X17.

## How it showed

As [N1982](1982-n1982-a-whole-copy-without-its-release.md), but the node had its release (4 runs of 4).

## Cause

From reading and the simulator: the bad block holds both dead records and the summary of a segment that was never refilled, so nothing vouches for the mended bytes.

## Open

Nothing was tried yet. X17's fix stays, since without it such pages got no second copy at all.

## Test

`PackedDamage.TheLastRecordOfAWholeCopyIsMendedFromAPackedOne` is expected to fail.
