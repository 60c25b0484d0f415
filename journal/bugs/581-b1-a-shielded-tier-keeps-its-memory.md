# B1: With `shield`, the DRAM tier never gives memory back

Found by the outside review.

## How it showed

A host's budget fell from 256 to 16 MiB and was said to be in force, but the daemon kept the tier's 240 MiB.

## Cause

A shielded daemon locks its memory. The tier freed its blocks to the allocator, whose `madvise` Linux refuses for locked memory.

## Fix

The tier discards each block itself as it frees it, with `MADV_DONTNEED_LOCKED`. That needs Linux 5.18, as paged guests do anyway; on an older kernel the memory still stays.
Mapping each block apart would work there too, but a large tier that shrinks could then run into the limit on a process's mappings.

## Test

`CacheSlots.GivesBackMemoryThatIsLocked` locks one page of a block, and fails without the fix. `shielded_tier_keeps_its_memory.py` passes with its imitation of the kernel. It was not run with `shield` itself, which needs a higher limit on locked memory.

## Cost

One system call for each 128 KiB that the tier gives up, and page faults when it grows again.

## What failed

Nothing was built and discarded.

## Attack

Read: a block is aligned to a page and is whole pages long, so discarding it touches no neighbour. Nothing was found. Run: the test and the review's script, which pass. `shield` itself was not run here either.
