# L21: An unchanged page is evicted on the strength of copies that are gone

Found by the outside review.

## How it showed

A guest held all of its pages when two pool disks were lost. Later, on a healed cluster, it was made to shrink. Its unchanged pages were evicted without a write, and it was then stopped for a lost page.

## Cause

`Vm::swap_out_unchanged` took the page table's word that a copy was in the pool. The table does not change when pool disks are lost.

## Fix

Each segment remembers when it was last seen: at its upload, or by a read that found a page in it. A holder counts only if it has answered without a break since then, which a node that has lost its disk has not.
An unchanged page is evicted without a write only if two holders count. While the pool takes no changes one is enough, so that a guest runs on in a pool of two with one node down. Otherwise the page is written again, or stays resident until it can be.

Damage that nobody has noticed, to a local record or to both pool copies, is still not seen at an eviction. It costs what the same damage would cost a moment later.

## Test

`GuestPage.AnUnchangedPageIsWrittenAgainIfItsPoolCopiesMayBeGone`, with the pool back and with it still down. It fails without the fix. `clean_eviction_of_a_lost_copy.py` passes.

## Cost

After a pool node restarts or falls silent, the unchanged pages of its segments are written again when they are evicted, until a read sees the segment. While no holder answers and the pool takes no changes, such a page
cannot be evicted, where it used to be as a last resort. Its guest may then wait for a frame.

## What failed

Nothing was built and discarded. The list of a segment's holders alone would not do: it is stale until the next reconciliation, and counts a copy that has missed a refill.

## Attack

Two variants were run, and each lost the guest. Both are mended, and their tests fail without that.

- Both holders' disks fail every read, while their daemons live on and two other nodes take changes. No connection breaks, so the copies counted. A node's first answer that it serves only reads now counts as a break
  (`GuestPage.AnUnchangedPageIsNotEvictedOnTheStrengthOfDisksThatHaveFailed`). An idle host hears that within about 10 s of the node's own verdict.
- A scrub has found both copies of a record damaged, in a pool of five, and the compactor leaves the segment as it is. It now drops the copies of resident pages when it finds a record lost
  (`GuestPage.AnUnchangedPageIsWrittenAgainOnceAScrubHasFoundBothCopiesDamaged`). In a pool of two or three that happened already.

The first test failed once with its mend in place, before the fixes of W5 to W11 were merged, and the cause was not found. Since then it has passed with 80 other random streams and 101 other timings.

Damage that nobody has noticed still costs a page whose last good copy was in RAM. Only a read of the record at each eviction would see it. That was read, and not tried.
