# Z21: A minimum that does not fit is dropped

Found by an independent tester (a model).

## How it showed

Under a cap of 72 MiB, a second domain with `TIERSWAP_MIN=48MiB` started with a minimum of 6 MiB, and without its maximum and weight.

## Cause

The guest attaches with the default minimum. `GuestSettings::try_apply` sets the named limits afterwards, and only logs a refusal.

## Open

The fix left to try: give the record's limits to the endpoint, so that the guest attaches with them. That mends Z22 too.

## Test

`LimitsAtAStart.test_a_minimum_that_does_not_fit_is_not_dropped` in `tests/hypervisors/domain_limits_test.py` is expected to fail. It passes with its trigger left out.
