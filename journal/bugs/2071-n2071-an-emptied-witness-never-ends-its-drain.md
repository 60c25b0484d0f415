# N2071: A witness that has lost its disk never ends its drain

Found by an independent tester (a model) of the pool, on real processes. It is new since 0.2.0.

## How it showed

A host was down. One of its witnesses started on an empty disk, and was later drained. With nothing left, it still waited for "two other pool nodes of this release" (3 runs of 3).

## Cause

The node had no head, so its bequest had none. The other nodes take no such bequest, and it waited for two of them to have it.

## Fix

It does not wait for heirs of a bequest without a head. No host would believe one, and the host counts that witness as lost either way, as it should.

## Test

`EmptiedWitness.EndsItsDrainWithoutItsHost`.

## Cost

None.
