# N1956: A domain's late swap rate undoes a later change

Found by an independent tester (a model) of the pager's fixes, on real processes. It is new since 0.2.0.

## How it showed

A domain with `TIERSWAP_SWAP_RATE` started while etcd was paused. A scheduler's change of that rate was confirmed as etcd continued, and the domain's own rate then replaced it.

## Cause

The fix for Y9 sets the domain's rate once etcd is back, by a request that can queue behind the scheduler's.

## Open

Not tried yet: make that request only if the rate is still the one that the start found.

## Test

`pending_rate_test` is expected to fail. It is a race.
