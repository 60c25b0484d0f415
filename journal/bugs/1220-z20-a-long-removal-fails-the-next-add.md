# Z20: Removing a large VM makes the next `vm add` fail

Found by an independent tester (a model), on real processes.

## How it showed

`vm rm` of a sparse VM of 512 GiB took 28 s, with syncs of 10 ms. A `vm add` on that host failed after 15 s, as "still busy with earlier changes".

## Cause

`Admission::discard` waits for a commit after each 300 us of frees. It holds the host's one turn for changes meanwhile (`HostControl::change`).

## Fix

Open. The refusal now names the change that holds the turn, as in "removing VM large". No fix was built.

Freeing more pages with each commit would hold up faults, and a larger VM would bring the bug back. What is left to try is to free the pages outside the turn, in both `HostControl` and `Admission`. Then:

- several removals can be unfinished at a restart, and `finish_removal` must finish all;
- a change of the same name, or one that fits only once the pages are free, must still wait;
- a drain, which waits for the change under way, must not take a removal's end for that.

## Test

`long_removal_test.LongRemoval` is expected to fail. On processes it failed in each of three runs, and passed with quick syncs.
