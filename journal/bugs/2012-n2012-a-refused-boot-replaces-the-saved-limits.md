# N2012: A refused boot replaces a saved domain's limits

Found by an independent tester (a model) of the fixes to limits, on real processes.

## How it showed

A domain's minimum was lowered from 48 MiB to 16, and its host capped at 32. A boot with the XML's 48 MiB was rightly refused. A restore was then refused too.

## Cause

A start replaces the guest's record before its launcher is answered. The guest is admitted or refused only later, as it attaches.

## Fix

A boot first sets the former record aside, in a file that the memory socket removes as it admits the guest. While that file is there, a restore goes by it.

## Test

In `RefusedBoot` of `other_starts_test`, the restore failed before the fix. A second test shows that an admitted boot still replaces the limits.

## Cost

One more small file in the socket folder. A VM that an operator has added still keeps the swap rate that a refused boot has named.
