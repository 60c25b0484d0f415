# W12: A removed VM returns

Found by the outside review.

## How it showed

A VM is removed. Then etcd is restored from a backup that lists it, and its host loses its disk. The VM was back at its old URI, with its pages if the pool had been down during the removal.

## Cause

Only the host's journal and etcd knew of a removal. The pool learnt at most that the pages were gone, and the command did not wait even for that.

## Fix

A host now keeps a *manifest* on a majority of the pool nodes, which copy it among themselves with the commit counters. It lists the host's VMs, and says up to which admission that list is complete.
Each VM's record has the number of its admission. A recovery leaves out a VM that etcd lists and the highest manifest shows to be removed. So the manifest does not grow with the removals, and a backup may be of any age.

The manifest is sealed with the host's secret. A pool node cannot make one up, and an old one shows no VM as removed that is not.

`vm rm` succeeds only once a majority has the manifest. Otherwise the VM is still removed from its host, but the command fails and asks to be repeated. Until then the VM's record stays in etcd, marked as removed,
and the host answers a repeated removal with `unavailable` and not with `not_found`.

No more is possible without the pool. If the host's disk and etcd's last writes are both lost before the pool has heard, every surviving byte is as if the command had never been given.

## Test

`RemovedVm.*`. Three of them failed without the fix; the other two guard what it must not break. `Manifest.OnlyWhatTheHostHasSealedOpens` tries forgeries, and `vm_removal_test.WithoutThePool` repeats the real command.

The review's `removed_vm_returns.py reachable` passes. Without that argument the script no longer fits: it expects `vm rm` to succeed while the pool is down. `RemovedVm.ARemovalIsNotReportedDoneUntilThePoolHasIt` is its port.

## Cost

A removal takes one more round trip and sync in the pool. Without a majority of the pool it fails after 3 s, and no other host can take the name meanwhile. A host may have 8,000 VMs, so that a manifest has a bound.
There are new fields in the disk format, the protocol and the registry.

## What failed

Nothing.

## Attack

A script brought a removed VM back: [N622](622-n622-a-repair-leaves-the-manifest-behind.md), which is fixed. The port of the review's case was compared with its script, and is as strict.

Only read: a manifest from an earlier run whose incarnation was issued again. The nodes that have it also have that run's fence, so the later run steps down and takes a higher incarnation. Nothing was found there.
