# N1534: `status` advises a `pool rm` that refuses

Found by an independent tester (a model) of the fixes to the operator's tools.

## How it showed

A drain waited for a page that was bad in both copies. `status` said that `pool rm --force` gives it up. That command refused, and advised the drain, in two runs of two.

## Cause

Since [N1503](1503-n1503-pool-rm-takes-copies-of-zeros-for-good.md), only a stopped node can be retired at the cost of a page. The advice was not changed with it.

## Fix

`status` says to stop the node first. Before that, it says to bring back a node that is down or has a failed disk, which may have the good copy.

## Test

`FailedPoolDisk.LeavesADrainWithAdviceThatWorks` reads the advice and follows it. It fails without the fix.

## Cost

None.
