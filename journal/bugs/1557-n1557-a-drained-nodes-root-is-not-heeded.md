# N1557: A recovery does not heed the root that a drained node has seen

Found by an independent tester (a model) of the fixes for K2 and K4.

## How it showed

One of four pool nodes had drained, and ran on. A host overwrote a pool page as it lost the pool, so only etcd had the drop. The host then lost its drive, the pool restarted, and etcd had a cold start on an older disk.
The host served the old page, in three runs of three, although the drained node had shown it the forgotten root. 0.2.0 did so too.

## Cause

A drained node's heads could only show that the disk was old. A member's could also show that etcd had forgotten a catalog or a set of witnesses.

## Fix

Both go through the same code.

## Test

`Verdict.SoDoesADropThatADrainedNodeHasSeen` fails without the fix. The tester's script passes.

## Cost

That host waits for an order, as it does if a member shows the root.
