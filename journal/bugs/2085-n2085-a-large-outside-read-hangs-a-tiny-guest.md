# N2085: One large read by another process hangs a tiny guest

Found by an independent tester (a model) that checked its record against the promises. [The fix for K1](1301-k1-pinned-stores.md) caused it.

## How it showed

A process read 8 MiB of a guest with a limit of 3 MiB, with one `process_vm_readv`. It hung, and so did the guest's own faults (3 runs of 3).

## Cause

That call pins 4 MiB before it copies any. Pinned pages cannot be evicted, so its next fault waited for a frame that only its own end could free.

## Fix

Once every victim has been pinned for 2 s, and for a whole lap of the guest's frames, its faults may take 4 MiB beyond its limit. The evictor takes those frames back as soon as they are unpinned.

## Test

`PinnedStores.test_also_if_it_pins_more_than_the_limit` hung before the fix.

## Cost

Such a guest exceeds its limit for a while. Each such call waits 2 s.

At first it could hold only 32 MiB in all, so more than eight such calls at once held each other up: see [N2131](2131-n2131-many-outside-reads-hang-a-guest.md).

## What failed

On paper: a floor of 4 MiB on limits. It would refuse guests that run today, and two callers would defeat it.
