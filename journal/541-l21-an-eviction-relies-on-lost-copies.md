# L21: An unchanged page is evicted on the strength of copies that are gone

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

Not attacked yet.
