# N876: A host without a pool never sweeps its tombstones

Found by an independent tester of the operator's tools.

## How it showed

After 23,882 removals the host had used up its 8 MiB in etcd. `vm add` and `vm rm` then failed, while `status` was healthy (P23, P24). No page was lost.

## Cause

A sweep first waited for the pool to store a catalog, which never happens without a pool.

## Fix

A host that has `has_pool = false` and knows no pool node does not wait for that. No catalog lists its VMs.

## Test

`HostWithoutPool.SweepsItsTombstones` fails without the fix.

## Cost

None.

## What failed

Nothing.

## Attack

On real processes, a host without a pool swept 401 tombstones down to 256. It was then started on a disk from before the first removal, and that VM did not return. Nothing was found.
