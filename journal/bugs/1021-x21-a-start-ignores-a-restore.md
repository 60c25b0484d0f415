# X21: A start ignores a restore that is announced during its wait

Found by an independent tester (a model) of etcd.

## How it showed

Only etcd had recorded some writes. It and the host rebooted on old disks, and the operator ran `announce-restore` while the host waited out the lease. The host served 33 s later, and 64 of 64 pages were stale.

## Cause

The start last looked at the era before that wait. Afterwards the new era met the rule for a running host, for which an answer of the witnesses is enough. That shows that there is no successor, but not that the disk is current.

## Fix

Until it has written its first root, a start writes none in another era. It reads the era every 500 ms, and on a new one it cancels what it is doing and begins again in the same process. Orders that it had been given lapse.

The second verdict had the gap of [X15](1015-x15-a-restart-skips-the-catch-up.md): the disk's counter was by then above every head, so a later backup that proved the disk old would only have led to an offer of `trust-disk`. A disk with an unfinished start is now old if the root has a later change.

`ledger.pml` has the late announcement as `ERA=4`, and serves a stale page without `START_STAYS_IN_ITS_ERA`. Applied to every kind of era, that rule hid the need for `FENCE_ON_TWO` in its instance. So the other instances still let a start go on, and search all that they did before.

## Test

`NewEraDuringAStart` and `RestoreDuringAStart` in `lab/sim/run/interrupted_start_test.cc` begin an era in each wait of a reboot. Eight of their cases fail without the fix.

## Cost

A cold start of etcd during a host's start also makes it begin again, with another 33 s and the need for every pool node. Beginning again only after a restore was considered. But an etcd on old disks may forget a successor's epoch and renew the former machine's lease, and without a pool nothing else would stop that.

A restore that is announced after the host has begun to serve still comes too late for it.
