# N893: A third record from before a drain leaves with its node

Found by a reviewer who attacked another fix.

## How it showed

In a script, while attacking [N840](840-n840-a-third-record-leaves-with-its-node.md). Two of three pool nodes reach the third, but not etcd. They store a catalog, and the third takes its record. Then that node is drained, and leaves. One of the two loses its disk, and the other goes back to before the catalog.
Both count as caught up without the catalog. By reading, a recovery would then serve stale pages. Without the drain the old disk was exposed in each of 20 seeds, and so it was when the two reached etcd.

## Cause

A draining node passes on the terms that it has witnessed, but not the counters. The two have told each other, which is no third record.

## Fix

Before it leaves, a node takes every higher catalog from its peers, and hands those over with its own. A hand-over counts only with a third record, and the leaving node's does not count.
So every catalog for which it kept a record, a node's counter or a host's floor, gets a new pair and a new record.

Each catalog is on two nodes, so one peer may be absent, unless it has yet to replace a partner that was retired. All others must answer, and must not be catching up themselves.

## Test

`DrainedWitness.NorOneFromBeforeItsDrain` and `DrainedWitness.NorOneOfANodeThatIsAbsent` fail without the fix.

## Cost

A drain does not end while two other nodes are away or catching up, and waits 10 s for one that has just fallen silent. Nor does it end while the nodes that stay can make no third record. `status` says which it waits for.
At its end it moves the newest catalog of every host, not only those that the node had.

## What failed

On paper: waiting until etcd or the staying nodes have each counter that the node has on record. etcd lags behind a node that has died, so one dead node could hold up every drain. And it would not cover the floors.

## Attack

Run on real processes, in pools of three and four: the node with a catalog's third record, a counter or a floor, was drained, while both disks of the pair went back and the host's was lost.
The drain did not end while the pair was down or cut off from etcd, and did end afterwards. The host then waited for an operator, and served no stale page. The absent peer and the retired partner were only read. Nothing was found.
