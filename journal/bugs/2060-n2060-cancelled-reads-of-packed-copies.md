# N2060: Cancelled reads of packed copies hold up the live ones

Suspected by an independent tester (a model) of the pool's fixes, from reading.

## How it showed

In the simulator, a read of a packed copy on a slow disk waited behind 200 reads that nobody wanted any more.

## Cause

A connection's thread left every read of a packed copy to the node's loop, whose queue drops nothing. So the fix of [N1515](1515-n1515-cancelled-pool-reads-hold-up-live-ones.md) did not apply.

## Fix

That special case is gone: the thread reads a packed copy like any other.

## Test

`PackedReads.ThatNobodyAwaitsDoNotHoldUpALaterOne`.

## Cost

Each such read copies the list of omissions.
