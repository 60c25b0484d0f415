# N1597: A paged domain sets the swap rate of another user's swap disk

Found by an independent tester (a model) of the fix for [Y10](1110-y10-domain-sets-anothers-swap-rate.md). 0.2.0 has it too.

## How it showed

A paged domain had the name of another user's swap disk. It lowered that VM's rate from 100 to 1 MiB/s, and was only then refused.

## Cause

The daemon applied a paged domain's limits unless the VM's files were locked. A client that opens a disk by its URI locks nothing.

## Fix

It also leaves alone a swap disk that has a client or holds pages, for which the domain will be refused.

## Test

`paged_namesake_test` fails in both cases without the fix.

## Cost

None.
