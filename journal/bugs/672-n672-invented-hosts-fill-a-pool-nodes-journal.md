# N672: Invented hosts fill a pool node's journal

Found by a reviewer who attacked another fix.

## How it showed

In the simulator, a caller with one pool node's key named tens of thousands of hosts that do not exist, each with an epoch. The peer, on a disk of 2 MiB, ran out of room for its journal and stopped.

## Cause

A pool node keeps a fence for every host that a peer names. Nothing bounds their number, nor checks that there is room. Only the retirement of each such host would erase them.

## Fix

A node keeps a fence, a catalog, a counter, a manifest or a reservation on a peer's word only with a signature of that host ([S2](552-s2-one-pool-key-harms-any-host.md)).
It takes each host only once from a peer's list, and a member only with that member's signature.

## Test

`InventedHosts.StopNoPoolNode`, which was the expected failure, and `InventedHosts.GetNoReservationOnANodeThatCatchesUp`. Both fail without the fix.

## Cost

That of S2.

## What failed

Nothing. A peer can still send copies of segments under invented names. They take free room like any other, and stop no node.

## Attack

Read only. Each path that makes a fence, a catalog, a counter, a manifest or a reservation on a peer's word checks a signature first. No break was found.
