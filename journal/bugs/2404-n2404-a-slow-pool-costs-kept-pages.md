# N2404: A slow pool costs a guest its kept pages

Found by an independent tester (a model), on real processes.

## How it showed

A host returned on an old disk while each read of the pool took 3 s. It gave up all 248 current local pages of a guest.

## Cause

That of [N1973](1973-n1973-damaged-pool-pages-cost-kept-ones.md): four reads timed out, and an unknown mark passed for another guest's.

## Fix

The fix of N1973 made the recovery wait for the mark. It now [needs none](../2400-the-guest-chooses.md).

## Test

The tester's script passes. `KeptPages.test_damaged_pool_pages_cost_no_local_page` has pool pages that cannot be read at all.
