# N971: A pool read that fails is given up before its 2 s are over

Found by an independent tester of the core.

## How it showed

The disks of both holders failed their reads for 1.93 s. About 15 of 1,000 reads were errors, the earliest after 1.82 s, and the promises say 2 s (P90).

## Cause

As in N802, which mended only the host's own disk: `PoolReader` counted 21 failed reads on each node, with random delays between them, and did not look at the time.

## Fix

A node's last read error counts only once 2 s have passed since its first. No other loop that counts attempts ends in a verdict on a page.

## Test

`ShardTest.APoolReadThatFailsIsTriedForTwoSeconds` times several hundred such reads, and fails without the fix. The tester's scene passes.

## Cost

None.

## What failed

Nothing.

## Attack

The tester's scene was run again with real processes: 1,000 reads during faults of up to 1.96 s, and no error. The change was read, and nothing was found.
