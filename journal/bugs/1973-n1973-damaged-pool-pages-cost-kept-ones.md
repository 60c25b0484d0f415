# N1973: Damaged pool pages cost a guest its kept pages

Found by an independent tester (a model) of the ledger's fixes, on real processes.

## How it showed

A host returned on an old disk, and its guest's first pool pages were damaged in both copies. All of that guest's current local pages were given up (4 runs of 4).

## Cause

The recovery reads the guest's mark from those pool pages, and takes one that it cannot read for another guest's. This is a gap in the fix for K11.

## Open

Not tried yet: keep the pages while the mark is unknown. `Vm::pass_to_later_guest` must then not free a later guest's pool pages.

## Test

`test_damaged_pool_pages_cost_no_local_page` in `kept_pages_test` is expected to fail.
