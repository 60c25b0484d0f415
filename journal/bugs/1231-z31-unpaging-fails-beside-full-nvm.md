# Z31: Unpaging fails beside a full NVM

Found by an independent tester (a model).

## How it showed

The pool was down, and a neighbour had filled the NVM. `vm unpage` failed for a guest whose pages were all local.

## Cause

Unpaging asks for pages as prefetches, which `DirectLoader` drops while the writer is overloaded.

## Fix

A guest whose limit covers all its pages may prefetch during an overload, since that causes no eviction.

## Test

`UnpageOutcome.test_local_pages_come_back_while_a_neighbour_waits_for_room` in `tests/hypervisors/unpage_outcome_test.py` fails without the fix. The tester's script passes.

## Cost

Such a guest's prefetches now read the NVM during an overload. Not measured.
