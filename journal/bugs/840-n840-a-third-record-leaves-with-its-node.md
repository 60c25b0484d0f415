# N840: A third record leaves with its node

Found by a reviewer who attacked another fix.

## How it showed

In a script, while attacking [N617](617-n617-a-moment-old-disk-beside-an-empty-one.md). One of three pool nodes finishes its drain. Before the other two have read that in etcd, they store a catalog, and leave its third record with that node.
One of them loses its disk, and the other goes back by a moment. Both count as caught up without the catalog, so a recovery would serve stale pages. etcd was in reach all the time.

## Cause

Any peer's answer counted as a third record, though nobody asks a node that has left.

## Fix

A node that drains still takes the record, and is still awaited. But its answer says that it is leaving, by carrying its report unasked, and then does not count. etcd or another node must have the record too.

## Test

`DrainedWitness.TakesNoThirdRecordWithIt` fails without the fix.

## Cost

While a node of a pool of three or four drains, a catalog may take a read and a write in etcd.

## What failed

Going by the roster's word that the node drains. An empty node leaves within milliseconds of the order, before its peers have read it.

## Attack

Run: a record that was taken before the drain began is not passed on. That matters also while both nodes of the pair run, if they do not reach etcd ([N893](893-n893-an-earlier-third-record-leaves.md)). With etcd in reach, 20 seeds found nothing.
Read: the unasked report does no harm to a caller that did not want it, and with etcd down a draining node holds a catalog up no longer than an absent one.
