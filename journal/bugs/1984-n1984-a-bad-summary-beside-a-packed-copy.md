# N1984: A whole copy's last block is not mended from a packed one

Found by an independent tester (a model) of the pool's fixes, on real processes, with the pages' host down. It came with the fix for X17.

## How it showed

As [N1982](1982-n1982-a-whole-copy-without-its-release.md), but the node had its release (4 runs of 4).

## Cause

From reading and the simulator: the bad block holds both dead records and the summary of a segment that was never refilled, so nothing vouches for the mended bytes.

## Fix

The demand for a right block checksum is gone, since two copies that are packed differently can never meet it. Each slot has its own checksum and a digest of its record.
So a node keeps every slot that is intact, and takes only the others from its peers. Such a slot must begin where the record before it ends, and one that fits the node's own record comes first.

## Test

`PackedDamage.TheLastRecordOfAWholeCopyIsMendedFromAPackedOne` was the expected failure.

## Cost

A damaged slot passes its 16-bit checksum once in 65,536 times, and packing would then keep it. Its host would still refuse it by its tag, and use the other copy's.
A peer that lies can forge only a slot that is damaged here, as it could before by forging a block's checksum ([N861](861-n861-a-forged-block-replaces-a-damaged-one.md)).
