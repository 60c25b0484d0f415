# Z41: One cut link in the pool shows single copies for as long as it lasts

Found by an independent tester (a model), on real processes.

## How it showed

The link between two pool nodes of three is cut. After 40 s, 19.8 of 59.9 MiB still counted as single, and `status` advised waiting for repair. Both copies exist.

## Cause

By the tester's reading: `Repair::keep_paired` takes a holder that a third node reports for the partner, and copies nothing. `ReplicaTracker::single_copy_bytes` counts it as missing.

## Fix

Open. None was tried. Leave such partners out of the count, and report the link.

## Test

`FalseReport.NoCopyStaysSingleBesideOneCutLink` is expected to fail. In the simulator it failed with all of 30 seeds, and passed without the cut.
