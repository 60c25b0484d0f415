# N1861: A replaced pool daemon's copy counts for a put

Found by a reviewer (a model) of the checks, who put a dropped test back.

## How it showed

In the simulator, a pool node was started on another machine while its first daemon ran on without etcd. Five seconds after the second had caught up, a peer still took a segment from the first, and the put succeeded. Within 30 s, repair gave it two copies on current daemons.

## Cause

A partner does not compare the sender's incarnation with the latest that it has heard. Release 0.1.0 did.

## Fix

A put or refill names its sender's run. If that is not the run which the partner knows, the partner greets the member at its registered address, and takes the put only if that very run answers.

That left a partner which reaches no daemon at that address, and a put that the host carries to both nodes. So a node's version now also has its incarnation and boot id, and each node compares those with the peer's record in etcd, which it reads every second anyway.
A daemon that would halt if it saw that record counts as down, and no put rests on it. The last record counts, not the highest, so a restore of etcd shuts out no daemon for longer than it takes to write its record again.

**What is left:** a partner that has reached neither etcd nor the successor since the replacement, and a replaced daemon of 0.2.0. Repair then makes the second copy within its usual time.

## Test

`ReplacedPoolNode.APeerTakesNoSegmentFromItsFirstDaemon` failed without the fix. `RepairCountsNoCopyOfItsFirstDaemon` checks the repair. `NorWhileItIsCutFromTheSecond` was the expected failure. `NorIfTheHostCarriesThePut` has the other way, and `IsNotConfusedWithOneThatRebootsBehindACutLink` the honest case.
`NorWhileItIsCutFromEtcdToo` shows what is left, as an expected failure.

## Cost

The first puts from a node that has just restarted may take one more round trip. Protocol 7 has two more fields.
