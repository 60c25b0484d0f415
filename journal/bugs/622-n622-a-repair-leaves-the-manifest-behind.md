# N622: A repair leaves the manifest behind

Found by a reviewer who attacked another fix.

## How it showed

By reading, and then in a script. A VM is removed while its host cannot reach one of three pool nodes, and the host then goes down. A second node goes down, and after the repair the third loses its disk.
etcd is restored, and the host loses its disk. The VM was back, although its removal had succeeded.

## Cause

A repair hands the catalogs over, and a recovery then goes on without the absent node. But [manifests](512-w12-a-removed-vm-returns.md) were copied only after a start, a loss or a change of members.

## Fix

A node also copies its peers' counters and manifests whenever a peer falls silent or returns. A hand-over comes ten seconds later.

That left one variant: the node that the host cannot reach was already cut off from the absent one before the removal, and so sees no change. So once a member has been out of its reach for 7 s, a node also asks one peer every 2.4 s, in turn.

## Test

`RemovedVm.ARepairPassesTheRemovalOnToANodeThatTheHostCouldNotReach` failed without the fix, and `ARepairPassesTheRemovalOnToANodeThatSeesNoChange` without its second part.

## Cost

One call from each node to each other, when a node falls silent or returns, and one from each node every 2.4 s while it is silent.

## What failed

A first version asked from the first seconds on. `AMoveThatIsCopiedLateLeavesNoThirdCopy` then found a third copy in one of its 50 cases. The calls move no segment, so that is probably a race in rebalancing; it was not traced.

## Attack

Only read, with the second part. Nothing was found.
