# C2: Mending one unreadable block stops a pool node

Found by the outside review.

## How it showed

An outside review made the 4 KiB block in which a segment ends unreadable, on ext4. The node stopped each time that it tried to mend it.

## Cause

It wrote only the sectors that the segment uses. Linux reads a block before it changes part of it, so the write failed, and a failed write stops the node.

## Fix

The store writes whole 4 KiB blocks, padded with zeros after a segment's end. A new segment could meet a bad block in the same way, and is padded too.

A refill still writes sectors, but only into a segment that it has just read whole. The fix of C1 covers a block that goes bad in between.

## Test

`Scrubbing.TheDiskBlockInWhichASegmentEndsIsWrittenWhole` covers both writes, and failed without the fix. The review's `mending_stops_pool_node.py` passed.
That script fits no longer: it looks for slots of 32 bytes, and they have had 40 since [S2](552-s2-one-pool-key-harms-any-host.md). With that figure changed, it passes.

## Cost

Up to 3.5 KiB more for each segment. The kernel's cache wrote whole blocks already, so only `nvm_direct` writes more to the device.

## What failed

Whole blocks for refills too. A single record then takes two blocks and its slot a third, and `Overload.OptionalWorkStopsFirstAndAllIsWellFiveSecondsAfterThePressure` fell short of its rate.

## Attack

Only read: every write of the store. New, copied and mended blocks are padded, and a refill hands the journal the blocks around its sectors. Nothing was found. The review's case was run again, and passes.
