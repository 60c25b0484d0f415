# N612: An incarnation that only a host heard is issued again

Found by a reviewer who attacked another fix.

## How it showed

In a script, while attacking [W11](511-w11-an-incarnation-is-issued-twice.md). A pool node reboots while it is cut off from its peers, and the host writes its new incarnation into catalogs. The node loses its disk, etcd is restored, and the pool heals.
Much later that node, another and the host lose their disks together. The host recovered from an old catalog, where it must wait.

## Cause

No peer knew the higher incarnation, so none refused the lower one. The old catalog then seemed to be later than the joint loss.

## Fix

A host learns a node's incarnation only once that node has caught up and has heard its peers, which have then heard it.

## Test

`PoolWitness.AnIncarnationThatOnlyTheHostHeardDoesNotHideALaterJointLoss` fails without the fix.

## Cost

After a joint loss, a catalog ends the doubt only if it is written after the two nodes have caught up.

## What failed

Nothing.

## Attack

Read only: a node names its incarnation in no credit while it is catching up or has an open gap, which includes a node that only lacks room. Nothing was found.
