# Z1: Two domains cannot restart together under a low cap

Found by an independent tester (a model).

## How it showed

Two domains with minimums of 36 MiB ran under a cap of 60. Both ended, and started again. The second was refused.

## Cause

`Reservation::set` forgets every guest that has just ended whenever any reservation grows, also when a guest only takes back its own.

## Open

The fix left to try: forget them only when a reservation grows beyond what its guest has just had.

## Test

`DomainRestart.test_two_restart_together_under_a_low_cap` in `tests/hypervisors/domain_restart_test.py` is expected to fail. It passes with its trigger left out.
