# L19: A drain drops a good copy without having the others read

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

Not attacked yet.
