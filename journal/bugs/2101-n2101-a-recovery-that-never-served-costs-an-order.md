# N2101: A recovery that never served costs an order

Found by the simulator's seed 3012230.

## How it showed

A host was killed over its first change since a start, which only its disk had. It started on an empty disk by mistake, and got its own back 0.3 s into the recovery.
It then waited for `trust-disk`, saying that it had "since served from a copy of this disk with other last writes". Nothing had served, and nothing is lost.

## Cause

This is what remains of [K23](1323-k23-a-returning-disk-needs-an-order-for-its-own-write.md). A recovery says in its first head that it only stands in for the host's last run. This one had committed, and so had raised the rollback marker, but had recorded no head.
The marker alone cannot tell it from a copy that lacks the write, and that has served on an order before it reached etcd.

## Open

Left to try: noting in the marker which run a recovery stands in for. That changes the marker's layout.

## Test

`RareWait.ADiskWithAnUnrecordedFirstWriteComesBackDuringARecovery` is expected to fail.
