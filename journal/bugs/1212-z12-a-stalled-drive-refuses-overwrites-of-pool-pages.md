# Z12: A stalled drive has overwrites of pool pages refused

Found by an independent tester (a model), on real processes.

## How it showed

The host's drive stalls for 15 s. Five or six of 30 writes got ENOSPC, beside a healthy pool and with 1 of 32 MiB in use.

## Cause

Uncommitted drops fill the list of 768. `Ledger::await_reach` takes that for a failure of the pool, which starts the write's timeout.

## Fix

The timeout stands still while a slow drive is at work, as that of a write that waits for room does. The first fix had a rule of its own for drops that await their commit.

## Test

`StalledDrive.RefusesNoOverwriteOfAPoolPage` fails without the fix. The tester's script now passes.

## Cost

None.
