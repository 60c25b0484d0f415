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

A partner without etcd still believed the first daemon, although the successor's heartbeats reached it, with the later incarnation. It now takes that from any message of the node, on both paths.

**A partner that has heard neither etcd nor the successor cannot know.** To it, and to a host without etcd, the move looks like an outage of etcd, through which puts must go on. So the move itself needs an order.
A pool node's record in etcd names its machine, and a start on another is refused without `pool-node --take-over`, whose help states this risk. That also stops the former machine from taking the node back at its next start.
A record of an earlier release names no machine, so the first start of this one is not checked.

## Test

`ReplacedPoolNode.APeerTakesNoSegmentFromItsFirstDaemon` failed without the fix. `RepairCountsNoCopyOfItsFirstDaemon` checks the repair. `NorWhileItIsCutFromTheSecond` was the expected failure. `NorIfTheHostCarriesThePut` has the other way, and `IsNotConfusedWithOneThatRebootsBehindACutLink` the honest case.
`NorWhileItIsCutFromEtcdToo` and `NorIfTheHostCarriesItToAPartnerWithoutEtcd` failed without the successor's word. `PoolNodeMove` has the order.

## Cost

The first puts from a node that has just restarted may take one more round trip. Protocol 7 has two more fields.
A pool node that reboots with another host name, machine id or runtime folder needs the order once, as a host does. A clone that agrees in all three is not asked for it.

## What failed

These were rejected on paper.

- Naming the first node's address in each put. The partner has the member's address from etcd too, so it would learn nothing more.
- Having third nodes pass the news on. One stolen key could then shut any node out, unless each start were signed, and a partner that is cut from all of them would remain.
