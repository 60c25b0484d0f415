# K108: A suspended pool node trusts an old answer

Found by reading, by an independent tester (a model) of repair.

## How it showed

In the simulator, a node with a third copy was suspended while the other two verified theirs. They then lost their disks, and it woke and deleted the last copy.

## Cause

The answers' age was measured by the monotonic clock, which stands still in a suspend.

## Fix

That of [N1501](1501-n1501-a-paused-draining-node-deletes-the-last-copy.md), which has the cost.

## Test

`OldAnswers.NorASuspendedNodeThatHadAThird` fails without the fix. No real machine was suspended.
