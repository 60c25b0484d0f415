# B10: The API answers `not_found` for a VM that exists

Found by the outside review.

## How it showed

A `PATCH` of a guest's weight, for a VM whose guest was not running, gave `not_found`. The API promises that this means that there is no such VM.

## Cause

The missing guest had the same error code as a missing VM.

## Fix

The answer is `conflict`.

## Test

`api_test.Scheduler.test_limits_for_a_guest_that_does_not_run_do_not_deny_its_vm`, which fails without the fix. The review's script `patch_says_vm_is_gone` no longer sees the bug.

## Cost

None.

## What failed

Nothing.

## Attack

Read only: the sources of `not_found` in the host's daemon. No break was found.
