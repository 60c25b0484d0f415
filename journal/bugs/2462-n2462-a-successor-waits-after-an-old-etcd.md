# N2462: A moved host without a pool waits for an order after etcd has gone back

Found by an independent review (a model) of the second fix for [K8](1308-k8-an-old-etcd-renews-a-replaced-hosts-lease.md).

## How it showed

A host without a pool is moved. It loses etcd for 60 s, and etcd returns on disks from before the move. Release 0.3.0 served again by itself. Now the swap disks wait for `trust-disk`. Nothing is lost.

## Cause

The daemon sees that etcd has gone back, and its lease has lapsed. It may have had a successor of its own, which etcd has forgotten too (`ORDER_FOR_A_FORGOTTEN_SET`).

## Why it stays

[An ordered move](2461-n2461-a-move-revokes-the-former-key.md) would have revoked this daemon's key, so the rule could go for that case. But a clone takes a host without an order, and the daemon cannot tell whether one has. Without the rule, the replaced machine would then serve old pages after etcd has gone back by any time. A wait is the lesser harm.

## Test

Since 0.5.0 that wait follows every cold start, and is a stated cost. `MoveThatEtcdForgets.TheSuccessorHasTimeToSpeakUp` demands it, and then the way out.
