# N765: Emptied pool nodes take themselves for the whole pool

Found by the simulator's random seeds.

## How it showed

In seed 38101546 with `--mixed`. etcd was emptied, and nodes 1 and 2 of three came back on empty disks. A host with an empty disk knew of node 0, but could not ask it. It took itself for new, and served without its VMs.

Scripts showed two more effects. A host that knew of its loss went by the two nodes' lack of a catalog, and gave up pool pages that node 0 had.
And with only one pool disk lost, a node that had been alone in the emptied etcd completed a majority for a host's old disk, which then served a stale page.

## Cause

A node that is new or has lost data lacks the hosts' counters and catalogs until it has heard its peers. It was done once it had heard all that it knew of, even if those were none, or knew as little as itself.
[N621](621-n621-new-nodes-pass-for-the-pool.md) made a host wait for a node that etcd does not list, but that wait ends when the node is listed, and not when it has been heard.

## Fix

A pool node applies N621's rule too. While its list has one member or skips a number, it is done only once a peer that lacks nothing has answered. Until then it is no part of a host's majority, and a recovery counts it as silent.

As in N621, this cannot help if the emptied nodes are the first two or more, and no other has reached the emptied etcd ([not promised](../688-recovery-in-release-0-1-0.md#not-promised)).

## Test

These fail without the fix: `ForgottenPool.TwoEmptiedNodesThatHaveHeardOnlyEachOtherAreNoMajority`, `ForgottenPool.NorDoTheyProveThatThereWasNoCatalog` and `LoneEmptiedNode.DoesNotConfirmAHostsOldDisk`.

## Cost

If a pool node has never been started, and all the others lose their disks, a host that reboots waits for that node or for `tierswap pool rm N --force`, as a new host does.

## What failed

At first the numbers below a retired one counted as skipped too. After `pool rm 99`, a pool that had lost all its disks then kept its hosts waiting. `EmptiedPool.WaitsForNoNodeBelowOneThatNeverStarted` guards against that.

## Attack

An independent tester emptied every pool disk beside a host's reboot, on real processes. The host served in a pool of two, and in one whose first node was retired.
Beside a skipped number it waited, as the cost says, and `status` named that node and `tierswap pool rm`, after which it served. Four runs under load, with restored etcd and lost disks, broke no promise.
The three tests fail without the fix. The first case itself was played only in the simulator. Nothing was found.
