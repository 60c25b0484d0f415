# N641: New data takes the room for a lost disk's copies

Found by a test that failed during other work.

## How it showed

`FullTiers.CompactionsBesideRefillsLeaveRoomToRepairALostDisk` failed now and then, as unrelated changes moved the simulator's random stream. Of 600 other seeds, three still had single copies 30 s after the loss.

## Cause

A node that has lost its disk keeps room for the single copies that its peers report, until they report none. But a power loss closes no connection.
A peer that had yet to miss the node reported none at once, so the node took itself for whole. The host's new data then took room that a full pool needed for the repair.

## Fix

Every call names the caller's run. In its answer to a heartbeat, a node now counts as single the segments that it shared with another run of the caller.

## Test

`GrantingAfterALoss.NewDataLeavesRoomForARepairThatThePartnerHasYetToNotice` failed without the fix. The test that first showed it is unchanged. With the fix, 600 seeds were run on each of two builds. All had two copies of everything at 10 s.
The slowest were last short of one at 5.25 and 8.25 s, while nodes moved segments to make room. In the second, a node also took one segment of new data while its own single copies waited. That has not been changed.

## Cost

None.

## What failed

Nothing.

## Attack

Only read, and nothing was found. A node that merely restarts is told of single copies too, but keeps room for them only while some node is refilling.
A query that a third node passes on names that node's run, not the asker's, and its figures are not used.
