# Z41: One cut link in the pool shows single copies for as long as it lasts

Found by an independent tester (a model), on real processes.

## How it showed

The link between two pool nodes of three is cut. After 40 s, 19.8 of 59.9 MiB still counted as single, and `status` advised waiting for repair. Both copies exist.

## Cause

By the tester's reading: `Repair::keep_paired` takes a holder that a third node reports for the partner, and copies nothing. `ReplicaTracker::single_copy_bytes` counts it as missing.

## Fix

The count now leaves out a partner that a third node still reaches, in the same run. `status` does not report the cut link itself, unless one of its ends restarts.

The false count had also turned rebalancing off in the whole pool, and kept a node that had lost its disk refilling. Rebalancing now passes over segments whose partner is out of reach, since such a move could not end.

If no node reaches both ends, only a host's word is left. Those copies still count as single.

## Test

`FalseReport.NoCopyStaysSingleBesideOneCutLink` failed with all of 30 seeds without the fix. It now goes on to kill the far node, whose copies must then count.

## Cost

If the far node dies, the count rises a heartbeat later than it otherwise would.
