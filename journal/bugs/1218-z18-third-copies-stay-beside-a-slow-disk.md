# Z18: Third copies stay beside a slow disk

Found by an independent tester (a model) of the pool.

## How it showed

A node returned from an outage with reads of 300 ms. Two copies took 59.8 MiB, and the pool still held 77.3 MiB after 75 s.

## Cause

Answers counted for 250 ms from the start of a query, and the holders had to read the whole segment within that.

## Fix

That of [N1501](1501-n1501-a-paused-draining-node-deletes-the-last-copy.md), which has the cost: only the last query is timed, and it reads nothing.

## Test

`OldAnswers.AThirdCopyGoesAlthoughAHolderReadsSlowly` fails without the fix. The tester's script passes.
