# N4102: A page that stays in a huge page makes the wrong drive final

Found by the test `WrongDisk.AGuestThatReadsEveryPageChangesNothing`, when [a change of timing](../4100-filling-gaps-off-the-loop.md) gave it other random numbers. It is a gap in the fix of [G10](3750-g10-a-reading-guest-makes-the-wrong-drive-final.md), and was seen only in simulation.

## How it showed

A host ran on an old copy of its drive, beneath a guest that only read. The host stored one of its pages, and the right drive then counted as old.

## Cause

An unchanged victim needs no write. As it began to leave, the pager forgot which stored copy it had come from. But its huge page could not be split, so it stayed. At its next eviction it had no origin, and so counted as changed.

## Fix

While the host may be on the wrong drive, a page keeps its origin until its frame is vacant.

The first suspect was the cleaner, which may drop swap-cache copies. It had dropped none.

## Test

`WrongDisk.NorOneWhoseEvictedPagesStayInHugePages` reads until three pages have stayed.

## Cost

None. On any other drive such a page is still written once more.
