# N956: A daemon that is short of descriptors stops guests

Found by an independent tester of the clients and connectors.

## How it showed

A daemon was restarted under a lower limit on open files. It stopped paged guests that had lost no page, and then freed their pages.

## Cause

Every error but `unreachable` stops a guest that attaches again. A missing eventfd was reported as `io`, a file in `/proc` that could not be opened as a wrong userfaultfd, and so was a mapping that failed.

## Fix

In each of those cases the guest waits, and tries again.

## Test

`process_limits_test.ProcessLimitTest.test_a_guest_waits_for_a_daemon_that_is_short_of_descriptors` fails without the fix. The tester's script passes. No test makes the mapping fail.

## Cost

None.

## What failed

Nothing.

## Attack

The first script was run again with real guests, and passes. The rest, including the mapping that fails, was only read. Nothing was found.
