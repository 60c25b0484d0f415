# N672: Invented hosts fill a pool node's journal

## How it showed

In the simulator, a caller with one pool node's key named tens of thousands of hosts that do not exist, each with an epoch. The peer, on a disk of 2 MiB, ran out of room for its journal and stopped.

## Cause

A pool node keeps a fence for every host that a peer names. Nothing bounds their number, nor checks that there is room. Only the retirement of each such host would erase them.

## Fix

Open. No fix has been tried. A limit on room alone would still let the thief take all of a node's space for good. The fix belongs with [S2](552-s2-one-pool-key-harms-any-host.md): a node should keep nothing for a host without that host's signature.

## Test

`InventedHosts.StopNoPoolNode` is expected to fail.

## Cost

None so far.

## What failed

Nothing.

## Attack

Not attacked yet.
