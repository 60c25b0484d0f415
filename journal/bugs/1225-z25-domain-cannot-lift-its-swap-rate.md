# Z25: A domain cannot lift its swap rate

Found by an independent tester (a model).

## How it showed

A domain with its own VM booted with a rate of 1 MiB, and then with `TIERSWAP_SWAP_RATE=0`. It stayed at 1 MiB a second.

## Cause

`GuestSettings::apply` takes a rate of zero for one that was not named.

## Fix

A rate that the domain names is set, also if it is zero. A domain that names none still leaves its VM's rate alone.

## Test

`LimitsAtAStart.test_a_swap_rate_of_zero_lifts_the_limit` in `tests/hypervisors/domain_limits_test.py` fails without the fix. The tester's script passes.

## Cost

None.
