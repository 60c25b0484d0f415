# N1934: `tierswap run` aborts if it cannot fork

Found by a developer (a model) who read each `ensure`.

## How it showed

With `clone` failing, the command died of SIGABRT, and spoke of a broken invariant.

## Cause

The result of `fork` was checked by an `ensure`.

## Fix

It is an error, with the kernel's reason.

## Test

`every_command_ends_test.AtTheLimitOnProcesses`.

## Cost

None.
