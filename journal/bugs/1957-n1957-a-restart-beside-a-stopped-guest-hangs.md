# N1957: A guest that restarts beside a stopped one gets no memory

Found by an independent tester (a model) of the pager's fixes, on real processes. 0.2.0 has it too.

## How it showed

A guest was stopped, its daemon restarted, and the host's cap was lowered to what that guest held. A neighbour then restarted. It was admitted, and got no page in 20 s (3 runs of 3).

## Cause

`Reservation::check` admits whatever a guest has just had, without counting what absent guests withhold. This is what is left of Y7.

## Fix

Once the stopped guests' limits are known, the others always get their minimums. The published budget rises first, if it must. To refuse the restart would have left a domain shut off.

## Test

`ShrunkenGuest.test_a_guest_that_restarts_under_a_lower_cap_gets_memory_or_is_refused` was the expected failure.

## Cost

Such a host stays above its cap by those minimums until the stopped guest continues.
