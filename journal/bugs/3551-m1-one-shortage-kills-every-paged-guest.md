# M1: One shortage kills every paged guest

Found by an independent tester (a model).

## How it showed

Four busy guests ran on a machine with room for three. Linux killed all four, and sometimes panicked. Unpaged, one died.

## Cause

Linux never reaps shared memory, and the daemon holds each guest's memfd. It closed that only once the guest's threads had returned from `UFFDIO_COPY`, where they waited for a page. So a kill freed nothing, and Linux took the next victim.

## Fix

One thread of the daemon, the reaper, empties the file of any guest that is dying. It wakes when a process exits, and every 20 ms asks `process_mrelease`, which accepts only a process that is bound to exit. It allocates nothing, has run its code once beforehand, and outranks the fault threads. A hang-up is never enough, since that guest may attach again.

It stops as soon as an ordinary thread is about to close the file. So a mass exit is still freed in parallel, and not at real-time priority.

## What failed

In a study, a punch at the victim's exit alone still lost four of four: the victim gets no core while fault threads spin in the allocator. A thread for each guest worked, at three descriptors each.

## Test

`ReapedRamTest`, and `tests.kernels.shortage.RunningOut`.

## Cost, and what is left

One system call for each guest, 50 times a second. A victim that exits within those 20 ms can still race the reaper, and a stopped daemon holds the RAM until its watchdog fires.
