# N613: A joint loss is admitted in an incarnation that was issued twice

Found by the simulator's random seeds.

## How it showed

In one of 200 seeds of the review's `mixed_faults.patch`, with two harmed pool disks. Two of three nodes and the host lost their disks, and etcd was restored, while the third node was down. The two admitted their joint loss, and the third came back.
The host recovered from its old catalog, and a freed page came back.

## Cause

The admission named an incarnation that the catalog already had, from before the restore. The fix of [W11](511-w11-an-incarnation-is-issued-twice.md) raises such an admission only if the node is refused, and only above an earlier one.
A node that reboots once more is not refused, and this one had admitted an earlier loss under the same number.

## Fix

A node admits a joint loss only once every third member has answered it, and so has accepted its incarnation. Until then both go on catching up.

## Test

`PoolWitness.AJointLossIsNotAdmittedInAnIncarnationThatWasIssuedTwice` fails without the fix.

## Cost

Two nodes that have lost their disks together finish catching up only once every other member is back or retired, even one that they had replaced as a partner.

## What failed

Nothing.

## Attack

Read only: both ways to an admission, for an emptied peer and for a retired one, first need every third member's report. Nothing was found.
