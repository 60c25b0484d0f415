# N1953: A stopped guest counts with memory that it has given up

Found by an independent tester (a model) of the pager's fixes, on real processes. It is new since 0.2.0.

## How it showed

A guest was shrunk from 32 to 4 MiB and stopped, and its daemon restarted. It counted as 32 MiB, and a newcomer that fitted was refused (2 runs of 2).

## Cause

The fix for Y6 noted the most that a guest may hold only when its limit changed, which is before the evictions.

## Fix

The note follows the guest down to its limit.

## Test

`shrunken_guest_test` failed before the fix.

## Cost

Two system calls for each batch of evictions, while a guest is above its limit.
