# L19: A drain drops a good copy without having the others read

Found by the outside review.

## How it showed

An outside review flipped a bit in one copy of a segment, and drained the node with the other. The drain ended with one good copy, and `status` showed two.

## Cause

A third copy was deleted only after the other two had been read. A copy that a drain or a rebalancing gave away took another path, which believed what the holders had last known.

## Fix

Every live copy is now deleted in `Repair::trim`, after a replica query that makes the holders read and mend theirs.

## Test

`Scrubbing.ADrainDeletesItsCopyOnlyOnceTheOtherTwoHaveBeenReadAndMended` and `Scrubbing.ADrainOfAThirdCopyLeavesTwoGoodOnes` are the review's two cases.
Both failed without the fix, and pass with it.

## Cost

A drain or a rebalancing takes one more round trip for each segment, one after another, and both holders read it once more.

## What failed

Nothing.

## Attack

Only read: every path that deletes a copy; two nodes that give the same segment away at once; a holder that is being refilled while it is asked to read; and a draining node whose disk has failed, so that the others cannot mend from it.
None left fewer than two verified copies. The review's cases were run again, as the two tests above.
