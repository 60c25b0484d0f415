# N761: The kernel's cache hides a bad block from the scrub

Found by a reviewer who attacked another fix.

## How it showed

An attack on [L5](525-l5-a-dead-disk-counts-as-a-copy.md) read it, and a test then showed it. Without `nvm_direct`, a block that the device had lost counted as a copy for as long as the kernel had it in memory.
A reboot and the loss of the partner's disk would have cost its pages.

## Cause

The scrub, the read-back of a mended block, and the check before a third copy is deleted all read through the cache.

## Fix

They bypass it. A repair and a refill still use the cache, since any right bytes will do for them.

## Test

`Scrubbing.ABlockThatOnlyTheKernelsCacheStillHasGetsAnotherCopy` failed without the fix. Its node has only one segment, so it also shows that such a node's copies are replaced although the probe of its disk succeeds.

## Cost

Those reads always go to the device, and open the file anew for each run of extents.

## What failed

Nothing.

## Attack

Only the scrub was read, and nothing was found. Nothing was run.
