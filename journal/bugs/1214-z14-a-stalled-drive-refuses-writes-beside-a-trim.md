# Z14: A stalled drive has writes refused beside another VM's trim

Found by an independent tester (a model), on real processes.

## How it showed

The host's drive stalls for 15 s, while one VM trims and two write. Four of 40 writes got ENOSPC, beside a healthy and empty pool.

## Cause

The stalled commit keeps the trimmed pages busy. The demoter finds nothing to move, and `Demoter::note_failed_move` counts that as a failure.

## Fix

That of [Z13](1213-z13-a-stalled-drive-refuses-writes-without-a-pool.md): the timeout stands still while the drive is at work.

## Test

`StalledDrive.RefusesNoWriteBesideAnotherVmsTrim` fails without the fix. The tester's script now passes.

## Cost

As for Z13.
