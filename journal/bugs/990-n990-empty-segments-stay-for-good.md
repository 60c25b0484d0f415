# N990: Empty segments stay for good after a catalog without a third record

Found by the simulator, with fresh seeds.

## How it showed

In seed 32000392 a host restarted while etcd did not answer, in a pool of two. All of its VMs were removed later, but two empty segments kept their room in the pool.
One of them was damaged, which had nothing to do with it. No page was lost, and the next start of the host would have freed the room.

## Cause

The fix of [N617](617-n617-a-moment-old-disk-beside-an-empty-one.md) brought it in. A host retires the segments that a catalog's update shows to be empty, once that catalog counts. After a failure it forgets them,
since the next update starts from the same base, and so names them again. But if the two nodes have stored the catalog and only its third record is missing, the next update starts from that catalog.
An empty segment never changes again, so no later difference named it.

## Fix

In that case the empty segments are marked as changed, so the next update names them. Nothing else is forgotten after a failure: the slots that are yet to be omitted have a list of their own.

## Test

`ThirdRecord.EmptySegmentsAreReclaimedAlthoughTheirCatalogGotNone` fails without the fix. That seed and seed 300, which ended in the same way, pass with the fix applied to the commits at which they failed.

## Cost

While no third record can be made, each attempt at a catalog lists the empty segments again.

## What failed

Nothing.

## Attack

On real processes, in a pool of two, an independent tester freed one of two VMs, and restarted the host and a pool node without etcd. Once etcd was back the room was reclaimed.
The other VM read right throughout, and both read right after new writes and the loss of the host's disk. Nothing was left in the pool after their removal. The test fails without the fix. Nothing was found.
