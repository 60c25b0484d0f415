# N794: A second replacement drops the variant that has a record

Found by the simulator, after a change that only moved its random stream.

## How it showed

Seed 302 lost a page. Its record was on one pool node only, in a sector that read wrong for 15 s. The segment's other copies had been made meanwhile, and had a hole there.
That node then missed two refills. When the sector read right again, no node had the record.

## Cause

A copy with holes may replace one that has missed a refill ([L14](534-l14-damaged-copies-are-never-mended.md)). A bad block of the outdated copy may yet read right, so it stays as a variant.
A second replacement did the same, but kept only the block itself, which by then had the other node's wrong bytes. It released the variant.

## Fix

A copy is not replaced in that way while a block that would have to stay has a variant.

## Test

`GoodRecords.AlsoIfItMissesAnotherRefillMeanwhile` failed with each of 24 seeds without the fix, and passed with each with it. Seed 302 then passed too.

## Cost

Such an outdated copy stays until the block reads right, or its host has moved the live records. In a pool of two the later copy counts as single meanwhile, which is a part of L14.

## What failed

Nothing. Passing the variants on to the new copy would avoid the cost. It was not tried.

## Attack

The random script of [L14](534-l14-damaged-copies-are-never-mended.md) lost a record in 3 of 200 runs with this fix switched off, and in none of over 1,000 with it. The test fails with it switched off too. The case was not run on real processes.
