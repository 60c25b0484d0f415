# L22: A wrong secret is recorded

Found by the outside review.

## How it showed

A host loses its disk and is given the wrong secret, while etcd is restored from before the host was added. It recorded that secret's check value on its disk, served with it, and then refused the right one.

## Cause

With no check value in etcd, the host took its own for the first. It did so before it had asked the pool anything.

## Fix

The host records nothing until it has heard the pool. If neither its disk nor etcd has a check value and the pool has [manifests](512-w12-a-removed-vm-returns.md) of this host, its secret must open one of them.
A pool node is not believed against the disk or etcd, so it cannot stop a host that either of them knows.

## Test

`HostStart.ThePoolExposesAWrongSecretThatEtcdHasForgotten` failed without the fix. The review's `wrong_secret_is_recorded.py` passes.

## Cost

One more read of etcd at a host's first start.

## What failed

Nothing.

## Attack

Only read, and the test was rerun. The check is as good as the manifests that a start hears, so it shared [N620](620-n620-a-drained-node-passes-for-a-member.md), [N621](621-n621-new-nodes-pass-for-the-pool.md) and [N622](622-n622-a-repair-leaves-the-manifest-behind.md). Nothing else was found.
