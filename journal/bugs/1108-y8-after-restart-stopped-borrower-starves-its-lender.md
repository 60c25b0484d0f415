# Y8: After a restart, a stopped borrower starves its lender

Found by an independent tester (a model).

## How it showed

A guest that was entitled to 2 MiB held over 9. It was stopped with SIGSTOP, and the daemon restarted. Its lender, entitled to 12 MiB, worked on 10 for 20 s and never held over 9.

## Cause

Only a guest's own thread can attach it again, so nothing is evicted from a stopped one. Meanwhile `MemoryBudget::total` holds the others to what they had.

## Open

The fix left to try: raise the budget in force, up to the capacity, for members below their entitlement. A full host also needs the guest's descriptors without its help, from `pidfd_getfd` or systemd's store.

## Test

`StoppedGuest.test_a_lender_gets_its_memory_back` in `tests/memory/stopped_guest_test.py` is expected to fail. It passes with its trigger left out.
