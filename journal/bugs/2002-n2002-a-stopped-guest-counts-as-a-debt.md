# N2002: A stopped guest makes every change of memory seem to fail

Found by an independent tester (a model) of guests, on real processes.

## How it showed

A guest was stopped while its daemon restarted, on a host with ample room. A `vm set --resident` of its neighbour then failed with "not in force yet", although the new budget was in force (3 runs of 3).

## Cause

The budget in force includes what stopped guests hold. `MemoryBudget::status` compared it with what the others alone are to hold, and called the difference a debt.

## Fix

What stopped guests hold is owed only as far as it exceeds the host's cap or memory.

## Test

`StoppedNeighbour.test_it_is_no_debt_on_a_host_with_room` failed before the fix.

## Cost

None.
