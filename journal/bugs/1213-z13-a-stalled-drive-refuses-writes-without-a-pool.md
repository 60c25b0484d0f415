# Z13: A stalled drive has writes refused on a host without its pool

Found by an independent tester (a model), on real processes.

## How it showed

The host's drive stalls for 15 s, and it has no pool or the pool is down. Nine or ten of 20 writes got ENOSPC, with 6 of 16 MiB in use. All fitted once the drive was back.

## Cause

`Cleaner::cleaning_loop` starts the timeout whenever nothing can be demoted, before it has tried to clean.

## Fix

The write timeout stands still while the host's drive is slow to finish a sync, or a mover's read of an extent (`NoProgressTimer::wait_for_drive`). It does so for the last 32 such accesses.

The same mistake was in `Refiller::make_gaps_final`, whose 300 ms included a commit. A host with slower commits never refilled a segment. Each record now has its own 300 ms.

## Test

These fail without the fix: `StalledDrive.RefusesNoWriteThatFitsTheGapsWhileThePoolIsDown`, `NorIfOnlyItsReadsStall`, `NorIfEachAccessTakesLessThanTheTimeout` and `SlowDrive.LetsAFullPoolBeRefilled`. The tester's script now passes.

## Cost

A host that is really full, and has a slow drive, refuses later by the time of up to 32 accesses.

## What failed

On paper: counting every access that is under way as progress. Commits that give no room can keep a slow drive busy for good, and a full host would then never answer. `SlowDrive.AFullHostStillRefuses` guards against that.
