# Y6: Beside a stopped guest, each guest that exits takes its memory with it

Found by an independent tester (a model).

## How it showed

On a host of 56 MiB, a guest of 8 MiB was stopped with SIGSTOP and the daemon restarted. A guest of 16 MiB then started and exited three times. Its fourth start was admitted, and got no page.

## Cause

`MemoryBudget` takes a leaving member's limit out of its allowance. The budget in force never falls while any guest is absent, and each start raises it, until it has reached the host's capacity.

## Fix

The daemon notes each guest's limit in that guest's lock file, so the next daemon knows the most that an absent guest holds. Once absent guests have had 5 s to return, the budget in force is their limits plus the others' entitlements, within the host's capacity. So it falls again when a guest exits.

If 0.2.0 was the guest's last daemon, all of its VM's size counts.

## Test

`StoppedGuest.test_guests_that_exit_give_their_memory_back` fails without the fix.

## Cost

Two system calls for each change of a guest's limit.
