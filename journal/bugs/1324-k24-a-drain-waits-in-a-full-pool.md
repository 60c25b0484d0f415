# K24: A drain waits for room although a like node has joined

Found by [the simulator's mixed seeds](../490-the-ledger-under-60000-seeds.md).

## How it showed

Two hosts that overbook fill three nodes of 1.5 MiB. A fourth joins, and one drains. In one run it kept its last 76 KiB, while two of the others had no room and the new one had 12 KiB.

## Cause

The staying nodes fill up before the drain ends. A drain may already use half of each reserve, but on nodes this small that is 44 KiB, and the segments have 53 to 69 KiB.
In the six seeds of twelve that stuck, every staying node was within 12 KiB of all that it may grant, or beyond it. A node also grants about 30 KiB less when it is full than when it is empty.

## Fix

Open. None was built. Giving a drain the rest of the reserve was rejected on paper: a full pool could then compact nothing, and would never get room again.

## Test

`StuckSpace.ADrainOfAFullPoolEndsOnceALikeNodeHasJoined` is expected to fail. Its script failed with 9 of 30 seeds, so the test plays up to 40. It passed when two nodes joined.
