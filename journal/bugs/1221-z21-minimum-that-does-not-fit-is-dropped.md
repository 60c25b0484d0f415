# Z21: A minimum that does not fit is dropped

Found by an independent tester (a model).

## How it showed

Under a cap of 72 MiB, a second domain with `TIERSWAP_MIN=48MiB` started with a minimum of 6 MiB, and without its maximum and weight.

## Cause

The guest attaches with the default minimum. `GuestSettings::try_apply` sets the named limits afterwards, and only logs a refusal.

## Fix

Before it answers the launcher, the host leaves the guest's limits in a file beside the memory socket. The guest is admitted with them, or refused. The loop that set them afterwards is gone. That holds for limits that follow a migration, a restore or a DIMM too.

## Test

`LimitsAtAStart.test_a_minimum_that_does_not_fit_is_not_dropped` was the expected failure.

## Cost

A start or a migration whose minimum does not fit now fails.
