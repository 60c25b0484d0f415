# Z40: The advice for a damaged `nvm_device` does nothing

Found by an independent tester (a model) of reloads and the runbook.

## How it showed

The log and the runbook said to empty the data folder. The daemon then refused the device again, with the same advice.

## Cause

Both were written for files. With a device, the data folder holds only a note.

## Fix

Both also say to erase the device, and give the command.

## Test

`runbook_test.GivingUpADevice` damages a device, and follows the log's advice until the host serves. It fails without the fix. The tester's script now passes.

## Cost

None.
