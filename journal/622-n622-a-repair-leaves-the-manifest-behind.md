# N622: A repair leaves the manifest behind

## How it showed

By reading, and then in a script. A VM is removed while its host cannot reach one of three pool nodes, and the host then goes down. A second node goes down, and after the repair the third loses its disk.
etcd is restored, and the host loses its disk. The VM was back, although its removal had succeeded.

## Cause

A repair hands the catalogs over, and a recovery then goes on without the absent node. But [manifests](512-w12-a-removed-vm-returns.md) were copied only after a start, a loss or a change of members.

## Fix

A node also copies its peers' counters and manifests whenever a peer falls silent or returns. A hand-over comes ten seconds later.

One variant is left, which was only read: the node that the host cannot reach was already cut off from the absent one before the removal, and so sees no change. A hand-over that carries the manifest would close it.

## Test

`RemovedVm.ARepairPassesTheRemovalOnToANodeThatTheHostCouldNotReach` failed without the fix.

## Cost

One call from each node to each other, when a node falls silent or returns.

## What failed

Nothing.

## Attack

Not attacked yet.
