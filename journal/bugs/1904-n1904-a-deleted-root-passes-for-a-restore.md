# N1904: Deleting a damaged root passes for a restore

Found by an independent tester (a model) of the promises, on real processes.

## How it showed

A host rebooted beside its damaged record in etcd. After the runbook's `etcdctl del`, it went on waiting, and said that etcd was restored (3 runs of 3). `trust-disk` ended the wait with every page right. 0.2.0 does the same.

## Cause

The deleted record held the host's last roll call, and a start took a missing one for a restore.

## Fix

The host now says that etcd has lost its record, and the runbook says that the order follows.

The order itself stays. While the witnesses are out of reach, the root alone records a write, and it alone says who they are. So its loss hides as much as a restore does, for which Spin finds a stale page without `ORDER_AFTER_A_RESTORE`.

## Test

`DeletedRoot.IsNotCalledARestore` fails without the fix, and also follows the order, with the disk and without it.

## Cost

None. A host with an empty disk still speaks of a restore if its cluster has ever had one, since it cannot tell which came last.
