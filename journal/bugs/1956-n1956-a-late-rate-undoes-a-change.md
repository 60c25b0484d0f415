# N1956: A domain's late swap rate undoes a later change

Found by an independent tester (a model) of the pager's fixes, on real processes. It is new since 0.2.0.

## How it showed

A domain with `TIERSWAP_SWAP_RATE` started while etcd was paused. A scheduler's change of that rate was confirmed as etcd continued, and the domain's own rate then replaced it.

## Cause

The fix for Y9 sets the domain's rate once etcd is back, by a request that can queue behind the scheduler's.

## Fix

A start commits the rate to the host's journal, and etcd gets it with the next copy of the list of VMs. So the rate holds from the guest's first instant, and nothing is left to set later.

## Test

`pending_rate_test` was the expected failure.

## Cost

If neither etcd nor the pool is in reach, and the disk is lost before one is, the VM gets its former rate back.
