# Z31: Unpaging fails beside a full NVM

Found by an independent tester (a model).

## How it showed

The pool was down, and a neighbour had filled the NVM. `vm unpage` failed for a guest whose pages were all local.

## Cause

Unpaging asks for pages as prefetches, which `DirectLoader` drops while the writer is overloaded.

## Open

The fix left to try: let `may_prefetch` hold when the limit covers all pages, since that causes no eviction.

## Test

`UnpageOutcome.test_local_pages_come_back_while_a_neighbour_waits_for_room` in `tests/hypervisors/unpage_outcome_test.py` is expected to fail. It passes with its trigger left out.
