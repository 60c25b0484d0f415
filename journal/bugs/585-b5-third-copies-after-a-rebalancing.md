# B5: An interrupted rebalancing leaves third copies

Found by the outside review.

## How it showed

An outside review stopped a new pool node just after segments were chosen for it, and started it as that choice was about to expire. Three copies then stayed for a minute, which in a nearly full pool refuses writes.

## Cause

One pass copies a chosen segment and the next drops it. If the choice expired in between, nothing told the new holder that its copy was a third.

## Fix

A node raises its inventory version whenever a choice ends. The new holder then asks again, and trims its copy.

## Test

`RepairingAnUnevenPool.AMoveThatIsCopiedLateLeavesNoThirdCopy` is the review's case. It failed without the fix, and passes with it.

## Cost

One more round of replica queries after each choice. Every finished move already causes one.

## What failed

Nothing.

## Attack

Only read: a choice that is replaced by another or by a drain raises the version too, and a restart begins a new run. Nothing was found. The review's case was run again, as the test above.
