# N1861: A replaced pool daemon's copy counts for a put

Found by a reviewer (a model) of the checks, who put a dropped test back.

## How it showed

In the simulator, a pool node was started on another machine while its first daemon ran on without etcd. Five seconds after the second had caught up, a peer still took a segment from the first, and the put succeeded. Within 30 s, repair gave it two copies on current daemons.

## Cause

A partner does not compare the sender's incarnation with the latest that it has heard. Release 0.1.0 did.

## Fix

A put or refill names its sender's run. If that is not the run which the partner knows, the partner greets the member at its registered address, and takes the put only if that very run answers. So no incarnations are compared, which a restore of etcd can issue twice.

While the partner reaches no daemon at that address, it cannot tell the first daemon from a restarted one behind a cut link, and takes the put as before. Repair then makes the second copy within its usual time.

## Test

`ReplacedPoolNode.APeerTakesNoSegmentFromItsFirstDaemon` failed without the fix. `RepairCountsNoCopyOfItsFirstDaemon` checks the repair. `NorWhileItIsCutFromTheSecond` shows what is left, as an expected failure.

## Cost

The first puts from a node that has just restarted may take one more round trip.
