# N913: A second drain waits for a catalog that never comes

Found by the simulator's random seeds.

## How it showed

In one of 750 seeds with `--mixed`. etcd forgot the end of a drain, and that node lost its disk together with another. Its second drain waited for good for "a new catalog" from a host that was well. No page was lost.

## Cause

After a joint loss, a node leaves only once each host has written a catalog that names its new incarnation. A host that had seen the node leave no longer spoke to it, and so never learnt that number.

## Fix

While etcd lists such a node as draining, the host reads from etcd the incarnation in which the node admitted the loss, and names that in a new catalog. The host still stores nothing on the node.

## Test

`SecondDrain.EndsAfterAJointLossAlthoughTheHostHasDroppedTheNode` fails without the fix. The seed passes with it.

## Cost

One more call to etcd each time that such a host reads the members, until the second drain ends.

## What failed

Nothing.

## Attack

Only read. Nothing was found.
