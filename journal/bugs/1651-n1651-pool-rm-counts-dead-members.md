# N1651: `pool rm` counts dead members among the two that must remain

A lead from an independent tester (a model) of the pool.

## How it showed

In the simulator, one node of three was dead. `pool rm --force` then retired one of the two that worked, which left each page with one copy.

## Cause

The command counted the members in etcd, whether or not they ran.

## Fix

A node that works is retired only if two staying nodes answer, and their disks have not failed. A dead node, or one whose disk has failed, can be retired as before.

## Test

`RemainingNodes.ADeadOneCannotReplaceOneThatWorks` and `NorCanOneWhoseDiskHasFailed` fail without the fix.

## Cost

The operator must first bring a node back, or add one.
