# Y8: After a restart, a stopped borrower starves its lender

Found by an independent tester (a model).

## How it showed

A guest that was entitled to 2 MiB held over 9. It was stopped with SIGSTOP, and the daemon restarted. Its lender, entitled to 12 MiB, worked on 10 for 20 s and never held over 9.

## Cause

Only a guest's own thread can attach it again, so nothing is evicted from a stopped one. Meanwhile `MemoryBudget::total` holds the others to what they had.

## Fix

After 5 s, the others get as much of their entitlements as the host has room for beside [the stopped guest's limit](1106-y6-exited-guests-use-up-the-budget.md). The published budget rises by that much first.

## What is open

On a host at its cap or its `memory`, the lender still waits until the borrower continues or ends. The fix left to try: take the guest's descriptors without its help, with `pidfd_getfd` or from systemd's store, and page it without a connection.

## Test

`StoppedGuest.test_a_lender_gets_its_memory_back` fails without the fix. `test_a_lender_gets_its_memory_back_on_a_full_host` is expected to fail.
