# N2132: `tierswap run` outlasts its QEMU if its parent ignores SIGCHLD

Found by an independent tester (a model) of the fix for [K106](1406-k106-a-failed-run-ends-the-wrong-qemu.md). Release 0.2.0 does the same.

## How it showed

A run was started with SIGCHLD ignored, as by a manager that wants no zombies. Its QEMU quit, and the run did not end (4 runs of 4).

## Cause

An ignored signal stays so across `exec`. Linux then reaps the child itself, and sends no SIGCHLD, for which `supervise` in `cli/commands/run.cc` waits.

## Fix

`tierswap` and `tierswap-qemu` restore SIGCHLD's default action as they start.

## Test

`ignored_children_test` fails without the fix.

## Cost

QEMU no longer inherits an ignored SIGCHLD.
