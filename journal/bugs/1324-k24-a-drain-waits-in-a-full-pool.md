# K24: A drain waits for room although a like node has joined

Found by [the simulator's mixed seeds](../490-the-ledger-under-60000-seeds.md).

## How it showed

Two hosts that overbook fill three nodes of 1.5 MiB. A fourth joins, and one drains. In one run it kept its last 76 KiB, while two of the others had no room and the new one had 12 KiB.

## Cause

Only seen in part. Each node that stayed could grant 1,351,680 bytes, and the draining one 1,378,560, so the same segments no longer fitted. Why that figure falls was not traced.

## Fix

Open. None was tried. Let the end of a drain use a part of the reserve, as a repair does.

## Test

`StuckSpace.ADrainOfAFullPoolEndsOnceALikeNodeHasJoined` is expected to fail. Its script failed with 9 of 30 seeds, so the test plays up to 40. It passed when two nodes joined.
