# N802: A read that fails is given up before its 2 s are over

Found by the independent check of the promises.

## How it showed

In [the campaign](../680-checking-the-promises-from-outside.md), seed 70002, under the fault `failing-reads`. A swap disk's read was an error after 1.97 s, and the promises say that it is tried for 2 s (P90). The page read right later.

## Cause

`kUnreadableRecordRetry` counts 66 attempts and does not look at the time. Each delay between them is drawn from half to one and a half times its length, so they add up to 2.13 s on average, give or take 0.08 s.
In the simulator 14 of 300 reads were given up early, the shortest after 1.94 s. A crowded machine makes each delay longer, which hid this from the earlier checks.

## Fix

`PageReader::read_local` and `DoubtResolver::resolve` give up only once the attempts are used up and 2 s have passed too.

## Test

`ShardTest.AReadThatFailsIsTriedForTwoSeconds` times 300 such reads, and fails without the fix.

## Cost

None.

## What failed

Nothing.

## Attack

Read: both users of the policy now look at the time, and both loops still end, since the count of attempts stays at its limit. A read that returns wrong bytes after two failed ones is still an error at once, as before; that was not run.
The test was run again, and passed.
