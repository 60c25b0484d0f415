# N844: A host uses a pool that its config denies

Found by a reviewer who attacked another fix.

## How it showed

By reading, while attacking [W8](508-w8-a-recovery-from-no-pool.md), and then in a script. A pool is added to a cluster that had none, and a host's config still says `has_pool = false`. The host uses the pool.
Then etcd is emptied, the pool is down, and the host loses its disk. It starts afresh, and acknowledges writes. When the pool returns, it stops as if it had been replaced. In one of two runs it then took its disk for an old one, and lost those writes.

## Cause

The setting took away the wait for a forgotten pool, but not the use of one.

## Fix

With that setting a host joins no pool, unless its disk lists one or the pool has its manifest. It warns in its log, and `tierswap pool add` says what to do.

## Test

`HostWithoutPool.LosesNoPageWhenAPoolThatEtcdHadForgottenReturns` fails without the fix. The other two tests of `HostWithoutPool` show that a host uses the pool once the setting is gone, and still recovers from one that it has used.

## Cost

When a cluster gets its first pool, each host needs a change of its config and a restart. Until then it has only its own NVM, as before. `status` does not say so.

## What failed

On paper: stopping such a host. `pool add` would then stop every guest's swapping.

## Attack

Run: such a host still starts after both pool disks are replaced, and after the loss of its own disk, whose page is then an error.
Also run: with an old disk and a restored etcd it serves a stale page, although the pool is up. Only etcd records its commits now, so this is the rollback whose evidence is lost too, as in a cluster without a pool. It is a further cost of the fix.
Read: a host that is given the setting after it has used a pool still has no protection from an emptied etcd.
