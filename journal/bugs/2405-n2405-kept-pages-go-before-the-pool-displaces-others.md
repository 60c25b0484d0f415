# N2405: Kept pages go before the pool has displaced others

Found by an independent tester (a model), on real processes.

## How it showed

A host returned on a nearly full, old disk after its pool pages had grown much. It gave up 86 to 137 current pages for the index's sake, and the disk then ended up mostly empty.

## Cause

The recovery made room before it knew which kept pages the pool had too.

## Fix

[N2041](2041-n2041-kept-pages-go-for-room-that-is-not-needed.md) turned the loss into a wait, and made room for 16 segments at a time. That still asked for an order if the displacing copies lay in the last segments. So a recovery that runs short now first takes those copies from all segments. That reads the remaining summaries twice.

## Test

The tester's script passes. `OldDiskBesideALaterVm.NorIfThePoolsLastSegmentsDisplaceItsPages` fails without the extra pass.
