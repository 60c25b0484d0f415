# N2247: A mild cap never binds beside a stopped guest

Found by an independent tester (a model) of guests and operators' tools.

## How it showed

Two guests held 16 MiB each, and one was stopped during a reload. A cap of 20 MiB never came into force, although one of 10 did.

## Cause

The daemon [stood in](1108-y8-after-restart-stopped-borrower-starves-its-lender.md) for a stopped guest only if the others lacked their entitlements.

## Fix

It also does so if all of them together exceed the host's capacity.

## Test

`StoppedNeighbour.test_it_shrinks_under_a_cap_that_its_neighbour_alone_would_fit` failed before the fix.

## Cost

None.
