# N916: A damaged last copy is not copied to a node with another size of extent

Found by [the seventh check](../680-checking-the-promises-from-outside.md#the-seventh-check) of the promises.

## How it showed

A pool node had 20 bad records, and its partner got a new, larger disk while the host was down. The damaged segments stayed single, although there was room. The loss of the first disk then cost 260 pages, and not 20.

## Cause

A hole travels with the checksum of its right bytes, which is that of one extent of the sender. A node with other extents had no use for that, and refused the whole copy.

## Fix

A node takes holes of any size that an extent can have. Each of its own blocks that touches a hole of another size becomes a hole, with a checksum that is wrong on purpose. So the damage is never taken for right bytes.

## Test

`GoodRecordsOnUnlikeDisks.AreCopiedToLargerExtentsAndBack` and `.TheirCopyGoesOnceTwoAreWhole` fail without the fix. On real processes, the case above now costs the 20 pages only.

## Cost

Such a block cannot be mended in place, since its right checksum is not known. It gets its peers' good records as variants, and its copy goes once two others are whole.
Until then the segment could count as single although both nodes had every good record, which is [N917](917-n917-copies-in-unlike-extents-count-as-single.md).

## What failed

On paper: the right checksum of a block cannot be worked out from that of a larger or a smaller one.

## Attack

Run on real processes, with 20 damaged records and the host down: copies from 4 KiB extents to 16 KiB and the other way, there and back through two lost disks and a reboot, zeroed sectors, further damage beside the holes of the new copy, and the loss of the host's disk too.
Second copies were restored each time, no read was wrong, and the pool lost no more pages than the damage explains.
When the first copy read right again, its segments counted as single, as N917 says. That ended once the host was back, and the loss of that disk cost no page, with or without the host.

Only read: a lying node could already call every block a hole, so the new sizes give it no new way to replace or outrank a copy. Nothing was found.
