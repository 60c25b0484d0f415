# N1904: Deleting a damaged root passes for a restore

Found by an independent tester (a model) of the promises, on real processes.

## How it showed

A host rebooted beside its damaged record in etcd. After the runbook's `etcdctl del`, it went on waiting, and said that etcd was restored (3 runs of 3). `trust-disk` ended the wait with every page right. 0.2.0 does the same.

## Cause

From reading: the deleted record held the host's last roll call, and a start takes a missing one for a restore.

## Open

The wait may be right, but its reason and the runbook are not. Nothing was tried yet.

## Test

None in the project yet.
