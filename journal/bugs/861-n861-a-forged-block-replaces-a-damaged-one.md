# N861: A forged block replaces a damaged one

Found by a reviewer who attacked another fix.

## How it showed

An attack on [L14](534-l14-damaged-copies-are-never-mended.md) read it, and a test then showed it. One byte of a node's copy goes bad, and the node asks its peers for that block. One that is broken into answers with other bytes that have the same checksum.
The node writes them over the block's good records, and counts its copy as whole. If the thief holds the other copy, those records are lost. A host never accepts the forged bytes.

## Cause

A block's checksum has 32 bits, and is not made to resist an attacker. Any pool node may read the block, so it knows the checksum. This is older than the splicing, and needs a bad block to begin with.

## Fix

Each slot now has a digest of its record ([N700](700-n700-a-holder-destroys-what-is-refilled.md)), and a node knows how many slots a segment has. So it checks an offered or spliced block against its own summary.
The block must keep every record that matches its slot. It must keep every intact slot too, unless it makes the summary the one that the host has signed. If no other block is bad, every slot must then have its record.
A block that is refused stays a hole, and its owner is asked to write the segment anew.

A liar can still forge a record whose own slot is damaged on this node, or one that is damaged itself while a second block is bad. Damage has then hit this copy of that record, and the liar holds the other.

## Test

`ScrubbingBesideAHostileNode.*` forges a block of records, and one with a summary to match. Both fail without the check.

## Cost

A node hashes the segment once for each mending, and keeps the number of its slots. A record's digest has 64 bits, so a forgery takes 2^64 hashes for each record.

## What failed

On paper: a digest of each block in the node's journal. It would nearly double the index, which a node with extents of 4 KiB has no room for.
Comparing the offered block with the node's own does not help, since real damage can change every byte.

## Attack

Real processes mended garbage, zeros and flipped bits, in records and in summaries, under load and kills. Both tests fail without the check. Liars were only read.

**The check refused right blocks from an honest peer.** It judges one block at a time. If a disk has dropped the writes of a refill, and the summary spans two blocks, neither alone gives the signed summary, so both keep their former slots.
The right blocks are only kept as variants, while there is room. In a pool of two whose host was down, 26 MiB stayed single, and the loss of the other disk then cost pages. The same run lost nothing before this fix, nor with garbage in those blocks.
That is fixed as [N980](980-n980-a-dropped-refill-is-never-mended.md).
