# N1537: `pool rm` of a node whose reads hang never succeeds

Found by an independent tester (a model) of the fixes to the operator's tools.

## How it showed

SINGLE_COPIES had gone, so the runbook said to retire the node. `pool rm --force` waited 182 s, and then said that the node may hold the only good copy.

## Cause

The node read its own copy before it had the others read theirs, in order to compare them. [N1504](1504-n1504-a-hung-disk-shows-single-copies-for-ever.md) had removed that read only from the count of single copies.

## Fix

While its reads hang, the node reads nothing. Another node's copy counts if that node has just read all of it, and found it as its owner signed it.

## Test

`HungPoolDisk.IsRetiredOnceOthersHaveReadTheirCopies` and `IsNotRetiredIfOthersCannotReadTheirs` fail without the fix.

## Cost

Such a node cannot compare the bytes, so it takes the holder's word for the signature.
