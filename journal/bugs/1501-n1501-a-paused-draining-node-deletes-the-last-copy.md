# N1501: A paused, draining pool node deletes the last copy

Found by an independent tester (a model) of the pool.

## How it showed

pool/0 was draining, and was paused for 5 s while it asked two holders to verify their copies. They answered, and then lost their disks. pool/0 resumed, read the answers, and deleted the only copies: about 690 of 9,000 pages were EIO, in three runs of three.

## Cause

Only a third copy needed fresh answers before it went. A copy that was drained or rebalanced went on answers of any age.

## Fix

After the verification, the node asks those holders again, without a read. It deletes its copy only if two still have theirs, in the same run, and answer within 250 ms by the clock that counts a suspend. A copy that must move tries again with twice the time, so a slow link does not stop a drain.
The same change fixes [K108](1408-k108-a-suspended-node-trusts-an-old-answer.md) and [Z18](1218-z18-third-copies-stay-beside-a-slow-disk.md).

Two disks that die while their last answers are in flight still take the pages. No message can rule that out.

## Test

`OldAnswers.DoNotMakeAPausedDrainingNodeDeleteTheLastCopy` fails without the fix, and `ADrainEndsAlthoughEveryAnswerIsSlow` guards the slow link. The tester's script passes.

## Cost

One more round trip to the holders for each segment that is given up.

## What failed

On paper: the 250 ms for the verification itself, as third copies had it. That is Z18, and it would have stopped drains beside a slow disk.
