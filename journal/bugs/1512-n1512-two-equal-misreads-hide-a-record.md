# N1512: A witness believes two equal misreads of its record log

Found by an independent tester (a model) of the fixes for misreading drives, on real processes.

## How it showed

As [X19](1019-x19-an-unreadable-record-log-counts-as-empty.md), but the block was intact, and read as zeros twice. The host served a page's earlier version with a clean status, in 6 of 7 runs.

## Cause

The fix for X20 believed two reads that agree. Nothing in the ring told a bad block from one that was torn, or never written.

## Fix

In disk format 8, each sector of the ring ends in a checksum of its bytes and its place, and the ring is filled with such sectors before its first use. A power cut leaves only sectors that check. So after a reboot, one that fails in three reads makes the node count as a witness that has lost data. The ring is filled anew only after the journal has that news. This also closes N1532.

A ring that 0.2.0 wrote has no such checksums, and there a block of zeros cannot be told from one that was never written. The first fix still believed two equal reads of it. Now only the rollback marker confirms such a ring, so after a reboot it counts as lost.
The journal gets a ring's key only once that ring is in use. So a power cut while the ring is being filled is no loss.

## Test

`LoggedRecord.IsMissedAfterOneRebootIfItReadsAsZerosEveryTime` and `IsMissedAfterARebootIfItIsLongAndALaterSectorIsDamaged`. The tester's script passes with each of its options. `UnsealedLog.test_damage_to_that_record_is_noticed` runs a witness of release 0.2.0, and was the expected failure.
In the simulator, `UnsealedLog.IsNotBelievedAfterAReboot` failed without the second fix. The other two tests of that suite have the starts that must lose nothing.

## Cost

A batch takes 1.6% more bytes, and still one write. The first start writes the ring once, which is at most 32 MiB, and records go through the journal meanwhile. Damage anywhere in the ring now counts as a loss after a reboot, even where no needed batch lay.

A pool node that leaves 0.2.0 by a reboot counts as a witness that has lost data. If a host reboots together with most of its witnesses in that way, it waits for `trust-disk`, and then has every page. An upgrade by restarts costs nothing.

## What failed

On paper: an end mark in the block after each batch. A power cut can keep the batch and drop its mark, and that looks like a misread again.
Also on paper: believing an old ring in which the next block still holds an earlier batch. That is sound, but helps only a ring that has wrapped since its node's start, and adds a rule for one old format.
