# N917: Damaged copies in unlike extents count as single

Found by a developer, while fixing [N916](916-n916-holes-between-sizes-of-extent.md). It is open in part.

## How it showed

A damaged segment was copied to the only other node, which has another size of extent, while its host was down. Both nodes served every good record, but `status` went on showing single copies, in two cases: the summary was damaged, or the first copy later read right again.

## Cause

Without a right summary, two nodes compare the bytes of their holes, which differ in size. And a block that arrived in a hole of another size has no right checksum, so it stays a hole beside a whole copy.

## Fix

Without a right summary, two nodes now compare the whole segment, in stretches of 12 KiB that begin every 4 KiB. For each they hash every version that they can serve. Any record lies within one stretch, and the size of extent plays no part.

A whole copy now replaces a damaged one of the same generation, if that arrived with holes and still has one after an attempt to mend it (`Scrub::gives_way_to`). A refilled copy must be as its owner signed it.
One that was never refilled has no signature, so the node goes by its own summary. The new copy must keep each intact slot and match its digest, and may change no other record. A liar can so forge only a slot that is damaged here, as in [N861](861-n861-a-forged-block-replaces-a-damaged-one.md).

**Open:** if both copies have a damaged summary, and the larger extent then goes bad where the smaller ones are right, one node has a wrong version that the other lacks. They count as single until their host runs.
So does a copy that reads right again, if the other was made while a record and its slot both read wrong. The other node cannot tell the whole copy from a forgery, and keeps its own.

## Test

`GoodRecordsOnUnlikeDisks.TheyCountAsCopiedBesideABadSlot`, `.AlsoIfBothThenGoBadBesideIt`, `.AndOnceTheFirstCopyReadsRightAgain` and `.OrOnceItsSummaryDoes` fail without the fix. `.NoForgeryReplacesTheirCopy` has the liar.
`.OrIfTheLargerExtentGoesBadElsewhere` and `.OrOnceARecordAndItsSlotDo` are expected to fail.

## Cost

Each check of a copy without a right summary passes over all of it three times with the quick checksum, and not only over its holes. Two such copies of different generations no longer count for each other. The replacement needs free room for that one segment.

## What failed

On paper: a checksum for each 4 KiB would end every case, but it multiplies a pool node's index.
Leaving out the records that an intact slot proves would end most of what is open. But a disk that has dropped a refill has intact former slots, which may cover a live record, so two copies could count for each other although one lacks it. The count errs on the safe side instead.

## Attack

The random script of [L14](534-l14-damaged-copies-are-never-mended.md) also ran with unlike extents, and lost no record. It found the second open case, which counted as single before the fix too. The checks against a liar were only read, and unlike extents were not run on real processes.
