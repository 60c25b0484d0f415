# N2010: A start with a swap rate queues behind starts that need etcd

Found by an independent tester (a model) of the fixes to limits, on real processes. It was left of [Y9](1109-y9-swap-rate-makes-start-wait-for-etcd-without-end.md).

## How it showed

etcd was paused, and other domains were starting and ending. A domain with its own VM and `TIERSWAP_SWAP_RATE` had not started after 70 s. One without a rate took 0.2 s.

## Cause

`HostControl::set_rate_at_start` joined the host's queue of changes. Each change ahead of it took seconds to fail, and was repeated. The start lost its place after 15 s, and began again at the end.

## Fix

It skips that queue. The shard still does one thing at a time, in order of arrival, so no later change is undone.

## Test

`QueuedStarts` in `other_starts_test` failed before the fix. Its first form, with one such start among six others, passed without the fix.

## Cost

The start still waits for the change under way and the shard's own calls to etcd to fail: 6 s in the tester's case. To pass those too would publish a manifest while a VM is being added, which `make_manifest` forbids.
