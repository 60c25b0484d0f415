# N2100: A recovered host keeps the segment that its last free emptied

Found by a developer (a model), who traced why the test of [K43](1343-k43-a-recovered-host-forgets-its-dead-segments.md) failed in 16 of 48 random streams.

## How it showed

A host freed its last pool page and lost its disk in the same instant. After the recovery, one segment without a live page stayed on two nodes. That happened in every stream that was looked at, but the test asked only one node of three.

## Cause

An emptied segment leaves the catalog one commit after its last page. A recovered host deletes only what had left the catalog, until its first change.

## Open

The room comes back with the host's first change. No page is at risk.

Left to try: deleting each segment that the inherited catalog lists as empty. That was not built, since a disk that comes back may undo an unanswered write, and then needs the copy that the write had dropped.

## Test

`RareWait.AnIdleRecoveredHostDeletesTheSegmentThatItsLastFreeEmptied` is expected to fail. The test of K43 now lets the host delete its segments first, and asks all three nodes.
