# N2221: A damaged pool copy displaces an old disk's intact one

Found by an independent tester (a model) of recovery, on real processes.

## How it showed

A paged guest's pages moved to the pool, where both copies were damaged. The host returned on a disk from before the move, and gave up its intact records of them.

## Cause

`Recovery::adopt` lets a pool copy of the same version replace a kept page, without reading it.

## Fix

The recovery reads the pool's copy first. If that is damaged and the local record is good, the page stays local; see [2400](../2400-the-guest-chooses.md). Keeping the local one unread would drop two pool copies for one that may be bad.

## Test

`KeptPages.test_damaged_pool_copies_displace_no_local_one` fails without the fix.

## Cost

One more read for each segment that has such copies.
