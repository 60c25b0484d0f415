# Z26: A VM that only reads spends its neighbours' write budget

Found by an independent tester (a model).

## How it showed

With a `write_budget` of 1 GiB, one VM kept reading its pages, each four times in a row. Its neighbour, which had written under half of its share, was then slowed by the budget.

## Cause

From reading: `Promoter` never asks the throttle, and `SwapThrottle` charges what it writes to the reserve that all VMs share.

## Open

The fix left to try: charge promotions to their VM, and skip them while the reserve is low.

## Test

`ReaderBudget.test_a_reader_does_not_spend_its_neighbours_share` in `tests/swap_disks/reader_budget_test.py` is expected to fail. It passes with its trigger left out.
