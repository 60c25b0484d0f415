# Y6: Beside a stopped guest, each guest that exits takes its memory with it

Found by an independent tester (a model).

## How it showed

On a host of 56 MiB, a guest of 8 MiB was stopped with SIGSTOP and the daemon restarted. A guest of 16 MiB then started and exited three times. Its fourth start was admitted, and got no page.

## Cause

`MemoryBudget` takes a leaving member's limit out of its allowance. The budget in force never falls while any guest is absent, and each start raises it, until it has reached the host's capacity.

## Open

The fix left to try: let an `Absentee` carry the limit that its guest had, and take that off the budget in force when its lock is released.

## Test

`StoppedGuest.test_guests_that_exit_give_their_memory_back` in `tests/memory/stopped_guest_test.py` is expected to fail. It passes with its trigger left out.
