# B7: `status` says healthy while a host's disk hangs

Found by the outside review.

## How it showed

A swap disk's write waited for 40 s on a sync that did not end, and `status` had no warning. Nor had it while each write took a second.

## Cause

A swap disk's writes counted towards its stall only while they waited for room, and any wait counted only once it had ended.

## Fix

Once a sync has lasted for 5 s, every VM of the host is reported as STALLED for want of host speed. A swap disk's writes also count towards that while commits take 0.5 s or more.

## Test

`SlowDisk.*` in `lab/sim/run/slow_disk_test.cc`. Both fail without the fix. `hung_disk_is_healthy.py` passes.

## Cost

None.

## What failed

Nothing was built and discarded.

## Attack

Run: the tests and the review's script, which pass. Read, not shown: a disk whose reads hang while its syncs end is still reported only once a read ends, and a host with no VM reports nothing.
