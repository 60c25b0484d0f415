# N1954: One bad byte in a start mark fails migrations

Found by an independent tester (a model) of the pager's fixes, on real processes. It is new since 0.2.0.

## How it showed

A byte of the last numbered start mark went bad between two migrations. The next failed with "has lost writes", although none was lost (2 runs of 2). That lasts until the daemon restarts.

## Cause

`RunningMarks` allowed for a bad mark only at its very first write.

## Fix

Each write numbers two marks, at the two ends of an extent, and either will do. That also mends [N2080](2080-n2080-an-unreadable-start-mark-hides-a-loss.md).

## Test

`RestartedTarget.test_one_bad_byte_in_a_start_mark_is_no_loss` and `RunningMarks.TakeNoBadBlockForALoss` failed before the fix.

## Cost

One more block for each sync while a guest arrives. Damage to both marks of a pair still passes for a loss.

## What failed

On paper: looking at both marks whenever a watch begins anew. A mark can also go bad during a watch.
