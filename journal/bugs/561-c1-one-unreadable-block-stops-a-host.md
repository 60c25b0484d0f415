# C1: One unreadable block stops a host again and again

Found by the outside review.

## How it showed

On ext4, over a device with one unreadable block, a host stopped with "NVM write failed" each time that it came to write there.

## Cause

Linux has to read a block to write part of it. Records, frames, superblocks and the pool's refills are all written in sectors, and a failed write halts the node.
The simulated disk accepted such writes.

## Fix

A write that fails in this way, before its sync, is made again with whole blocks, which mends the bad one. A failed sync still halts the node.
The rest of each block comes from memory, so a live neighbour is never zeroed: a gap keeps its first and last block, the journal its last, and a refill has the whole segment.
A start that writes the last commit again leaves such a block out. The simulated disk now refuses part of an unreadable block.

## Test

With the harsher disk, each of these fails without the fix: `DamagedDisk.WritingBesideLiveRecordsInUnreadableBlocksStopsNothingAndLosesNothing`, `DamagedJournal.AppendsToAnUnreadableBlockAndMendsIt`
and `Refilling.AnUnreadableBlockStopsNothingAndKeepsItsLiveBytes`. Both cases of the review's script pass, with no stop.

## Cost

Each commit's bytes are copied once more, and so are the blocks at the edges of gaps. An open gap takes up to 9 KiB of memory instead of one, which is a few tens of MiB on a large host whose NVM is full.

## What failed

Always writing whole blocks was considered. It needs the same memory, and writes more with direct I/O. Padding with zeros needs none, but destroys neighbours whose read error would have passed.

## Attack

The review's two cases were run again, and the seeds with the harsher disk. The second write and a start's rewriting were read, and nothing was found.
