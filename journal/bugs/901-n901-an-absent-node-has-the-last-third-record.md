# N901: An absent node has the last third record

Found by an independent tester of the fix for [N617](617-n617-a-moment-old-disk-beside-an-empty-one.md).

## How it showed

On real processes, in pools of four and five. Node 2 has been replaced as a partner, and the other third nodes are down. etcd and the disks of nodes 0 and 1 are copied. Node 2 returns, and pool pages are overwritten.
After a power cut, nodes 0 and 1 go back to their copies, etcd is restored, the host's disk is empty, and node 2 boots late. Every overwritten page was stale, although node 2 had the third record.

## Cause

One third node was too few, so etcd made up for the rest, and then forgot it. The two old disks were confirmed by each other and by a node that had never heard of the catalog.
Neither waited for node 2, because it had been replaced as a partner. That shows that a node has no copy of a catalog. It does not show that it has no third record of one.

## Fix

A rebooted or new node passes over an absent peer only once every other peer has listed its catalogs while it could lack none itself. Its partner for any catalog is then among those, and has given it back.
So nodes that reboot together wait for the absent one, which exposes their old disks. A rebooted node also copies the hosts' floors from each peer before it counts that peer as heard, and no longer only until its disk is confirmed.

## Test

`ThirdRecord.TwoNodesThatRebootTogetherWaitForAnAbsentOneThatMayHaveIt` reads a stale page without the fix. The tester's runs now wait for an operator.
`ThirdRecord.ALateNodeIsNotHeardUntilItHasGivenItsFloors` reads one without the copying of floors.

## Cost

Availability. If two pool nodes reboot, join or lose their disks together while a third is away, they count for no recovery and finish no drain until that one is back or retired, even if it was replaced long ago.
They serve reads and writes as before. A pool of three already waited in this case. `PoolWitness.ARecoveryAfterAPowerCutGoesOnOnceTheAbsentNodeIsRetired` shows the wait and its end.

## What failed

On paper: never passing over an absent node, which would make a recovery wait after any single reboot. And demanding floor(N/2) third nodes even beside etcd, which would refuse overwrites in a pool of four with one node down.

## Attack

Run on real processes. The first case, in a pool of four, now waits for an operator and serves no stale page. Then one node of four or five was left down until it was replaced as a partner, and two or all of the others rebooted together.
Reads, overwrites, a host's reboot and its restart without etcd went on as before. The cost above showed in three of three runs: a host that then lost its disk waited, where the former build recovered in the pool of four. The node's return ended the wait, and so did `pool rm --force`. Reboots in turn caused none.
Until a host needs them, `status` did not show that the rebooted nodes count for no recovery. It does since [N878](878-n878-two-waits-that-do-not-show.md).
