# N1554: trust-disk skips the catch-up of a disk that is known to be behind

Found by reading, and repeated in the simulator.

## How it showed

A host's disk went back to a copy that had every write, but lacked a later compaction. The rollback marker showed that. The pool was down, and an operator gave `trust-disk`. Once the pool was back, pages that had been moved read as lost. It happened both with and without etcd.

## Cause

Without etcd the order let the daemon resume, with no catch-up. Without the pool it caught up with an empty catalog. Either way its own catalog then replaced the one that listed the moved pages. The order states a risk of stale pages, but here the daemon knew that its disk was behind.

## Fix

The order is not offered for a disk that is behind. [X15](1015-x15-a-restart-skips-the-catch-up.md) had withdrawn it only for an interrupted catch-up without etcd.

## Test

`DiskThatIsBehind.TakesNoOrderThatWouldSkipTheCatchUp` loses a page in both cases without the fix.

## Cost

Such a host waits until etcd answers, and until enough pool nodes answer or are retired.
