# N898: An old copy of the disk takes a resting guest's claim away

Found by an independent tester who read the code.

## How it showed

A host starts without its rollback marker, on a copy that lacks a memory guest's last swap-outs. The guest rests. The original disk comes back, and an operator has it trusted. It refused the guest its pages too, which breaks P92.

## Cause

The copy rightly refuses the guest. But it then freed the VM's pages at once, and gave the guest a new claim, which the original does not know.

## Fix

If a refused guest has ever swapped out, its pager leaves the pages and the claim alone until the guest faults or is over its limit. It still reads nothing from that disk.

## Test

`MemoryGuestsDisk.AGuestThatRestedOnAnOldCopyGetsEveryPageBackWithItsOwnDisk` fails without the fix.

## Cost

The stale pages of such a guest keep their room for as long as it rests.

## What failed

Nothing was built and discarded. A guest that runs on the copy is still stopped when it needs a page that it had swapped out.

## Attack

The first case was played on real processes. The guest got all of its 2,048 pages back, where the former build stopped it at the first. A refused guest's end, and a lowered limit, were only read. Nothing was found.
