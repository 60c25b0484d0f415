# Y19: A misread stays in the page cache

Found by an independent tester (a model), on the unchanged programs at c7a19e5d.

## How it showed

After one misread, a paged guest still hung 30 s later, and a swap disk still got errors. Both ended when the cache was evicted by hand.

## Cause

Every retry went through the cache. So did those of the cleaner and the demoter.

## Fix

A retry reads past the cache, and asks the kernel to drop the block. Nothing depends on that request, which Linux ignores for part of a large folio. An extent in which a mover has met a bad record is from then on read from the device.

## Test

`test_a_swap_in_asks_the_drive_until_it_is_right` in `tests/recovery/misreading_drive_test.py` fails at c7a19e5d. `Misreads.InTheCacheKeepNoPageFromBeingDemoted` covers the movers. The first script passes, also with `--disk`.

## Cost

None for a read that is right.
