# Y9: A swap rate makes a start wait for etcd without end

Found by an independent tester (a model).

## How it showed

With etcd down, a domain with its own VM and `TIERSWAP_SWAP_RATE` had neither started nor failed after 80 s.

## Cause

`GuestSettings::apply` sets the rate through etcd, and answers `unreachable`. The launcher repeats its request for as long as it gets that answer.

## Fix

The rate is set without etcd. A first fix left it pending until etcd was back, which caused [N1956](1956-n1956-a-late-rate-undoes-a-change.md).

## Test

`LimitsAtAStart.test_a_start_with_a_swap_rate_ends_without_etcd` was the expected failure. It now also waits for the rate.

## Cost

See N1956.
