# N2102: The pacer shares out room that is not there

Found by a developer (a model), who played the tests of overload in other random streams.

## How it showed

In 2 of 48 streams, a guest beside an overloaded pool waited for over 0.3 s. The usual longest wait is 0.14 s.

## Cause

The mistake of [K86](1386-k86-a-median-of-too-few-writes.md), in another place: the ends of open extents counted as ready room. In one trace the pacer saw 50 pages when none was left, so the guest stood still until the next segment had left.

## Fix

The rounding of open extents is taken off the ready room too.

## Test

`OverloadedPool.KeepsGuestsGoingBetweenTwoSegments` showed it in those streams, though not in its own. The longest wait in the 48 is now 0.19 s.

## Cost

Pacing begins up to 128 records earlier.
