# Z13: A stalled drive has writes refused on a host without its pool

Found by an independent tester (a model), on real processes.

## How it showed

The host's drive stalls for 15 s, and it has no pool or the pool is down. Nine or ten of 20 writes got ENOSPC, with 6 of 16 MiB in use. All fitted once the drive was back.

## Cause

`Cleaner::cleaning_loop` starts the timeout whenever nothing can be demoted, before it has tried to clean.

## Fix

Open. None was tried. Count a commit or a read that is under way as progress.

## Test

`StalledDrive.RefusesNoWriteThatFitsTheGapsWhileThePoolIsDown` is expected to fail. In the simulator it failed with all of 24 seeds, and passed without the stall.
