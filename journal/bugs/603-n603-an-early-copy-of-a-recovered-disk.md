# N603: An early copy of a recovered disk accepts a guest that has swapped out since

Found by a reviewer who attacked another fix.

## How it showed

In the simulator, against the fix of [N601](601-n601-a-guest-reads-pages-that-are-not-its-own.md). A host recovers while a memory guest is away, and its disk is copied. The guest attaches, and overwrites a pool page.
The host loses its rollback marker, and starts on the copy before another node has heard of that commit. It accepted the guest's claim, and still had the page's earlier record for it.

## Cause

A recovered VM took any signed claim at its word, whatever its count of swap-outs.

## Fix

Each incarnation already counts swap-outs in a higher range. A recovery now gives each VM the start of its own range as its count, and a claim above that is refused like any other that is ahead of the disk.

## Test

`RecoveredDisk.AnEarlyCopyOfItIsRefusedToAGuestThatHasSwappedOutSince` fails without the fix.

## Cost

About 20 bytes of checkpoint for each recovered VM.

## What failed

Nothing.

## Attack

Run: [the random swaps of disks](524-l4-a-disk-that-comes-back.md#attack), with a memory guest that outlives the rollback marker. The range held, but the guest could lose its own count: [N811](811-n811-a-recovery-resets-a-guests-count.md).
