# C9: Two of four pool nodes down stop a guest that needs nothing from them

Found by the outside review.

## How it showed

With two of four pool nodes down, a memory guest freed its memory and used it again. It stood still until one of the two returned.

## Cause

The pager had one question, `is_unreachable`, for reading a page and for changing it. So it neither evicted a page nor freed a stale copy whose two holders were down, although a change needs only a catalog on any two nodes.

## Fix

`is_unreachable` now says only whether a change would wait. Prefetching asks `is_readable`.

## Test

`GuestPage.AGuestThatNeedsNothingFromTwoAbsentNodesOfFourRunsOn`, which fails without the fix. `two_of_four_pool_nodes_down.py` passes.

## Cost

None.

## What failed

Nothing.

## Attack

Read: each use of `is_unreachable` and `is_readable`. Nothing was found. Run: the test and the review's script, which pass.
Read, not shown: while nodes answer the host but take no catalog, the pager takes pool pages for changeable, and each such eviction waits out its timeout.
