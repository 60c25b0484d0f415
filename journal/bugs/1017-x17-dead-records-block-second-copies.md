# X17: A stopped host's dead records block second copies

Found by an independent tester (a model) of the pool. Open.

## How it showed

A host freed 44% of its pages and stopped. One of three pool nodes died. About 70 MiB stayed on one copy, although two copies of all live pages needed 208 of 256 MiB.
The next lost disk took about a quarter of another host's pages. Nobody overbooked.

## Cause

Nodes keep and copy whole segments. Only the owner reclaims dead records, and in a roomy pool it waits until half of its bytes are dead.

## Test

`DeadRecords.OfAStoppedHostGiveWayToSecondCopies` is expected to fail.
