# N1861: A replaced pool daemon's copy counts for a put

Found by a reviewer (a model) of the checks, who put a dropped test back.

## How it showed

In the simulator, a pool node was started on another machine while its first daemon ran on without etcd. Five seconds after the second had caught up, a peer still took a segment from the first, and the put succeeded. Within 30 s, repair gave it two copies on current daemons.

## Cause

A partner does not compare the sender's incarnation with the latest that it has heard. Release 0.1.0 did.

## Fix

Open, and not tried. A node should refuse a put from an earlier incarnation of its partner, except that a restore of etcd can issue incarnations again.

## Test

`ReplacedPoolNode.APeerTakesNoSegmentFromItsFirstDaemon`, which is expected to fail. `RepairCountsNoCopyOfItsFirstDaemon` checks the repair.
