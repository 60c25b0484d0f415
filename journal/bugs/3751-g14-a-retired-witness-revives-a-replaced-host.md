# G14: A retired witness revives a replaced host

Found by an independent tester (a model). [K21's fix](1321-k21-a-cold-start-stops-swap-disks-in-a-small-pool.md) had foreseen it.

## How it showed

In a pool of two, a host and one node were cut off together. The node was retired by force, and the host was moved without `keys revoke`. etcd was then restored, and reached only those two. The replaced machine answered 64 of 64 reads with old pages.

## Cause

One witness of a pool of two ends a roll call, because a successor fences both. But it cannot fence one that has been retired.

With an external etcd it took less, as Spin showed in an instance that had never been searched (`RIVALS=1 ERA=3`). If a backup from after the cut is restored unannounced, the former machine can notice nothing, and etcd alone renews its lease. It takes no retired node. And if that restore comes while the successor waits out the lease, the lease never ends.

## Fix

- `--take-over` needs a new key whenever the pool cannot fence the former machine: there is none, or a witness has left without a bequest.
- One witness of two is enough only after a cold start of the cluster's own etcd, which is the case that K21 was about.
- With an external etcd, a host that has a swap disk and no lease makes a roll call before etcd counts (`LAPSED_LEASE_NEEDS_THE_POOL`).
- A start whose epoch etcd has forgotten begins again (`START_KEEPS_ITS_EPOCH`).

Demanding a new key for every move was rejected on paper. It would break moves that are safe, and do nothing for an external etcd.

## Test

`RetiredWitness` and `SilentRestore` in `lab/sim/run/two_machines_test.cc`. Spin fails without either new rule.

## Cost

After a restore, a host in a pool of two needs both nodes. With an external etcd, the swap disks of a daemon that restarts wait for a majority of its witnesses, where etcd used to be enough.

## What is left

By reading: the move is to a clone with a current disk, so that nobody orders it, and etcd goes back by a cold start on old disks. The retired witness then still ends the roll call. Only giving up K21's fix would close that. A majority of retired witnesses that still run can renew a lease by themselves, which is what `pool rm --force` rules out by calling a node dead for good.
