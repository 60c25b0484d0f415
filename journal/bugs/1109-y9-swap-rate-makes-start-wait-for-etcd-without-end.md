# Y9: A swap rate makes a start wait for etcd without end

Found by an independent tester (a model).

## How it showed

With etcd down, a domain with its own VM and `TIERSWAP_SWAP_RATE` had neither started nor failed after 80 s.

## Cause

`GuestSettings::apply` sets the rate through etcd, and answers `unreachable`. The launcher repeats its request for as long as it gets that answer.

## Open

The fix left to try: apply the rate locally and record it later, or fail after 30 s as `TransientVms::admit` does.

## Test

`LimitsAtAStart.test_a_start_with_a_swap_rate_ends_without_etcd` in `tests/hypervisors/domain_limits_test.py` is expected to fail. It passes with its trigger left out.
