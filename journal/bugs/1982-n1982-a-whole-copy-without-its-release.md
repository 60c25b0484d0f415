# N1982: A whole copy that missed its release is not mended from a packed one

Found by an independent tester (a model) of the pool's fixes, on real processes, with the pages' host down. It came with the fix for X17.

## How it showed

Its holes spread to new copies, a drain stalled, and `status` advised `pool rm --force`, although every page read right (2 runs of 2).

## Cause

The partner lacks the dead records, and `Packer::pack` leaves none out without a release.

## Open

Not tried yet: fetch the partner's release. X17's fix stays, since without it such pages got no second copy at all.

## Test

`PackedDamage.AWholeCopyWithoutAReleaseIsMendedFromAPackedOne` is expected to fail.
