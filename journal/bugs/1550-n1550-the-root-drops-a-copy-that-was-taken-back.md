# N1550: The root lists a drop that a catch-up has undone

Found by the test that was written for [X15](1015-x15-a-restart-skips-the-catch-up.md), in the simulator.

## How it showed

A disk came back with an unanswered overwrite of a pool page, and gave that up for the pool's copy. The disk was lost just after the start's first root. The recovery called the page lost, although two pool nodes had it and the catalog listed it.

## Cause

The overwrite had left a drop of the old version on the disk. The catch-up made that version current again, but the first root still listed the drop. The model cleared it; the code did not.

## Fix

The root leaves out a dropped version that the page again has in the pool.

## Test

`InterruptedStart.LeavesEveryPoolPageToARecovery` loses the disk after each step of the start. It lost the page at the sixth without the fix.

## Cost

One lookup for each open drop, when the root is written.
