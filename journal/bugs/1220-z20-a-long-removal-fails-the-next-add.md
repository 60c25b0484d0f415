# Z20: Removing a large VM makes the next `vm add` fail

Found by an independent tester (a model), on real processes.

## How it showed

`vm rm` of a sparse VM of 512 GiB took 28 s, with syncs of 10 ms. A `vm add` on that host failed after 15 s, as "still busy with earlier changes".

## Cause

`Admission::discard` waits for a commit after each 300 us of frees. It holds the host's one turn for changes meanwhile (`HostControl::change`).

## Fix

A removal waits 2 s for its pages to be freed. It then records the removal, gives up the name and answers, and the rest are freed beside later changes. The VM is charged until then, and a change that fits only without it waits for that.

Several removals can now be unfinished at a restart. A start finishes all, and a checkpoint names them even after 64 later ones.

## Test

`long_removal_test.LongRemoval` and `IndexTest.AnUnfinishedRemovalOutlastsAnyNumberOfLaterOnes` fail without the fix. `SlowRemoval` has a namesake that needs the room, a power loss and a lost disk. The tester's script now passes.

## Cost

After `vm rm` of a large VM, its pool space and reservation return to other hosts a little later. A change that has to wait for the room still holds up those behind it.

## What failed

On paper: freeing more pages with each commit would hold up faults, and a larger VM would bring the bug back.
