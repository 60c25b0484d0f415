# Y7: Beside a stopped guest, a full host admits a guest and gives it nothing

Found by an independent tester (a model).

## How it showed

A guest that filled the host's cap was stopped with SIGSTOP, and the daemon restarted. A new guest was admitted, and could not write half of its minimum in 20 s.

## Cause

A stopped guest cannot attach again, so it counts as holding the whole budget. `Reservation::check` counts only its minimum.

## Open

The fix left to try: refuse a newcomer whose minimum exceeds what the members, and the capacity beyond the budget in force, can give.

## Test

`StoppedGuest.test_a_newcomer_gets_its_minimum_or_is_refused` in `tests/memory/stopped_guest_test.py` is expected to fail. It passes with its trigger left out.
