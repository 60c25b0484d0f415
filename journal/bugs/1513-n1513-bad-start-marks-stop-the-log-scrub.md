# N1513: Bad start marks switch the journal's scrub off

Found by an independent tester (a model) of the fixes for misreading drives, on real processes.

## How it showed

Both copies of a journal block and both start marks were bad. The daemon read all 1,024 pages right, but never wrote its journal anew, and a restart refused the disk.

## Cause

The scrub of [X8](1008-x8-a-reload-onto-a-damaged-journal.md) skips a disk that has been replaced. It took one without start marks for such a disk, and said nothing.

## Fix

The scrub asks only for a current superblock. That disk takes the node's commits, and would get its next ordinary checkpoint anyway. A skipped checkpoint is logged.

## Test

`LogScrub.ReplacesALogAlthoughTheStartMarksAreBadToo`. The tester's script passes.

## Cost

A disk that is replaced under a running daemon, and then gets a commit, has its next checkpoint sooner. With both marks bad, a host still refuses new guests until a reload or a restart.
