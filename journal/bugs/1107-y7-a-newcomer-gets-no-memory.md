# Y7: Beside a stopped guest, a full host admits a guest and gives it nothing

Found by an independent tester (a model).

## How it showed

A guest that filled the host's cap was stopped with SIGSTOP, and the daemon restarted. A new guest was admitted, and could not write half of its minimum in 20 s.

## Cause

A stopped guest cannot attach again, so it counts as holding the whole budget. `Reservation::check` counts only its minimum.

## Fix

Admission counts [an absent guest's limit](1106-y6-exited-guests-use-up-the-budget.md) in place of its minimum. A newcomer that does not fit is refused, and told of the stopped guests.

## Test

`StoppedGuest.test_a_newcomer_gets_its_minimum_or_is_refused` fails without the fix.

## Cost

Just after a restart of a full host, a newcomer waits up to 5 s for the other guests to attach again.
