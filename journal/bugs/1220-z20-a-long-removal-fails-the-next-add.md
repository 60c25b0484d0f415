# Z20: Removing a large VM makes the next `vm add` fail

Found by an independent tester (a model), on real processes.

## How it showed

`vm rm` of a sparse VM of 512 GiB took 28 s, with syncs of 10 ms. A `vm add` on that host failed after 15 s, as "still busy with earlier changes".

## Cause

`Admission::discard` waits for a commit after each 300 us of frees. It holds the host's one turn for changes meanwhile (`HostControl::change`).

## Fix

Open. None was tried. Discard in the background, or free more pages with each commit.

## Test

`long_removal_test.LongRemoval` is expected to fail. On processes it failed in each of three runs, and passed with quick syncs.
