# Y8: After a restart, a stopped borrower starves its lender

Found by an independent tester (a model).

## How it showed

A guest that was entitled to 2 MiB held over 9. It was stopped with SIGSTOP, and the daemon restarted. Its lender, entitled to 12 MiB, worked on 10 for 20 s and never held over 9.

## Cause

Only a guest's own thread can attach it again, so nothing is evicted from a stopped one. Meanwhile `MemoryBudget::total` holds the others to what they had.

## Fix

After 5 s, the others get as much of their entitlements as the host has room for beside [the stopped guest's limit](1106-y6-exited-guests-use-up-the-budget.md). The published budget rises by that much first.

If the host has no such room, the daemon attaches the guest itself. The last daemon has noted the guest's hello and the inodes of its descriptors, and this one takes those with `pidfd_getfd`. It pages the guest over a socket pair until the guest connects or ends. An order to stop, which could not reach the guest, kills it instead. A guest in a frozen cgroup of version 2 counts as stopped too.

A guest that is being unpaged is left alone. It may find a release among its unread notices, and would then read an evicted page as zeros.

## Test

`StoppedGuest.test_a_lender_gets_its_memory_back` fails without the first part. `test_a_lender_gets_its_memory_back_on_a_full_host` was the expected failure. `stand_in_test` checks the guest's pages afterwards, and that they are freed if it is killed. `OldKernel.test_a_process_in_a_frozen_cgroup_counts_as_stopped` checks only that a frozen process is recognised.

## What is open

The daemon needs the right to trace the guest, as root has. Without it, or if a daemon of 0.2.0 was the last to page the guest, the lender still waits. So it does beside a guest that version 1 of cgroups has frozen, which could not be killed. `StoppedNeighbour.test_it_shrinks_without_a_note_of_its_hello` is expected to fail.

On paper, the descriptors could be found by their names. But 0.2.0 does not note that it is unpaging a guest, so that guest could have a release among its unread notices. An evicted page would then read as zeros, so the wait stays.

## What failed

The first version also stood in for a guest that runs but cannot reach its socket. `sharing_test` expects no cap to come into force beside such a one, and failed.
