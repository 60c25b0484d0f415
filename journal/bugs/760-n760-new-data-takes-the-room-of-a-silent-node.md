# N760: New data takes the room for a silent node's copies

Found by a developer who followed up a suspicion of the outside review.

## How it showed

An outside review read that for 10 s after a node is lost, new data may take the room for its second copies. In a test with three nodes it did, and those segments stayed single for good.

## Cause

A node reported its segments as due for a copy only once their partner was absent.

## Fix

It reports them from the partner's first silence, unless another node still reaches that partner. The copying still waits for 10 s.

The review also noted that a node keeps free the larger of the unused reservations and the missing copies, not their sum. That costs no copy, since a repair may use reservations as a last resort.
A pool that has lost a node may be too small for both, and its room then goes to second copies first, as promised. The sum would count a host's missing copies twice, because its reservation covers them too.

## Test

`RepairingAFullPool.NewDataLeavesRoomForCopiesFromTheFirstSilence` failed without the fix. Its second round has a reservation, and shows that the copies get their room then too.

## Cost

In a pool that is too full to replace a node, moves to the pool now wait through a short outage of that node too.
The shares of that room follow the last heartbeats, so a burst of puts in those 10 s can be turned away until the next one, although the copies would fit elsewhere.

## What failed

Nothing.

## Attack

Run: each node of a pool that is too full to replace it is down in turn, for 4 s in every 7, beside writes with a timeout of 10 s. None was refused (`ShortOutagesInAFullPool.NoWriteIsRefused`).
A timeout that is shorter than the outage would end in a refusal there; that was only read.

No room was kept for a partner that died behind a cut link. That is mended as [N862](862-n862-no-room-is-kept-for-a-partner-that-was-vouched-for.md).
