# X22: A start ignores a restore that is announced while it waits for the pool

Found by an independent tester (a model).

## How it showed

As [X21](1021-x21-a-start-ignores-a-restore.md), but the pool was paused, and the announcement came after the wait for the lease. The host waited for two pool nodes, and then served 64 of 64 pages stale.

## Cause and fix

Those of X21. One more look at the era after the lease's wait would have missed this case, so the watch covers everything between the verdict and the first root.

## Test

`NewEraDuringAStart.ARestoreNeedsAnOrder` with "two pool nodes", and `RestoreDuringAStart.NeedsAnOrderUntilTheFirstRootIsWritten`. On processes, `tests/recovery/late_restore_test.py`. All fail without the fix.

## Cost

None beyond X21's.
