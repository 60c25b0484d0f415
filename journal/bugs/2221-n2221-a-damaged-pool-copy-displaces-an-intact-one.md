# N2221: A damaged pool copy displaces an old disk's intact one

Found by an independent tester (a model) of recovery, on real processes.

## How it showed

A paged guest's pages moved to the pool, where both copies were damaged. The host returned on a disk from before the move, and gave up its intact records of them.

## Cause

`Recovery::adopt` lets a pool copy of the same version replace a kept page, without reading it.

## Fix

Open. None was tried. Left to try: read the pool's copy first. Simply keeping the local one would drop a page's two pool copies for one that is just as unread.

## Test

`KeptPages.test_damaged_pool_copies_displace_no_local_one` is expected to fail.
