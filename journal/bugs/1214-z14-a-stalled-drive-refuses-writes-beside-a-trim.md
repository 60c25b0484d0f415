# Z14: A stalled drive has writes refused beside another VM's trim

Found by an independent tester (a model), on real processes.

## How it showed

The host's drive stalls for 15 s, while one VM trims and two write. Four of 40 writes got ENOSPC, beside a healthy and empty pool.

## Cause

The stalled commit keeps the trimmed pages busy. The demoter finds nothing to move, and `Demoter::note_failed_move` counts that as a failure.

## Fix

Open. None was tried. Count a commit that is under way as progress.

## Test

`StalledDrive.RefusesNoWriteBesideAnotherVmsTrim` is expected to fail. In the simulator it failed with all of 24 seeds, and passed without the stall.
