# Z26: A VM that only reads spends its neighbours' write budget

Found by an independent tester (a model).

## How it showed

With a `write_budget` of 1 GiB, one VM kept reading its pages, each four times in a row. Its neighbour, which had written under half of its share, was then slowed by the budget.

## Cause

From reading: `Promoter` never asks the throttle, and `SwapThrottle` charges what it writes to the reserve that all VMs share.

## Fix

All promotions together may take one VM's part of the reserve, and half at most. Below that they are skipped, so they then get only the budget that no VM uses (`Account::allows_optional_writes`).
They are not charged to the reader's own share: its swap-outs would then wait for work that it did not ask for.

## Test

`ReaderBudget.test_a_reader_does_not_spend_its_neighbours_share` fails without the fix. The tester's script now passes.

## Cost

A host that is spending its write budget promotes nothing, so its hot pool pages are read from the pool or the DRAM tier.
