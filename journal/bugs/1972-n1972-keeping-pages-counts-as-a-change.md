# N1972: Keeping pages on an old disk counts as a change

Found by an independent tester (a model) of the fix for [K11](1311-k11-an-old-disk-gives-up-current-pages.md), on real processes.

## How it showed

A host started on an old disk, changed nothing, and got the right disk back. That was judged old, and its swap disks lost their local pages. That fix had caused this.

## Cause

The recovery's first commit set the kept VMs' quotas. The index did not show the recovery yet, so that counted as a change.

## Fix

The second commit sets them.

## Test

`KeptPages.test_a_start_on_the_old_disk_that_changes_nothing_costs_a_swap_disk_nothing`.

## Cost

None.
