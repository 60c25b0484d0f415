# N911: A counter in etcd lets two emptied nodes pass for the pool

Found by the simulator's random seeds.

## How it showed

In one of 2,000 seeds with `--mixed`, once those lost a second pool disk. etcd was emptied, two of five pool nodes came back on empty disks, and a host lost its disk twice, the second time during its start.
The host then served without its VMs and their pool pages, although three nodes were well.

## Cause

A host with an empty disk waits for a node that etcd does not list, if one with a higher number has joined ([N621](621-n621-new-nodes-pass-for-the-pool.md)). It skipped that wait if anybody knew a counter of it.
But a start that is cut short leaves a counter in etcd, and no list of members.

## Fix

It skips the wait only if its record in etcd names members, or a pool node knows its counter.

As in N621, this cannot help if the emptied nodes are the first two, and no other has reached the emptied etcd. All that the host can reach is then the same as in a new pool of two ([not promised](../688-recovery-in-release-0-1-0.md#not-promised)).

## Test

`ForgottenPool.ACounterInEtcdDoesNotLetTwoEmptiedNodesPassForThePool` fails without the fix. It was written from the seed's log. The seed itself has moved with other changes, and could not be played again.

## Cost

Such a host waits for a node that has never been started, if one with a higher number has, as a new host does.

## What failed

Nothing.

## Attack

An independent tester looked for a needless wait, on real processes. In a pool whose first node had been drained and removed, etcd was emptied, and the host lost its disk twice, 0.1 to 1 s apart.
In all three runs it served its pool pages in about a second. The case with two emptied nodes was run only as the scripted test, which fails without the fix. Nothing was found.
