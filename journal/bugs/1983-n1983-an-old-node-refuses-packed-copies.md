# N1983: A pool node of 0.2.0 refuses packed copies

Found by an independent tester (a model) of the pool's fixes, on real processes, with the pages' host down. It came with the fix for X17.

## How it showed

A host was upgraded before one pool node, against the runbook's order. After a node died, 2.6 MiB got no second copy beside room. The next lost disk took 6% of a sample of pages (2 runs of 2).

## Cause

From reading: a packed copy travels with zeros for its dead records, which fails 0.2.0's check of a refilled segment.

## Open

Not tried yet: release nothing while any pool node speaks only protocol 6. X17's fix stays, since without it such pages got no second copy at all.

## Test

`packed_upgrade_test` is expected to fail.
