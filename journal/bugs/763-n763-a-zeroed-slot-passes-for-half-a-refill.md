# N763: A slot that damage has zeroed passes for half a refill

Found by a reviewer who attacked another fix.

## How it showed

An attack on [L14](534-l14-damaged-copies-are-never-mended.md) read it, and a script then lost a page. A copy was left in the middle of a refill, and damage had turned a live record's slot in it into zeros.
That record was misread for a while, and was bad in the later copy too. The host dropped the half-refilled copy, which had the only good record.

## Cause

The host took every slot of zeros for one that the refill had yet to write.

## Fix

A refill that was cut short leaves zeros in place of the record too. So the copy is dropped only if every live record without a slot in it reads as zeros there, and no change is waiting on the segment.

## Test

`HalfRefilledCopy.ItStaysAlsoIfDamageHasTurnedThatRecordsSlotIntoZeros` lost the page without the fix.

## Cost

One more read for each lost record before such a copy is dropped.

## What failed

Nothing.

## Attack

Only read, and nothing was found. The records to be checked can come from a remembered search of the page tables, which lacks pages that were departing then ([L14](534-l14-damaged-copies-are-never-mended.md)).
Such a page came with the latest refill, so the half-refilled copy does not have it.
