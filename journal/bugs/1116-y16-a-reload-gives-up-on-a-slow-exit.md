# Y16: A reload gives up while the kernel is still freeing the old daemon's memory

Found by an independent tester (a model) of reloads and the runbook.

## How it showed

A daemon with a DRAM tier of 4 GiB shared a core with 15 busy processes. The reload killed it, and after 3 s ended with "in use by process N".

## Cause

The kernel frees a process's memory before its locks. The 3 s are meant for a daemon that was started by mistake.

## Fix

A reload waits on the old daemon's pidfd, without a limit, before it takes the lock.

## Test

`handover_test.Handover.test_a_reload_of_a_daemon_that_takes_long_to_end` holds the old daemon in its exit for 6 s. It fails without the fix. The tester's script now passes.

## Cost

None was measured.
