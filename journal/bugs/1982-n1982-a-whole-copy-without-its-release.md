# N1982: A whole copy that missed its release is not mended from a packed one

Found by an independent tester (a model) of the pool's fixes, on real processes, with the pages' host down. It came with the fix for X17.

## How it showed

Its holes spread to new copies, a drain stalled, and `status` advised `pool rm --force`, although every page read right (2 runs of 2).

## Cause

The partner lacks the dead records, and `Packer::pack` leaves none out without a release.

## Fix

Holders pass releases to each other. A replica query can say how many slots the caller's release needs, and a peer whose own needs fewer sends that. The caller checks the host's signature.
A node asks about a damaged copy before it tries to pack it, and about all segments of stopped hosts from time to time, since the other holder may be the next to fail.

## Test

`PackedDamage.AWholeCopyWithoutAReleaseIsMendedFromAPackedOne` was the expected failure. `.ANodeThatRepairsHaveFilledStillLearnsARelease` adds a full node, and `MissedRelease` has a lost partner and forgeries. The tester's script now passes.

## Cost

Protocol 7 has two more fields. While a host is stopped, each node asks its peers about up to 1,024 of its segments a second, and rests for 5 s after each pass.
