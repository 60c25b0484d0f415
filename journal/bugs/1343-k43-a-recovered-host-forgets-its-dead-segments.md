# K43: A recovered host forgets which segments were dead

Found by [the simulator's mixed seeds](../490-the-ledger-under-60000-seeds.md), and listed as W2.

## How it showed

A host recovered without its disk, restarted, and stayed idle. A pool node that then came back with that host's dead segments kept them. In a full pool, second copies waited for that room.

## Cause

Until its first change, a recovered host deletes only the segments that were dead in the catalog that it recovered from. It kept that catalog's horizon only in memory.

## Fix

The horizon is now journalled with the start's state, and kept until the next recovery.

## Test

`RareWait.AnIdleRecoveredHostStillKnowsItsDeadSegmentsAfterARestart` failed without the fix.

## Cost

Disk 8 has a new field. Segments that die after the recovery still wait for the first change, as in [Z17](1217-z17-a-rebooted-host-keeps-dead-segments.md).
