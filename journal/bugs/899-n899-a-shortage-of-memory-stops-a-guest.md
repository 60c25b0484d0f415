# N899: A moment without memory stops a guest

Found by an independent tester who read the code.

## How it showed

With `UFFDIO_COPY` made to fail with ENOMEM for a moment, the daemon stopped the guest, although no page was lost. That breaks P55. The kernel may answer so when the machine or the guest's cgroup is short of memory.

## Cause

Every failure to install a page was final.

## Fix

For ENOMEM the daemon logs that the guest waits, and hangs up, as at its limit on threads. The guest attaches again, and the next pager takes over as after a crash.

## Test

`memory_guest_test.MemoryGuestTest.test_it_waits_while_the_kernel_has_no_memory_for_a_page` fails without the fix. It injects the error; no real shortage was tried.

## Cost

Each try is a whole attachment, which takes longer for a large guest.

## What failed

Nothing was built and discarded. To sleep and try again within the call would hold up every VM of the host.

## Attack

A real daemon was run with one install in 20, and one in 300, failing with ENOMEM, some after a partial copy. Four threads made 370,000 checked reads among stores and frees. No page was wrong, and the guest neither hung nor was stopped. The test fails with the former build. No real shortage was tried.
