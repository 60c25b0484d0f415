# N860: Two nodes keep each other checking a block that neither can read

Found by a reviewer who attacked another fix.

## How it showed

A script of [L14](534-l14-damaged-copies-are-never-mended.md) sent 67,000 reads in 10 s. With the last block of a segment unreadable on both nodes, each read 35 MB a second from its disk, without end.

## Cause

A node that checks a damaged copy asks its peers for the block. A peer that fails to read it checks its own copy at once, and so asks back. If the first check had ended by then, it began again.

## Fix

A peer's failed read sets off no check of a copy that is already known to be damaged. That copy is checked every 2 s anyway.

## Test

`Scrubbing.TwoNodesThatCannotReadABlockDoNotKeepEachOtherChecking` failed without the fix.

## Cost

A further bad block in a damaged copy may be noticed 2 s later.

## What failed

Nothing.

## Attack

Run: after both copies were known to be damaged, each got another unreadable block, and a third node came back. Both of those blocks could be read again 30 s later, and the node that was measured read less than 4 MiB in 10 s. Nothing was found.
