# B6: One hung pool disk stops every admission

Found by the outside review.

## How it showed

An outside review made the syncs of one pool disk of four hang. Every `vm add` then failed for want of room, in an empty pool whose `status` was healthy.

## Cause

The node answered pings, so each round of requests gave it an equal share of the reservation. Only a node that answered with less had its share moved to the others.

## Fix

A node that does not answer a request for a reservation counts as one that gave no more than it held. After 10 s the node also reports its disk, and hosts stop asking it ([L5](525-l5-a-dead-disk-counts-as-a-copy.md)).

## Test

`Reservations.ANodeWhoseDiskHasJustHungStopsNoAdmission` failed without the fix. The review's `hung_pool_disk_stops_admission.py` now passes.

## Cost

Until the hang is reported, an admission waits 3 s for that node in each round.

## What failed

Nothing.

## Attack

The review's case was run again, and passes. By reading: a node that grants late, after its share has moved, is asked again for its new share, since its request no longer counts as answered. Nothing was found.
