# Y13: A refused reload locks every hypervisor out

Found by an independent tester (a model) of reloads and the runbook.

## How it showed

The old daemon served on, and `status` showed no problem. But new guests got "Permission denied", and a QEMU that had to connect to its swap disk again hung.

## Cause

As in [Y12](1112-y12-a-restart-closes-the-socket-folder.md), but no new daemon came to open the folder again.

## Fix

That of Y12.

## Test

Those of Y12. The tester's script now passes.

## Cost

None.
