# L18: A drain after a restore hides a joint loss

Found by the outside review.

## How it showed

A host and the two pool nodes with its catalog lost their disks, and etcd was restored from before the host was added. One of the two nodes was drained. The host then found no catalog and no doubt, and its surviving pool pages were deleted with no operator asked.

## Cause

A node that has admitted a joint loss stays until every host has written a newer catalog ([223](../223-a-drain-after-two-lost-disks.md)). It took the list of hosts from etcd.

## Fix

It also asks every member for the owners of which it has a segment, a catalog or a fence, and all must answer. A host that no member names has no page to lose.

## Test

`CatchingUp.ItAlsoWaitsForAnOwnerThatOnlyAnotherNodesSegmentShows` and `CatchingUpBeforeADrain.ItWaitsForAMemberThatMayHaveTheLastSegmentsOfAnOwner` fail without the fix. The review's `drain_hides_joint_loss.py` passes.

## Cost

A node that has ever admitted a joint loss finishes a drain only while all members answer.

## What failed

Nothing. The first option of 223 was not needed, since the second has no gap once all members must answer.

## Attack

Run: the review's case passes. Read: owners that only a segment or a fence shows, retired owners, and members that are unconfirmed or silent. Nothing was found.
