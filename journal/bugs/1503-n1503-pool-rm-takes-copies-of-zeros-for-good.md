# N1503: `pool rm` takes copies of zeros for good ones

Found by an independent tester (a model) of the pool.

## How it showed

In a pool of four, pool/1 lost its disk, and pool/0 failed every read for 30 s. pool/0 repaired its single segments with what it read, which was zeros. SINGLE_COPIES went, and `pool rm 0 --force` said that the others had read their copies.
The disk then recovered, but 799 to 1,109 of 9,000 pages were lost with it, in three runs of three.

## Cause

Two copies with the same holes count as each other's partner, so that repair makes no more of them. The command and `status` took that for a good second copy.

## Fix

A running node is retired only if another node has just read a whole copy of each segment. While a node's disk has failed and another node has a damaged segment, `status` shows SINGLE_COPIES for it, so the runbook does not have its disk emptied.

## Test

`FailedPoolDisk.IsNotRetiredOnTheStrengthOfCopiesOfWhatItCouldNotRead` and `ShowsSingleCopiesWhileOthersHaveOnlyDamagedOnes` fail without the fix.

## Cost

To give up a page that is bad in both copies, the operator must stop the node first. The command then states that risk. `status` also shows SINGLE_COPIES if the other node's damage has nothing to do with the failed disk.

## What failed

On paper: copying nothing while the disk counts as failed. That takes three seconds to notice, and a disk on which only many reads fail never does.
