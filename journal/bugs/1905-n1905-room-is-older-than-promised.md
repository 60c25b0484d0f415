# N1905: `room_bytes` is older than ten seconds

Found by an independent tester (a model) of the promises, on real processes.

## How it showed

With no fault, the API's figure was up to 11.6 s old (2 runs of 3, on a busy machine).

## Cause

A host renews it after ten pauses of 0.5 to 1.5 s, so 10 s is the mean and not the bound.

## Open

Not tried yet: renew by the clock.

## Test

None in the project yet.
