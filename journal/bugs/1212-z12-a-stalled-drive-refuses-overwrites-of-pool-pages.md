# Z12: A stalled drive has overwrites of pool pages refused

Found by an independent tester (a model), on real processes.

## How it showed

The host's drive stalls for 15 s. Five or six of 30 writes got ENOSPC, beside a healthy pool and with 1 of 32 MiB in use.

## Cause

Uncommitted drops fill the list of 768. `Ledger::await_reach` takes that for a failure of the pool, which starts the write's timeout.

## Fix

Open. None was tried. Count a commit that is under way as progress.

## Test

`StalledDrive.RefusesNoOverwriteOfAPoolPage` is expected to fail. In the simulator it failed with all of 24 seeds, and passed without the stall.
