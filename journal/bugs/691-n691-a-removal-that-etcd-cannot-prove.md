# N691: A removed VM returns although etcd took part in its removal

Found by the simulator's random seeds.

## How it showed

Seed 585 of the simulator. A VM was removed, and within a second the host got back a disk from before that, and lost its rollback marker. Most pool nodes lost their disks too. The host served the VM again.

## Cause

The removal's commit was recorded only in the pool, and etcd hears of a commit up to a second later. For a write, [no evidence survives that](504-w4-a-slightly-old-disk.md#what-no-fix-can-cover). But a removal needs etcd anyway.

## Fix

A host records its commit counter in etcd before it erases a removed VM's record, and so before the removal succeeds.

## Test

`RemovedVm.EtcdExposesAnOldDiskWhenThePoolsDisksAreLostToo` scripts that seed's history, and fails without the fix. The seed itself runs differently since.

## Cost

One more read and write of etcd for each `vm rm`. Without etcd, removing a VM that a host does not have gives `unavailable` and not `not_found`.

## What failed

At first this was taken for the case that no fix can cover. An independent review pointed out that etcd's tombstone had survived.

## Attack

An independent reader found that a repeated removal went round the fix: the host said that it had no such VM once the pool alone had heard. That answer now needs etcd too, which `RemovedVm.ARepeatedRemovalIsNotReportedDoneUntilEtcdHasItsCommit` shows. The reader found no new hang or halt.
