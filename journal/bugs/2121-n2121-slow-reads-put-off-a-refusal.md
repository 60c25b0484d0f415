# N2121: Slow reads put a refusal off for ever

Found by an independent tester (a model) of the pool's fixes, on real processes. It came with the fix for Z13.

## How it showed

A host and its pool were full, and each read of the host's drive took 300 ms. A write got no answer in 150 s. Release 0.2.0 refused it after 10 s.

## Cause

A trace showed that the host reads its extents without a pause, on all four threads. From reading: `NoProgressTimer::note_access` prolongs the last access whenever the oldest open one began before the last tick. So reads that overlap count as one, and the bound of 32 never applies.

## Fix

A new access is counted whenever the start of the oldest one changes.

## Test

`FullHost.test_refuses_on_a_drive_that_reads_slowly` fails without the fix.

## Cost

None.
