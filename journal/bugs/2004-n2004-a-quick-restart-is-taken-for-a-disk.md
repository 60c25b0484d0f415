# N2004: A guest that restarts at once is told that its VM is a swap disk

Found by CI on a loaded machine. The fix for [Z21](1221-z21-minimum-that-does-not-fit-is-dropped.md) caused it, and no release has it.

## How it showed

In `command_line_test`, a second QEMU was refused just after a new VM's first had quit.

## Cause

The launch server had begun to refuse such starts itself, since a guest that it let through would have had no limits. It took any VM that was in use, and not yet recorded as memory, for a disk. Both can be true for a moment after a short-lived guest has gone.

## Fix

Only a disk's client or its pages make a VM a disk. A start also waits 5 s for the VM's last user to go.

## Test

`BriefObstacle.test_a_start_waits_for_a_guest_that_is_exiting` failed before the fix.

## Cost

A start on a VM that really is in use fails 5 s later.
