# N1505: `pool drain` counts a failed disk as room

Found by an independent tester (a model) of the pool.

## How it showed

In a pool of three with one failed disk, `pool drain` of another node was accepted without `--force`. The drain stuck, and swap-outs were refused at under half of their quota, in three runs of three.

## Cause

The check left out nodes that did not answer, but a node with a failed disk answers.

## Fix

It leaves those out too.

## Test

`FailedPoolDisk.HasNoRoomForADrain` fails without the fix.

## Cost

None.
