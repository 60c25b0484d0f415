# N614: Two forgotten drains wait for each other

Found by the simulator's random seeds.

## How it showed

In a seed of the review's `mixed_faults.patch`, with an operator who repeats `pool rm`. etcd was restored from before two drains, and only one node remembered them. `pool rm` of each drained node failed for ever, even with `--force`, because the other did not answer.
The emptied nodes never caught up, and the host never recovered.

## Cause

The fix of [L17](537-l17-a-finished-drain-is-forgotten.md) wants an answer from every other node that etcd lists.

## Fix

With `--force`, a node need not answer if it is itself said to have drained, and no node says otherwise. The refusal names that option.

## Test

`ForgottenDrains.TwoDrainedNodesDoNotWaitForEachOthersAnswer` fails without the fix.

## Cost

With `--force`, the word of one node may be all that there is. Without it nothing has changed.

## What failed

Nothing.

## Attack

Read only: one node that has seen the other stay voids the claim, and the node that is to be removed is still asked itself. Nothing was found.
